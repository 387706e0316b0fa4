package io.tenure.coordinator.shares;

import io.tenure.coordinator.membership.Census;
import io.tenure.wire.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells when something that the map says about a shard has reached every living node. */
final class Announcements {
  /** One node that never takes a new map must not hold the cluster up for ever. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofMinutes(2).toNanos();

  private record Since(long version, long nanos) {}

  private final Map<Integer, Since> byShard = new HashMap<>();
  private final long leastWaitNanos;

  Announcements(Duration leastWait) {
    this.leastWaitNanos = leastWait.toNanos();
  }

  /** Takes the shards of which it is true in this version, and returns those of which all know. */
  Set<Integer> known(Set<Integer> shards, long version, Census census) {
    long nowNanos = census.nowNanos();
    byShard.keySet().retainAll(shards);
    shards.forEach(shard -> byShard.putIfAbsent(shard, new Since(version, nowNanos)));
    long oldestVersion =
        census.reports().stream()
            .filter(report -> census.isAlive(report.getNode().getId()))
            .mapToLong(Report::getMapVersion)
            .min()
            .orElse(0);
    Set<Integer> known = new HashSet<>();
    byShard.forEach(
        (shard, since) -> {
          long waitNanos = oldestVersion >= since.version() ? leastWaitNanos : LONGEST_WAIT_NANOS;
          if (nowNanos - since.nanos() >= waitNanos) {
            known.add(shard);
          }
        });
    return known;
  }
}
