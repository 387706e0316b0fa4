package io.tenure.host.object;

import io.tenure.flow.Pressure;
import java.time.Duration;

/**
 * The pressure on one object: how long its waiting calls will take, at the pace at which it has
 * been serving them. An object has one only while it has a queue.
 *
 * <p>A burst is no flood, so there is no pressure until the queue stands beyond an allowance. That
 * is a number of calls, or what the object serves in a few seconds if that is less.
 */
final class Backlog {
  static final int SHORTEST_QUEUE = 8;

  private static final double AIM_SECONDS = 0.2;
  private static final int LEAST_AIMED_LENGTH = 2;
  private static final int MOST_AIMED_LENGTH = CallQueue.MAX_WAITING / 2;

  private static final int BURST_CALLS = 2500;
  private static final double BURST_SECONDS = 2.5;

  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** Code that has not run before is many times slower at first, so its pace is no guide yet. */
  private static final long WARM_UP_NANOS = Duration.ofMillis(1500).toNanos();

  // A quick object that stands still for so long has waited for a failover, not for its own code.
  private static final long OUTAGE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int OUTAGE_SLOWDOWN = 10;

  private final Pressure pressure = new Pressure(Duration.ofMillis(200));
  private long startNanos;
  private long windowStartNanos;
  private int served;
  private double previousPerSecond = Double.POSITIVE_INFINITY;
  private double perSecond = Double.POSITIVE_INFINITY;

  Backlog(long nowNanos) {
    startNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  /** For a while its pace says nothing of its code, so only the number of calls counts. */
  void distrustPace(long nowNanos) {
    startNanos = nowNanos;
  }

  void served(int stillWaiting, long nowNanos) {
    served++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      double latest = served * 1e9 / (nowNanos - windowStartNanos);
      if (wasOutage(nowNanos - windowStartNanos, latest)) {
        // The next calls wait for leaders and lookups too, so the pace is again no guide.
        distrustPace(nowNanos);
      }
      // One long wait, for a leader or through a pause, says nothing about the object's pace.
      perSecond = Math.max(latest, previousPerSecond);
      previousPerSecond = latest;
      windowStartNanos = nowNanos;
      served = 0;
    }
    double fullLength =
        percent() == 0 ? Math.max(allowance(nowNanos), aimedLength()) : aimedLength();
    pressure.observe(stillWaiting / fullLength, nowNanos);
  }

  private boolean wasOutage(long windowNanos, double latestPerSecond) {
    // Before the first window has ended, all but the last of its calls show how quick it is.
    double earlierPerSecond =
        Double.isFinite(previousPerSecond) ? previousPerSecond : (served - 1) * 1e9 / WINDOW_NANOS;
    return windowNanos >= OUTAGE_NANOS && latestPerSecond * OUTAGE_SLOWDOWN < earlierPerSecond;
  }

  private double allowance(long nowNanos) {
    return nowNanos - startNanos < WARM_UP_NANOS
        ? BURST_CALLS
        : Math.clamp(BURST_SECONDS * perSecond, SHORTEST_QUEUE, BURST_CALLS);
  }

  int percent() {
    return pressure.percent();
  }

  /** What the pressure is with so many waiting, which may be more than at the last turn. */
  int percentWith(int waiting) {
    return percent() == 0 ? 0 : (int) (waiting / aimedLength() * Pressure.FULL);
  }

  long nanosToServe(int waiting) {
    return (long) (waiting / perSecond * 1e9);
  }

  private double aimedLength() {
    return Math.clamp(perSecond * AIM_SECONDS, LEAST_AIMED_LENGTH, MOST_AIMED_LENGTH);
  }
}
