package io.tenure.runtime.scheduling;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Looks at a loop's running turns now and then, on a {@link WatchdogThread}. It frees the loop from
 * one that stays on it, and keeps a {@link TurnBudget} for each that runs aside.
 */
final class Watchdog {
  /** The loop, as the watchdog's thread sees it. */
  interface Watched {
    /** It is set before {@link #wake} is called, and stays so from one turn to the next. */
    boolean isRunningTurns();

    /** Null between turns. */
    TurnExecution turnOnLoop();

    /**
     * Moves the loop to a new thread. Returns false if the turn came back after all.
     *
     * @param stalled false if the turn has probably done no worse than wait for a core
     */
    boolean leave(TurnExecution turn, boolean stalled);

    /**
     * The turn, which runs aside, is slow, and need not hold back others of its kind any longer.
     */
    void foundSlow(TurnExecution turn);

    /** The turn could not be stopped. */
    void abandon(TurnExecution turn);
  }

  static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * A longer gap between ticks means that the process was frozen, which is not the turn's fault.
   */
  static final long LONGEST_TICK_NANOS = 10 * TICK_NANOS;

  /** A turn that neither computes nor waits is probably not being scheduled; it may be in I/O. */
  private static final int PATIENT_TICKS = 4;

  private static final long COMPUTING_NANOS = TICK_NANOS / 4;

  private final WatchdogThread thread;
  private final Duration turnLimit;
  private final Watched watched;

  private final Queue<TurnExecution> arrived = new ConcurrentLinkedQueue<>();
  private final List<TurnBudget> budgets = new ArrayList<>();
  private volatile boolean closed;

  private TurnExecution suspect;
  private long suspectCpuNanos;
  private int suspectTicks;

  Watchdog(WatchdogThread thread, Duration turnLimit, Watched watched) {
    this.thread = thread;
    this.turnLimit = turnLimit;
    this.watched = watched;
  }

  void start() {
    thread.add(this);
  }

  /** To be called once a turn is there to be seen. Nearly always it is one read of a field. */
  void wake() {
    thread.wake();
  }

  /** The turn is starting on a side thread. */
  void watch(TurnExecution turn) {
    arrived.add(turn);
    wake();
  }

  /** It has finished once the running turns have been stopped or abandoned. */
  void close() {
    closed = true;
    thread.wake();
  }

  void look(long elapsedNanos) {
    lookAtLoop();
    if (!budgets.isEmpty() || !arrived.isEmpty()) {
      lookAside(Math.min(elapsedNanos, LONGEST_TICK_NANOS));
    }
  }

  boolean isIdle() {
    return !watched.isRunningTurns() && arrived.isEmpty() && budgets.isEmpty();
  }

  boolean hasFinished() {
    return closed && isIdle();
  }

  @SuppressWarnings("ReferenceEquality")
  private void lookAtLoop() {
    TurnExecution turn = watched.turnOnLoop();
    if (turn != suspect) {
      suspect = turn;
      suspectTicks = 0;
      suspectCpuNanos = turn == null ? 0 : turn.thread().cpuNanos();
    } else if (turn != null) {
      boolean stalled = computesOrWaits(turn.thread());
      if ((stalled || ++suspectTicks >= PATIENT_TICKS)
          && watched.leave(turn, stalled || turn.thread().isInNativeCode())) {
        arrived.add(turn);
      }
    }
  }

  private boolean computesOrWaits(TurnThread loopThread) {
    return loopThread.isWaiting() || loopThread.cpuNanos() - suspectCpuNanos >= COMPUTING_NANOS;
  }

  private void lookAside(long elapsedNanos) {
    var cpuNanosByKind = new HashMap<String, Long>();
    budgets.forEach(budget -> cpuNanosByKind.merge(budget.kind(), budget.cpuNanos(), Long::sum));
    budgets.removeIf(
        budget -> !budget.charge(elapsedNanos, cpuNanosByKind.get(budget.kind()), closed));
    for (TurnExecution turn = arrived.poll(); turn != null; turn = arrived.poll()) {
      if (!turn.hasEnded()) {
        budgets.add(new TurnBudget(turn, turnLimit, watched));
      }
    }
  }
}
