package io.tenure.runtime.scheduling;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * The order in which the turns that wait for a loop run. Only the loop touches it.
 *
 * <p>In each pass of the loop, all that are waiting run in a <em>row</em>, and each object gets one
 * slice of time. On a host that is cold or short of cores a pass takes most of a second, and one
 * turn fills a slice. A busy object would then serve two calls a second, and a call that needs
 * three loads would take three seconds. So turns whose calls have had to wait get as much time
 * again as all other work, and the oldest call goes first. See journal/late-hosts.md.
 *
 * <p>A long row also takes breaks for the loop's other tasks. A join, a reply or a transaction's
 * signal needs no turn, but would otherwise wait for a whole row at each of its steps. See
 * journal/cold-hosts.md.
 */
final class Rows {
  static final long SLICE_NANOS = 250_000;

  /** On a loop whose rows end sooner than this, no turn's age is looked at. */
  private static final long LATE_NANOS = Duration.ofMillis(10).toNanos();

  /** The loop's other tasks wait while this is spent. */
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Long enough for more cheap turns than a break lets in. So a flood of those still waits in the
   * mailbox, where it is noticed.
   */
  private static final long BREAK_AFTER_NANOS = Duration.ofMillis(100).toNanos();

  /** The loop's part. */
  interface Runner {
    /** Whether turns are about to run, or have stopped. */
    void setRunning(boolean isRunning);

    /**
     * Runs one object's turns for about a slice at most, and returns the time at the end. A turn
     * that is left over goes to {@link #addLeftOver}. It does not return if the loop has left this
     * thread.
     */
    long runSlice(TurnExecution first, long beganNanos);
  }

  private final Loop loop;
  private final Executor next;
  private final Runner runner;
  private final Runnable beginRow = this::beginRow;
  private final Runnable continueRow = this::continueRow;

  /** The first {@link #freshInRow} belong to the row that is running. */
  private final Queue<TurnExecution> fresh = new ArrayDeque<>();

  /** Those below {@link #firstOldAfterRow} belong to it too. */
  private final WaitingTurns old = new WaitingTurns();

  private int freshInRow;
  private long firstOldAfterRow;
  private boolean isAskedFor;
  private long askedNanos;
  private long rowAskedNanos;
  private boolean isLate;

  /** The time that the oldest calls are owed, as of {@link #creditedNanos}. */
  private long creditNanos;

  private long creditedNanos;

  /** What the row's own slices have taken since it began, or since its last break. */
  private long unbrokenNanos;

  /** A break has used up the task that would have begun the next row. */
  private boolean hadBreak;

  /**
   * @param next has the loop run one task before those that are waiting, but after its timers
   */
  Rows(Loop loop, Executor next, Runner runner) {
    this.loop = loop;
    this.next = next;
    this.runner = runner;
  }

  void add(TurnExecution turn) {
    if (isLate && loop.passNanos() - turn.ticket().sinceNanos() > LATE_NANOS) {
      addLeftOver(turn);
    } else {
      fresh.add(turn);
      askForRow();
    }
  }

  /** For a turn whose object has used up its slice. */
  void addLeftOver(TurnExecution turn) {
    if (old.isEmpty()) {
      creditedNanos = loop.nanoTime();
    }
    old.addLast(turn);
    askForRow();
  }

  /** The loop has moved to a new thread, perhaps in the middle of a row. */
  void resume() {
    if (hasTurnsInRow() && unbrokenNanos >= BREAK_AFTER_NANOS) {
      hadBreak = true;
      askForRow();
    } else if (hasTurnsInRow() || isOldestOwed()) {
      next.execute(continueRow);
    } else if (hadBreak && !(fresh.isEmpty() && old.isEmpty())) {
      askForRow();
    }
  }

  private void askForRow() {
    if (!isAskedFor) {
      isAskedFor = true;
      askedNanos = loop.passNanos();
      loop.execute(beginRow);
    }
  }

  /** After a break it goes on with the same row. */
  private void beginRow() {
    isAskedFor = false;
    unbrokenNanos = 0;
    if (!hasTurnsInRow()) {
      hadBreak = false;
      rowAskedNanos = askedNanos;
      freshInRow = fresh.size();
      firstOldAfterRow = old.nextNumber();
    }
    continueRow();
  }

  /** The loop's timers come in between two of these, but the tasks behind it only in a break. */
  private void continueRow() {
    runner.setRunning(true);
    long beganNanos = loop.nanoTime();
    long nowNanos = beganNanos;
    // Once all have had their slice the row must end, however much time the timers take.
    if (!old.isEmpty() && hasTurnsInRow()) {
      creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + nowNanos - creditedNanos);
      creditedNanos = nowNanos;
    }
    if (isOldestOwed()) {
      nowNanos = runOld(old.oldest(), nowNanos);
    } else if (freshInRow > 0) {
      do {
        freshInRow--;
        nowNanos = runner.runSlice(fresh.remove(), nowNanos);
      } while (freshInRow > 0 && nowNanos - beganNanos < SLICE_NANOS);
      unbrokenNanos += nowNanos - beganNanos;
    } else if (hasOldInRow()) {
      nowNanos = runOld(old.first(), nowNanos);
      unbrokenNanos += nowNanos - beganNanos;
    }
    runner.setRunning(false);
    isLate = nowNanos - rowAskedNanos > LATE_NANOS;
    resume();
  }

  /** The oldest call's slices earn it no further time. */
  private long runOld(WaitingTurns.Place place, long beganNanos) {
    boolean isOldest = place.equals(old.oldest());
    long endedNanos = runner.runSlice(old.take(place), beganNanos);
    if (isOldest) {
      creditNanos = Math.max(0, creditNanos - (endedNanos - beganNanos));
      creditedNanos = endedNanos;
    }
    creditNanos = old.isEmpty() ? 0 : creditNanos;
    return endedNanos;
  }

  private boolean hasTurnsInRow() {
    return freshInRow > 0 || hasOldInRow();
  }

  private boolean hasOldInRow() {
    return !old.isEmpty() && old.first().number() < firstOldAfterRow;
  }

  private boolean isOldestOwed() {
    return creditNanos >= SLICE_NANOS && !old.isEmpty();
  }
}
