package io.tenure.host.object;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.host.state.Resident;

/**
 * When and how often an object has been used on this host, which decides when it is let go or
 * moved. It is a part of {@link Activation}, and no object of its own, to save a wait for memory.
 */
public abstract class TimedResident extends Resident {
  /** An object that never stops loading must not keep another host waiting for ever. */
  private static final long LONGEST_WARM_UP_NANOS = SECONDS.toNanos(30);

  /** A busy object may be in a brief load at almost any moment, and little is lost with one. */
  private static final long BRIEF_LOAD_NANOS = SECONDS.toNanos(1);

  /** Calls are counted in periods of two to this power nanoseconds, which is about a second. */
  private static final int PERIOD_BITS = 30;

  public final Tenancy tenancy;
  public final long claimedNanos;

  /** To store anything in it, use {@link #attach}. */
  Attachments attached = Attachments.NONE;

  private long lastUsedNanos;

  /** As of the last call. The end of each period halves it. */
  private float recentCalls;

  private int longestPauseMillis;

  /** From the claim to the end of the first turn that had to load, or 0 until then. */
  private int warmUpMillis;

  TimedResident(Tenancy tenancy) {
    this.tenancy = tenancy;
    this.claimedNanos = tenancy.nanoTime();
    this.lastUsedNanos = claimedNanos;
  }

  /** Whether a waiting call asked for state at least so long ago. */
  abstract boolean hasLoadedFor(long nanos);

  final Attachments attach() {
    if (attached.equals(Attachments.NONE)) {
      attached = new Attachments();
    }
    return attached;
  }

  final void markCalled() {
    long beforeNanos = lastUsedNanos;
    long nowNanos = beforeNanos + Math.max(0, tenancy.passNanos() - beforeNanos);
    recentCalls = recentCallsAt(nowNanos) + 1;
    lastUsedNanos = nowNanos;
    if (attached.usedSinceCallNanos != 0) {
      attach().usedSinceCallNanos = 0;
    }
    cameBackAfter(NANOSECONDS.toMillis(nowNanos - beforeNanos));
  }

  final void cameBackAfter(long pauseMillis) {
    if (tenancy.shared.idleRelease().isWorthWaiting(pauseMillis)) {
      longestPauseMillis = Math.max(longestPauseMillis, (int) pauseMillis);
    }
  }

  public void markUsed() {
    long nowNanos = tenancy.nanoTime();
    attach().usedSinceCallNanos += nowNanos - lastUsedNanos;
    lastUsedNanos = nowNanos;
  }

  @Override
  public long lastUsedNanos() {
    return lastUsedNanos;
  }

  /** When an edge last reached it. Having subscribers counts as use, but does not count here. */
  public long lastCalledNanos() {
    return lastUsedNanos - attached.usedSinceCallNanos;
  }

  public boolean hasIdledTooLong(long nowNanos) {
    return tenancy.shared.idleRelease().isDue(nowNanos - lastUsedNanos, longestPauseMillis);
  }

  /** How long it has until then. A call can only put that off. */
  public long nanosUntilIdleTooLong(long nowNanos) {
    return tenancy.shared.idleRelease().patienceNanos(longestPauseMillis)
        - (nowNanos - lastUsedNanos);
  }

  /** About how often it has been called in the last few seconds. */
  public double callsPerSecond() {
    long nowNanos = tenancy.nanoTime();
    long periodNanos = 1L << PERIOD_BITS;
    // All earlier periods together weigh as much as one.
    return recentCallsAt(nowNanos) * 1e9 / (periodNanos + Math.floorMod(nowNanos, periodNanos));
  }

  private float recentCallsAt(long nowNanos) {
    long periods = (nowNanos >> PERIOD_BITS) - (lastCalledNanos() >> PERIOD_BITS);
    return periods <= 0 ? recentCalls : recentCalls / (1L << Math.min(periods, Long.SIZE - 2));
  }

  /**
   * A call is part of the way through its loads, which a move would make it start again. Once one
   * such call has been answered, brief loads no longer count.
   */
  public boolean isWarmingUp() {
    return hasLoadedFor(warmUpMillis == 0 ? 0 : BRIEF_LOAD_NANOS) && isNew();
  }

  /** Whether it has been here for so long, not counting the time that it took to warm up. */
  public boolean hasServedFor(long nanos) {
    long servedNanos = tenancy.nanoTime() - claimedNanos - MILLISECONDS.toNanos(warmUpMillis);
    return servedNanos >= nanos && !isWarmingUp();
  }

  final void warmedUp() {
    if (warmUpMillis == 0 && isNew()) {
      warmUpMillis = (int) NANOSECONDS.toMillis(tenancy.nanoTime() - claimedNanos);
    }
  }

  private boolean isNew() {
    return tenancy.nanoTime() - claimedNanos < LONGEST_WARM_UP_NANOS;
  }
}
