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

  /** A few dozen callers are no flood, so a slow object may keep them waiting for longer. */
  private static final int FEW_CALLS = 64;

  private static final double AIM_SECONDS_FOR_FEW = 2;
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private final Pressure pressure = new Pressure(Duration.ofMillis(500));
  private long windowStartNanos;
  private int served;
  private double previousPerSecond = Double.POSITIVE_INFINITY;
  private double aimedLength = Double.POSITIVE_INFINITY;

  Backlog(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void served(int stillWaiting, long nowNanos) {
    served++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      double latest = served * 1e9 / (nowNanos - windowStartNanos);
      // One long wait, for a leader or through a pause, says nothing about the object's pace.
      double perSecond = Math.max(latest, previousPerSecond);
      double few = Math.clamp(perSecond * AIM_SECONDS_FOR_FEW, SHORTEST_QUEUE, FEW_CALLS);
      aimedLength = Math.max(few, perSecond * AIM_SECONDS);
      previousPerSecond = latest;
      windowStartNanos = nowNanos;
      served = 0;
    }
    pressure.observe(stillWaiting / aimedLength, nowNanos);
  }

  int percent() {
    return pressure.percent();
  }

  /** What the pressure is with so many waiting, which may be more than at the last turn. */
  int percentWith(int waiting) {
    return percent() == 0 || waiting < FEW_CALLS
        ? 0
        : (int) (waiting / aimedLength * Pressure.FULL);
  }
}
