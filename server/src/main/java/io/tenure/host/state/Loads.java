package io.tenure.host.state;

import io.tenure.host.lease.Tenancy;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A tenancy's requests for state. Nobody knows an answer's size beforehand, so each counts as the
 * most that it allows, and only so many are out at once that the pages fit into the link and into
 * memory. Nearly all are small, so a load first asks for little, and again if nothing fitted.
 */
public final class Loads {
  public static final int SMALL_PAGE_BYTES = 32 << 10;

  private static final long PAGE_BYTES = 1 << 20;
  private static final int FEWEST_PAGES_AT_ONCE = 2;
  private static final int MOST_PAGES_AT_ONCE = 64;
  private static final int SMALL_PAGES_PER_PAGE = (int) (PAGE_BYTES / SMALL_PAGE_BYTES);

  private record Wanted(
      String object, Load load, BooleanSupplier still, Consumer<Page> then, Runnable refused) {
    boolean isSmall() {
      return load.getMostBytes() > 0;
    }

    int shares() {
      return isSmall() ? 1 : SMALL_PAGES_PER_PAGE;
    }

    Wanted inFull() {
      return new Wanted(object, load.toBuilder().clearMostBytes().build(), still, then, refused);
    }
  }

  private final Tenancy tenancy;
  private final Memory memory;
  private final int mostShares;
  private final long shareBytes;
  private final Queue<Wanted> waiting = new ArrayDeque<>();
  private int sharesOut;
  private boolean ended;

  public Loads(Tenancy tenancy, Memory memory) {
    this.tenancy = tenancy;
    this.memory = memory;
    long allowedBytes = memory.budgetBytes() / 8;
    int pages = Math.clamp(allowedBytes / PAGE_BYTES, FEWEST_PAGES_AT_ONCE, MOST_PAGES_AT_ONCE);
    this.mostShares = pages * SMALL_PAGES_PER_PAGE;
    this.shareBytes = Math.min(SMALL_PAGE_BYTES, allowedBytes / mostShares);
  }

  /** A full host refuses. If it waited, so might all that could make room, each half loaded. */
  public void ask(
      String object,
      Load load,
      BooleanSupplier stillWanted,
      Consumer<Page> then,
      Runnable refused) {
    waiting.add(new Wanted(object, load, stillWanted, then, refused));
    advance();
  }

  public void end() {
    ended = true;
    waiting.clear();
    memory.charge(-sharesOut * shareBytes);
  }

  private void advance() {
    while (!waiting.isEmpty() && sharesOut + waiting.element().shares() <= mostShares) {
      Wanted wanted = waiting.remove();
      if (!wanted.still().getAsBoolean()) {
        continue;
      }
      if (memory.admitsLoad()) {
        send(wanted);
      } else {
        wanted.refused().run();
      }
    }
  }

  private void send(Wanted wanted) {
    count(wanted.shares());
    tenancy.shared.loads().increment();
    tenancy.ask(
        Question.newBuilder().setObject(wanted.object()).setLoad(wanted.load()),
        () -> !ended,
        answer -> answered(wanted, answer.getPage()));
  }

  private void answered(Wanted wanted, Page page) {
    count(-wanted.shares());
    if (wanted.isSmall() && page.getIsCutShort() && page.getEntriesCount() == 0) {
      waiting.add(wanted.inFull());
    } else if (wanted.still().getAsBoolean()) {
      wanted.then().accept(page);
    }
    advance();
  }

  private void count(int shares) {
    sharesOut += shares;
    memory.charge(shares * shareBytes);
  }
}
