package io.tenure.edge.admission;

import io.tenure.flow.Pressure;
import java.time.Duration;

/**
 * How long a queue a lane puts up with at a host. In a flood it is kept short. A burst, or what a
 * failover held up, ends by itself, and is served sooner and more fairly in order than by refusing
 * calls that all come again. But it too has a bound: hundreds of lanes that each have only a burst
 * can bury a host, until calls time out while they wait.
 */
public final class QueueTolerance {
  /** A host aims at 50 ms, so this is four seconds, well within the ten that a call may take. */
  private static final int TIMES_THE_AIM = 80;

  private static final int LEAST_HEEDED_PERCENT = Pressure.FULL * 3 / 4;

  /** Survivors with little to spare are slow to work off a backlog. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

  private boolean isBurst = true;
  private boolean awaitsFailover;
  private long recoveryEndNanos;

  QueueTolerance(long nowNanos) {
    recoveryEndNanos = nowNanos;
  }

  void setBurst(boolean isBurst) {
    this.isBurst = isBurst;
  }

  /** The calls that wait for a silent host are no sign that the others are being flooded. */
  public void setAwaitsFailover(boolean awaitsFailover) {
    this.awaitsFailover = awaitsFailover;
  }

  void noteFailover(long nowNanos) {
    recoveryEndNanos = nowNanos + RECOVERY_NANOS;
  }

  /** What a host's pressure amounts to for this lane. */
  int heeded(int hostPercent, long nowNanos) {
    if (!isBurst && !awaitsFailover && nowNanos - recoveryEndNanos >= 0) {
      return hostPercent;
    }
    int percent = hostPercent / TIMES_THE_AIM;
    return percent < LEAST_HEEDED_PERCENT ? 0 : percent;
  }
}
