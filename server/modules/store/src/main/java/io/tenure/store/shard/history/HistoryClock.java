package io.tenure.store.shard.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.wire.HistoryStamp;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses the time that a shard's leader gives each entry. That is the wall clock's, but no earlier
 * than any that the leader has heard.
 *
 * <p>A verdict tells a host the shard's time. The host's later batches carry that on, and so do its
 * objects' calls, messages and replies, and whatever shards send each other. Nothing leaves an
 * object before its verdict. So a change is later than all that it has followed from, whatever the
 * wall clocks say, and the shards' histories up to any one time fit together.
 */
final class HistoryClock {
  /** A peer's clock is known only to within a round trip. */
  private static final long TOLERANCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The time never goes back, so one host's mistake must not put it years ahead. */
  private static final long MOST_AHEAD_NANOS = Duration.ofDays(1).toNanos();

  private final HistorySink sink;
  private long heard;

  /**
   * The wall clock less the steady one, as of the last comparison. A step counts only after the
   * next.
   */
  private long offsetNanos;

  HistoryClock(HistorySink sink) {
    this.sink = sink;
    this.offsetNanos = sink.wallNanos() - sink.steadyNanos();
  }

  void hear(long time) {
    heard = Math.max(heard, time);
  }

  /**
   * Goes by another replica's wall clock if this node's is the odd one. If only two are known, and
   * they differ, the one that is nearer to the shard's present time counts.
   */
  void compareWith(List<Long> peersWallMillis, long presentTime) {
    long own = sink.wallNanos();
    long[] peers = peersWallMillis.stream().mapToLong(MILLISECONDS::toNanos).sorted().toArray();
    long chosen = own;
    if (Arrays.stream(peers).noneMatch(peer -> Math.abs(peer - own) <= TOLERANCE_NANOS)) {
      if (peers.length > 1) {
        chosen = Math.clamp(own, peers[0], peers[peers.length - 1]);
      } else if (peers.length == 1
          && Math.abs(peers[0] - presentTime) < Math.abs(own - presentTime)) {
        chosen = peers[0];
      }
    }
    offsetNanos = chosen - sink.steadyNanos();
  }

  long wallNanos() {
    return sink.steadyNanos() + offsetNanos;
  }

  HistoryStamp stamp() {
    long wall = wallNanos();
    long time = Math.clamp(heard, wall, wall + MOST_AHEAD_NANOS);
    // A time that was cut short must not hold the clock a day ahead for ever.
    heard = Math.min(heard, time);
    return HistoryStamp.newBuilder().setTime(time).setMostBytes(sink.mostBytes()).build();
  }
}
