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

  private static final int BURST_CALLS = 2500;
  private static final double FED_QUEUE_SECONDS = 2;
  private static final double SPENT_BURST_SECONDS = 4;

  /** A queue that has had the time to drain, and has not, is being fed. */
  private static final long LONGEST_BURST_NANOS = Duration.ofSeconds(3).toNanos();

  /** Code that has not run before is many times slower at first, so its pace is no guide yet. */
  private static final long WARM_UP_NANOS = Duration.ofMillis(1500).toNanos();

  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  private final Pressure pressure = new Pressure(Duration.ofMillis(300));
  private final long startNanos;
  private long windowStartNanos;
  private int served;
  private int previousLength;
  private boolean isGrowing;
  private double previousPerSecond = Double.POSITIVE_INFINITY;
  private double perSecond = Double.POSITIVE_INFINITY;

  Backlog(long nowNanos) {
    startNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  void served(int stillWaiting, long nowNanos) {
    served++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      double latest = served * 1e9 / (nowNanos - windowStartNanos);
      // One long wait, for a leader or through a pause, says nothing about the object's pace.
      perSecond = Math.max(latest, previousPerSecond);
      previousPerSecond = latest;
      isGrowing = stillWaiting > 1.05 * previousLength;
      previousLength = stillWaiting;
      windowStartNanos = nowNanos;
      served = 0;
    }
    pressure.observe(
        stillWaiting / (percent() == 0 ? toleratedLength(nowNanos) : aimedLength()), nowNanos);
  }

  /** A burst is no flood, and a queue that has stopped growing may well drain by itself. */
  private double toleratedLength(long nowNanos) {
    if (nowNanos - startNanos < WARM_UP_NANOS) {
      return Math.max(BURST_CALLS, aimedLength());
    }
    boolean isOld = nowNanos - startNanos > LONGEST_BURST_NANOS;
    double burst =
        isGrowing || isOld
            ? Math.min(BURST_CALLS, perSecond * FED_QUEUE_SECONDS)
            : perSecond * SPENT_BURST_SECONDS;
    return Math.max(Math.max(SHORTEST_QUEUE, burst), aimedLength());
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
