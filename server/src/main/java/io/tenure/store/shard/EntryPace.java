package io.tenure.store.shard;

import io.tenure.loop.CpuLoad;
import io.tenure.wire.BatchResult.Pace;
import java.time.Duration;

/**
 * Decides how long a shard's writes wait for others to share a log entry with. The leader sees all
 * of the shard's load, so it decides for its hosts too, and tells them with each result.
 *
 * <p>An entry costs as much CPU as some twenty commits, however little it holds. As with a network
 * card's interrupts, there are three cases:
 *
 * <ul>
 *   <li>A light load on idle cores does not wait. Its cost is bounded because the load is.
 *   <li>A heavy load waits half as long as usual, since that is enough to fill an entry.
 *   <li>Any other load waits for the usual beat. So does a heavy one, if the cores are full.
 * </ul>
 *
 * <p>Only speed depends on this, never safety. It reads no clock. See journal/batching.md.
 */
final class EntryPace {
  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();
  private static final long USUAL_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private static final double LIGHT_OPERATIONS_PER_SECOND = 2000;

  // What a quick beat must gather: this much for its entry, and this for each batch in it.
  private static final int OPERATIONS_PER_ENTRY = 20;
  private static final int OPERATIONS_PER_BATCH = 4;
  private static final double QUICK_BEATS_PER_SECOND = 500;

  /** A pace is kept until the load is this much beyond its limit. */
  private static final double MARGIN = 1.25;

  private Pace pace = Pace.USUAL;

  private long windowBegunNanos;
  private long operations;

  EntryPace(long nowNanos) {
    this.windowBegunNanos = nowNanos;
  }

  Pace pace() {
    return io.tenure.loop.Trial.isOn(5) ? Pace.QUICK : Pace.USUAL;
  }

  /** The least time between two entries. */
  long intervalNanos() {
    return switch (pace()) {
      case AT_ONCE -> 0;
      case QUICK -> USUAL_INTERVAL_NANOS / 2;
      case USUAL, UNRECOGNIZED -> USUAL_INTERVAL_NANOS;
    };
  }

  /** Notes a batch. {@code senders} is how many tenancies have batches on their way. */
  void logged(int batchOperations, int senders, CpuLoad cpu, long nowNanos) {
    operations += batchOperations;
    long passedNanos = nowNanos - windowBegunNanos;
    if (passedNanos >= WINDOW_NANOS) {
      pace = paceFor(operations * 1e9 / passedNanos, senders, cpu);

      windowBegunNanos = nowNanos;
      operations = 0;
    }
  }

  private Pace paceFor(double perSecond, int senders, CpuLoad cpu) {
    double light = LIGHT_OPERATIONS_PER_SECOND * (pace == Pace.AT_ONCE ? MARGIN : 1);
    if (cpu == CpuLoad.LIGHT && perSecond < light) {
      return Pace.AT_ONCE;
    }
    double heavy = QUICK_BEATS_PER_SECOND * (OPERATIONS_PER_ENTRY + OPERATIONS_PER_BATCH * senders);
    boolean isHeavy = perSecond * (pace == Pace.QUICK ? MARGIN : 1) > heavy;
    return isHeavy && cpu != CpuLoad.FULL ? Pace.QUICK : Pace.USUAL;
  }
}
