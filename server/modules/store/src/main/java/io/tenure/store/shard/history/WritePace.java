package io.tenure.store.shard.history;

import io.tenure.wire.HistoryState;
import java.time.Duration;

/**
 * Slows a shard's writes to what its archive takes, so that no change is dropped while the place
 * works. A place that does not work slows nothing.
 *
 * <p>What waits is kept below a ceiling. Near it, hosts may send in a second only what would fill
 * the rest. An outage lifts the ceiling, which then sinks by half of what is delivered, so writes
 * go on while the archive catches up.
 */
final class WritePace {
  /** A few seconds of a fast archive's work. */
  private static final long MOST_USUAL_BYTES = 256 << 20;

  /** Small writes never stop altogether. */
  private static final long LEAST_BYTES_PER_SECOND = 4 << 10;

  /** A place that takes no file for so long counts as down. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  private final long mostBytes;
  private final long usualBytes;
  private HistoryState last;
  private long deliveredNanos;
  private long ceilingBytes;
  private boolean isPlaceSound;

  /** Beyond so many waiting bytes the shard would drop changes. */
  WritePace(long mostBytes, HistoryState state, long nowNanos) {
    this.mostBytes = mostBytes;
    this.usualBytes = Math.min(MOST_USUAL_BYTES, mostBytes / 2);
    this.last = state;
    this.deliveredNanos = nowNanos - PATIENCE_NANOS;
    observe(state, /* isFailing= */ false, nowNanos);
  }

  void observe(HistoryState state, boolean isFailing, long nowNanos) {
    if (state.getArchived().getTime() > last.getArchived().getTime()) {
      deliveredNanos = nowNanos;
    }
    long delivered = state.getArchived().getBytes() - last.getArchived().getBytes();
    long waiting = waitingIn(state);
    last = state;
    isPlaceSound =
        !isFailing && nowNanos - deliveredNanos < PATIENCE_NANOS && state.getFullSince() == 0;
    ceilingBytes =
        isPlaceSound
            ? Math.max(usualBytes, ceilingBytes - delivered / 2)
            : waiting + Math.min(usualBytes, (mostBytes - waiting) / 2);
  }

  /** What each of so many tenancies may send in a second, or 0 for any amount. */
  long bytesPerSecond(HistoryState state, int tenancies) {
    long room = ceilingBytes - waitingIn(state);
    return !isPlaceSound || room > usualBytes / 2
        ? 0
        : Math.max(LEAST_BYTES_PER_SECOND, room / Math.max(1, tenancies));
  }

  private static long waitingIn(HistoryState state) {
    return state.getLast().getBytes() - state.getArchived().getBytes();
  }
}
