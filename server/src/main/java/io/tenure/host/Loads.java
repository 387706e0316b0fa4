package io.tenure.host;

import io.tenure.wire.Page;
import io.tenure.wire.Question;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A tenancy's requests for state. Nobody knows an answer's size beforehand, so each counts as a
 * full page, and only so many are out at once that the pages fit into the link and into memory.
 */
final class Loads {
  private static final long PAGE_BYTES = 1 << 20;
  private static final int FEWEST_AT_ONCE = 2;
  private static final int MOST_AT_ONCE = 64;

  private record Wanted(
      Question.Builder question, BooleanSupplier still, Consumer<Page> then, Runnable refused) {}

  private final Tenancy tenancy;
  private final Memory memory;
  private final int mostOut;
  private final long shareBytes;
  private final Queue<Wanted> waiting = new ArrayDeque<>();
  private int out;
  private boolean ended;

  Loads(Tenancy tenancy, Memory memory) {
    this.tenancy = tenancy;
    this.memory = memory;
    long allowedBytes = memory.budgetBytes() / 8;
    this.mostOut = Math.clamp(allowedBytes / PAGE_BYTES, FEWEST_AT_ONCE, MOST_AT_ONCE);
    this.shareBytes = Math.min(PAGE_BYTES, allowedBytes / mostOut);
  }

  /** A full host refuses. If it waited, so might all that could make room, each half loaded. */
  void ask(
      Question.Builder question,
      BooleanSupplier stillWanted,
      Consumer<Page> then,
      Runnable refused) {
    waiting.add(new Wanted(question, stillWanted, then, refused));
    advance();
  }

  void end() {
    ended = true;
    waiting.clear();
    memory.charge(-out * shareBytes);
  }

  private void advance() {
    while (out < mostOut && !waiting.isEmpty()) {
      Wanted load = waiting.remove();
      if (!load.still().getAsBoolean()) {
        continue;
      }
      if (!memory.admitsLoad()) {
        load.refused().run();
      } else {
        out++;
        memory.charge(shareBytes);
        tenancy.shared.loads().increment();
        tenancy.ask(load.question(), () -> !ended, answer -> answered(load, answer.getPage()));
      }
    }
  }

  private void answered(Wanted load, Page page) {
    out--;
    memory.charge(-shareBytes);
    if (load.still().getAsBoolean()) {
      load.then().accept(page);
    }
    advance();
  }
}
