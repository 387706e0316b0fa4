package io.tenure.host;

import io.tenure.load.Pressure;
import java.time.Duration;

/**
 * The pressure on one object: how long its waiting calls will take, at the pace at which it has
 * been serving them. An object has one only while it has a queue.
 */
final class Backlog {
  static final int SHORTEST_QUEUE = 8;

  private static final double AIM_SECONDS = 0.2;
  private static final int LEAST_AIMED_LENGTH = 2;

  /** A few dozen callers are no flood, so a slow object may keep them waiting for longer. */
  private static final int FEW_CALLS = 64;

  private static final double TOLERATED_SECONDS_FOR_FEW = 2;
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private final Pressure pressure = new Pressure(Duration.ofMillis(400));
  private long windowStartNanos;
  private int served;
  private double previousPerSecond = Double.POSITIVE_INFINITY;
  private double perSecond = Double.POSITIVE_INFINITY;

  Backlog(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void served(int stillWaiting, long nowNanos) {
    served++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      double latest = served * 1e9 / (nowNanos - windowStartNanos);
      // One long wait, for a leader or through a pause, says nothing about the object's pace.
      perSecond = Math.max(latest, previousPerSecond);
      previousPerSecond = latest;
      windowStartNanos = nowNanos;
      served = 0;
    }
    double few = Math.clamp(perSecond * TOLERATED_SECONDS_FOR_FEW, SHORTEST_QUEUE, FEW_CALLS);
    double length = percent() == 0 ? Math.max(few, aimedLength()) : aimedLength();
    pressure.observe(stillWaiting / length, nowNanos);
  }

  int percent() {
    return pressure.percent();
  }

  /** What the pressure is with so many waiting, which may be more than at the last turn. */
  int percentWith(int waiting) {
    return percent() == 0 ? 0 : (int) (waiting / aimedLength() * Pressure.FULL);
  }

  private double aimedLength() {
    return Math.max(LEAST_AIMED_LENGTH, perSecond * AIM_SECONDS);
  }
}
