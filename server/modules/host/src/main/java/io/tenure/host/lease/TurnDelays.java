package io.tenure.host.lease;

import java.time.Duration;

/**
 * Notices that one loop's calls have begun to queue for their turns, so that its host should be
 * handed no further objects for now. Turns that run beside the loop, as TypeScript's do, can be
 * seconds behind while the loop itself is punctual.
 */
public final class TurnDelays {
  private static final long TOLERATED_NANOS = Duration.ofMillis(200).toNanos();

  /** Longer than the time between two renewals, which carry the news to the shard. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Late turns that are closer together than this belong to one spell. */
  private static final long GAP_NANOS = Duration.ofSeconds(5).toNanos();

  /** A longer spell is a flood and no warm-up, and must not hold up a drain for ever. */
  private static final long LONGEST_SPELL_NANOS = Duration.ofSeconds(30).toNanos();

  private long firstLateNanos;
  private long lastLateNanos;

  public TurnDelays(long nowNanos) {
    lastLateNanos = nowNanos - GAP_NANOS;
    firstLateNanos = lastLateNanos;
  }

  /** Whether an object that came so long ago may still be slow because of its move. */
  public static boolean mayBeWarmingUp(long ownedNanos) {
    return ownedNanos < LONGEST_SPELL_NANOS;
  }

  /** Takes how long a call has waited for a thread, and for its object's earlier turns. */
  public void turnEnded(long delayNanos, long nowNanos) {
    if (delayNanos > TOLERATED_NANOS) {
      firstLateNanos = nowNanos - lastLateNanos < GAP_NANOS ? firstLateNanos : nowNanos;
      lastLateNanos = nowNanos;
    }
  }

  /** The turns that one pause has delayed all end together, and do not count. */
  public boolean areLong(long nowNanos) {
    long spellNanos = lastLateNanos - firstLateNanos;
    return nowNanos - lastLateNanos < MEMORY_NANOS
        && spellNanos > TOLERATED_NANOS
        && spellNanos < LONGEST_SPELL_NANOS;
  }
}
