package io.tenure.runtime.scheduling;

import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnTask;

/**
 * One run of the user's code. The lock matters only once the turn is off the loop: it keeps the
 * watchdog from acting on a thread that has moved on to another turn.
 */
final class TurnExecution {
  /**
   * Its object's previous turn was called off. If it went to the back of the queue, its call might
   * expire there too, and so might every later one.
   */
  boolean keepsPlace;

  private final Ticket.Mode mode;

  /**
   * Null once it has finished. It holds all that the turn has read and written, and its classes.
   */
  private TurnTask task;

  /** Null until the turn has to wait. */
  private Ticket ticket;

  private String kind;
  private boolean isBrief;
  private TurnThread thread;
  private boolean ended;
  private Outcome stopped;
  private boolean hasWaited;
  private long waitBeganNanos;

  /** A turn that was taken off the loop is not timed, but has lasted for a tick at least. */
  private long ranAsideNanos = Watchdog.TICK_NANOS;

  TurnExecution(TurnTask task) {
    this.task = task;
    this.kind = task.kind();
    this.mode = task.mode();
  }

  /**
   * Only the loop may ask, and for the first time before the turn has finished or been abandoned.
   */
  Ticket ticket() {
    if (ticket == null) {
      ticket = task.ticket();
    }
    return ticket;
  }

  Ticket.Mode mode() {
    return mode;
  }

  String kind() {
    return kind;
  }

  boolean isUpkeep() {
    return mode == Ticket.Mode.UPKEEP || mode == Ticket.Mode.LONG_UPKEEP;
  }

  /** For upkeep that has not started. It gets another kind, whose threads soon come free. */
  void makeBrief() {
    kind += ", tried briefly";
    isBrief = true;
  }

  boolean isBrief() {
    return isBrief;
  }

  boolean mayWait() {
    return mode != Ticket.Mode.ORDINARY;
  }

  /** A turn that goes from one queue to another keeps the time at which it joined the first. */
  void beginWait(long nowNanos) {
    waitBeganNanos = hasWaited ? waitBeganNanos : nowNanos;
    hasWaited = true;
  }

  long waitedNanos(long nowNanos) {
    return hasWaited ? nowNanos - waitBeganNanos : 0;
  }

  TurnThread thread() {
    return thread;
  }

  /** Comes before the watchdog is shown the turn. */
  void assignToThisThread() {
    thread = TurnThread.current();
  }

  Outcome runCode(long nowNanos) {
    thread.allowInterrupts();
    try {
      return task.run(nowNanos);
    } catch (Throwable e) {
      return new Outcome.Failed(kind + " threw " + e.getClass().getName());
    } finally {
      thread.largeArrays.release();
      thread.refuseInterrupts();
    }
  }

  /** For the side thread, before it hands the turn back to the loop. */
  void ranAsideFor(long nanos) {
    ranAsideNanos = nanos;
  }

  long ranAsideNanos() {
    return ranAsideNanos;
  }

  /** The code is back. Returns the outcome that counts: that of its stop, if it was stopped. */
  synchronized Outcome end(Outcome outcome) {
    ended = true;
    if (stopped == null) {
      return outcome;
    }
    thread.stopped();
    return stopped;
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  /** May be repeated, for code that swallows an interrupt and blocks again. */
  synchronized void stop(Outcome outcome, boolean isHoarding) {
    if (!ended) {
      if (stopped == null) {
        stopped = outcome;
        thread.tellToStop(isHoarding);
      }
      thread.interrupt();
    }
  }

  synchronized void lowerPriority(int niceness) {
    if (!ended) {
      thread.lowerPriority(niceness);
    }
  }

  /** Runs the action unless the turn has ended, and before it can. */
  synchronized void ifRunning(Runnable action) {
    if (!ended) {
      action.run();
    }
  }

  void finish(Outcome outcome, long ranNanos, long nowNanos) {
    TurnTask done = task;
    // A thread may remember a turn for long.
    task = null;
    done.finished(outcome, ranNanos, nowNanos);
  }

  void abandon() {
    ticket();
    task.abandoned();
  }
}
