package io.tenure.app;

import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a slow turn has used, and what follows from that: first it yields the CPU to others, then it
 * is stopped, and at last it is abandoned. Only the watchdog touches it.
 */
final class TurnBudget {
  private static final Logger LOG = LoggerFactory.getLogger(TurnBudget.class);

  private static final long YIELD_AFTER_NANOS = Duration.ofMillis(100).toNanos();
  private static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A tenth of an ordinary thread's share of a busy core. */
  private static final int SLOW_NICENESS = 10;

  private static final int ABANDONED_NICENESS = 19;

  private static final Runtime RUNTIME = Runtime.getRuntime();

  private final Turn turn;
  private final Duration limit;
  private final Consumer<Turn> abandon;
  private final long allocatedBeforeBytes;

  private long ranNanos;
  private boolean yielding;
  private String stopReason;
  private long stoppingNanos;

  TurnBudget(Turn turn, Duration limit, Consumer<Turn> abandon) {
    this.turn = turn;
    this.limit = limit;
    this.abandon = abandon;
    this.allocatedBeforeBytes = turn.thread().allocatedBytes();
  }

  /** Returns whether the turn still needs watching. */
  boolean charge(long elapsedNanos, boolean closing) {
    if (turn.hasEnded()) {
      return false;
    }
    ranNanos += elapsedNanos;
    if (!yielding && ranNanos >= YIELD_AFTER_NANOS) {
      yielding = true;
      turn.lowerPriority(SLOW_NICENESS);
    }
    if (stopReason == null) {
      stopReason = closing ? "the host is closing" : overdraft();
    } else {
      stoppingNanos += elapsedNanos;
    }
    if (stopReason != null) {
      turn.stop(stopReason);
    }
    if (stoppingNanos < GRACE_NANOS) {
      return true;
    }
    giveUp();
    return false;
  }

  private String overdraft() {
    if (ranNanos >= limit.toNanos()) {
      return "it ran for more than " + limit.toMillis() + " ms";
    }
    return threatensHeap() ? "it used too much memory" : null;
  }

  /**
   * A loop that keeps what it allocates would fill the heap well within its time, and end the node.
   * What one thread keeps cannot be measured, so this looks for a big allocator in a full heap.
   */
  private boolean threatensHeap() {
    return turn.thread().allocatedBytes() - allocatedBeforeBytes > RUNTIME.maxMemory() / 4
        && RUNTIME.totalMemory() - RUNTIME.freeMemory() > RUNTIME.maxMemory() / 2;
  }

  private void giveUp() {
    turn.lowerPriority(ABANDONED_NICENESS);
    // Under the turn's lock, so that the loop hears of this before it hears of the turn's end.
    turn.ifRunning(() -> abandon.accept(turn));
    var where = new Throwable("it is here");
    where.setStackTrace(turn.thread().getStackTrace());
    LOG.warn("{} could not be stopped ({}), and keeps its thread", turn.kind(), stopReason, where);
  }
}
