package io.tenure.coordinator;

import io.tenure.cluster.Layout;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the leading coordinator has heard from each node since it began to lead. */
final class Census {
  private static final long ALIVE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Map<String, Report> reports = new TreeMap<>();
  private final Map<String, Long> heardNanos = new TreeMap<>();
  private final long startedNanos;
  private long nowNanos;

  Census(long nowNanos) {
    this.startedNanos = nowNanos;
    this.nowNanos = nowNanos;
  }

  void advanceTo(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  long nowNanos() {
    return nowNanos;
  }

  void note(Report report) {
    reports.put(report.getNode().getId(), report);
    heardNanos.put(report.getNode().getId(), nowNanos);
  }

  /** Why a node may not join under its id, if there is a reason. */
  Optional<String> objectionTo(NodeInfo node, Layout layout) {
    String region = layout.regionOf(node.getId());
    if (!region.isEmpty() && !region.equals(node.getRegion())) {
      return Optional.of(
          "the id %s belongs to a node in region %s".formatted(node.getId(), region));
    }
    return Optional.empty();
  }

  Collection<Report> reports() {
    return reports.values();
  }

  boolean isAlive(String node) {
    return heardNanos.containsKey(node) && nowNanos - heardNanos.get(node) < ALIVE_NANOS;
  }

  boolean isSilentFor(String node, Duration silence) {
    return nowNanos - heardNanos.getOrDefault(node, startedNanos) > silence.toNanos();
  }
}
