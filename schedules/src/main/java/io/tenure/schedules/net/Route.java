package io.tenure.schedules.net;

import io.tenure.schedules.jvm.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The way from one machine to another, in one direction. All their connections share it. Faults may
 * overlap, so each is counted until it is undone.
 */
public final class Route {
  private static final long USUAL_BYTES_PER_SECOND = 100 << 20;

  final long delayNanos;
  private final List<Long> limitsBytesPerSecond = new ArrayList<>();
  private final List<Runnable> waitingForRepair = new ArrayList<>();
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
    List<Runnable> waiting = List.copyOf(waitingForRepair);
    waitingForRepair.clear();
    waiting.forEach(Runnable::run);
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

  void afterRepair(Runnable task) {
    waitingForRepair.add(task);
  }

  long backlogNanos() {
    return Math.max(0, busyUntilNanos - Clock.nowNanos());
  }

  /** Sends so many bytes after those that are under way, and returns how soon they arrive. */
  long transmit(int bytes) {

    busyUntilNanos = Clock.nowNanos() + backlogNanos() + bytes * 1_000_000_000L / bytesPerSecond();
    return backlogNanos() + delayNanos;
  }
}
