package io.tenure.host.state;

import io.micrometer.core.instrument.Counter;
import io.tenure.flow.Limiter;
import io.tenure.flow.ReadQueue;
import io.tenure.wire.Answer;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A tenancy's reads from storage. Nobody knows an answer's size beforehand, so each counts as the
 * most that it allows. Nearly all are small, so a load of state first asks for little, and again if
 * nothing fitted.
 */
public final class Loads {
  /** Puts a question to the tenancy's shard for as long as its answer is wanted. */
  public interface Asker {
    void ask(Question.Builder question, BooleanSupplier wanted, Consumer<Answer> then);
  }

  private static final int PAGE_BYTES = 1 << 20;

  /** For reads that an object's next turn is waiting for. */
  public final ReadQueue queue;

  private final Asker shard;
  private final Counter sent;
  private final Memory memory;

  /** Kept apart, or the results of later calls could take the room that the first call needs. */
  private final Limiter readAhead;

  private final Set<Limiter.Permit> loadsOut = new LinkedHashSet<>();
  private boolean ended;

  public Loads(Asker shard, Memory memory, HostBudgets buffers, Counter sent) {
    this.shard = shard;
    this.sent = sent;
    this.memory = memory;
    this.queue = new ReadQueue(buffers.reads().newLimiter());
    this.readAhead = buffers.reads().newLimiter();
  }

  /** Takes room for a read that is not needed yet, or returns null if there is none. */
  public Limiter.Permit tryToReadAhead(int mostBytes) {
    return readAhead.hasRoomFor(mostBytes) ? readAhead.acquirePermit(mostBytes, () -> {}) : null;
  }

  /** A full host refuses. If it waited, so might all that could make room, each half loaded. */
  public void ask(
      String object, Load load, BooleanSupplier isWanted, Consumer<Page> then, Runnable refused) {
    boolean isSmall = load.getMostBytes() > 0;
    Consumer<Page> answered =
        page -> {
          if (isSmall && page.getIsCutShort() && page.getEntriesCount() == 0) {
            ask(object, load.toBuilder().clearMostBytes().build(), isWanted, then, refused);
          } else if (isWanted.getAsBoolean()) {
            then.accept(page);
          }
        };
    queue.submit(
        isSmall ? load.getMostBytes() : PAGE_BYTES,
        () -> !ended && isWanted.getAsBoolean(),
        permit -> {
          if (memory.admitsLoad()) {
            send(Question.newBuilder().setObject(object).setLoad(load), permit, answered);
          } else {
            permit.release();
            refused.run();
          }
        });
  }

  /** Asks once for a page that may come back empty. Returns false if there is no room for it. */
  public boolean tryToAskAhead(String object, Load load, Consumer<Page> then) {
    Limiter.Permit permit = ended ? null : tryToReadAhead(load.getMostBytes());
    if (permit != null) {
      send(Question.newBuilder().setObject(object).setLoad(load), permit, then);
    }
    return permit != null;
  }

  public void end() {
    ended = true;
    List.copyOf(loadsOut).forEach(Limiter.Permit::release);
  }

  private void send(Question.Builder question, Limiter.Permit permit, Consumer<Page> then) {
    loadsOut.add(permit);
    sent.increment();
    shard.ask(
        question,
        () -> !ended,
        answer -> {
          then.accept(answer.getPage());
          loadsOut.remove(permit);
          permit.release();
        });
  }
}
