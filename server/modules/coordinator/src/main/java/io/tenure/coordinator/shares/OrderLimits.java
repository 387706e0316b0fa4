package io.tenure.coordinator.shares;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides how much one order may carry.
 *
 * <p>Every order costs a few seconds for the map and the reports, however little it copies. So an
 * order of quiet shares may have any number of them. But all of an order's objects pause together
 * and are then started afresh, so a busy shard gives away only an eighth of the shares at a time.
 */
final class OrderLimits {
  private static final int MOST_BUSY_SHARES = 128;
  private static final double MOST_QUIET_CALLS_PER_SECOND = 500;

  /** An order that is aborted has to copy everything again. */
  private static final double MOST_BYTES = 512 << 20;

  /** Shares with few calls may still have more live objects than one freeze can release. */
  private static final long CAUTION_NANOS = Duration.ofMinutes(5).toNanos();

  private final RegionLoads loads;
  private final Map<Integer, Long> abortedNanos = new HashMap<>();

  OrderLimits(RegionLoads loads) {
    this.loads = loads;
  }

  /** For a while, this shard's shares are then taken to be busy. */
  void aborted(int source, long nowNanos) {
    abortedNanos.put(source, nowNanos);
  }

  void forgetOldAborts(long nowNanos) {
    abortedNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos > CAUTION_NANOS);
  }

  /** Whether one order could carry all that these two shards have together. */
  boolean fitIntoOneOrder(int one, int other) {
    return mayBeQuiet(one)
        && mayBeQuiet(other)
        && loads.of(one).calls() + loads.of(other).calls() <= MOST_QUIET_CALLS_PER_SECOND
        && Holding.sum(loads.of(one).bytes) + Holding.sum(loads.of(other).bytes) <= MOST_BYTES;
  }

  private boolean mayBeQuiet(int shard) {
    return loads.isMeasured(shard) && !abortedNanos.containsKey(shard);
  }

  /** As many of the first shares as one order may have. Those of no home cost nothing. */
  Transfer firstPartOf(Transfer wanted) {
    Holding source = loads.of(wanted.from());
    boolean mayBeQuiet = mayBeQuiet(wanted.from());
    List<Integer> taken = new ArrayList<>();
    int count = 0;
    double bytes = 0;
    double calls = 0;
    for (int share : wanted.shares()) {
      boolean isQuiet =
          mayBeQuiet && calls + source.callsPerSecond[share] <= MOST_QUIET_CALLS_PER_SECOND;
      boolean fits =
          bytes + source.bytes[share] <= MOST_BYTES && (count < MOST_BUSY_SHARES || isQuiet);
      if (!source.has(share)) {
        taken.add(share);
      } else if (count == 0 || fits) {
        taken.add(share);
        count++;
        bytes += source.bytes[share];
        calls += source.callsPerSecond[share];
      }
    }
    return new Transfer(wanted.from(), wanted.to(), taken);
  }
}
