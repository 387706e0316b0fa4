package io.tenure.schedules.net;

import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/**
 * The way from one machine to another, in one direction. All their connections share it. Faults may
 * overlap, so each is counted until it is undone.
 */
public final class Route {
  private static final long USUAL_BYTES_PER_SECOND = 100 << 20;

  private static final long MOST_BACKLOG_NANOS = 1_000_000;

  final long delayNanos;
  private final List<Long> limitsBytesPerSecond = new ArrayList<>();
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private boolean isTurnDue;
  private int cuts;
  private long busyUntilNanos;
  private long openSinceNanos;
  private long wideSinceNanos;

  Route(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  /** As with TCP, bytes are not lost while it is cut. They wait until their connection ends. */
  public void cut() {
    cuts++;
  }

  public void repair() {
    cuts--;
    openSinceNanos = Clock.nowNanos();
    scheduleTurn();
  }

  public void limit(long bytesPerSecond) {
    limitsBytesPerSecond.add(bytesPerSecond);
  }

  public void removeLimit(long bytesPerSecond) {
    limitsBytesPerSecond.remove(Long.valueOf(bytesPerSecond));
    wideSinceNanos = Clock.nowNanos();
  }

  /** Since when it has not been cut. That is now, if it is. */
  public long openSinceNanos() {
    return isCut() ? Clock.nowNanos() : openSinceNanos;
  }

  /** Since when it has been neither cut nor limited. */
  public long clearSinceNanos() {
    return Math.max(
        openSinceNanos(), limitsBytesPerSecond.isEmpty() ? wideSinceNanos : Clock.nowNanos());
  }

  public long bytesPerSecond() {
    return limitsBytesPerSecond.isEmpty()
        ? USUAL_BYTES_PER_SECOND
        : Collections.min(limitsBytesPerSecond);
  }

  boolean isCut() {
    return cuts > 0;
  }

  boolean isFree() {
    return !isCut() && waiting.isEmpty() && backlogNanos() <= MOST_BACKLOG_NANOS;
  }

  /** Connections take turns, a segment each, so that a busy one does not starve the others. */
  void awaitTurn(Runnable turn) {
    waiting.add(turn);
    scheduleTurn();
  }

  private void scheduleTurn() {
    if (!isTurnDue && !isCut() && !waiting.isEmpty()) {
      isTurnDue = true;
      Scheduler.after(backlogNanos(), this::giveTurn);
    }
  }

  private void giveTurn() {
    if (!isCut()) {
      waiting.remove().run();
    }
    isTurnDue = false;
    scheduleTurn();
  }

  private long backlogNanos() {
    return Math.max(0, busyUntilNanos - Clock.nowNanos());
  }

  /** Sends so many bytes after those that are under way, and returns how soon they arrive. */
  long transmit(int bytes) {

    busyUntilNanos = Clock.nowNanos() + backlogNanos() + bytes * 1_000_000_000L / bytesPerSecond();
    return backlogNanos() + delayNanos;
  }
}
