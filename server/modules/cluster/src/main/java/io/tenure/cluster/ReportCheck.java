package io.tenure.cluster;

import io.tenure.wire.Distance;
import io.tenure.wire.NodeAddresses;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Checks a node's report before any of it gets into the cluster map. Every node stores the map and
 * acts on it, and edges and hosts, which may have been broken into, send reports too. A certificate
 * vouches only for a node's id, region and roles.
 */
public final class ReportCheck {
  /** A store with a thousand replicas in trouble reports less than half of this. */
  static final int LARGEST_REPORT_BYTES = 1 << 20;

  private static final int LARGEST_NODE_BYTES = 1 << 10;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,63}");
  private static final Set<Role> ROLES = Set.of(Role.EDGE, Role.HOST, Role.STORE, Role.COORDINATOR);
  private static final int LONGEST_ROUND_TRIP_MILLIS = 60_000;

  /** The sum over two thousand hosts still fits into the map's field. */
  private static final int MOST_CALLS_PER_SECOND = 1_000_000;

  private ReportCheck() {}

  /** Why the node that sent this cannot be part of a cluster, if there is a reason. */
  public static Optional<String> objectionTo(Report report) {
    NodeInfo node = report.getNode();
    List<Role> roles = node.getRolesList();
    if (report.getSerializedSize() > LARGEST_REPORT_BYTES
        || node.getSerializedSize() > LARGEST_NODE_BYTES) {
      return Optional.of("its report is too large");
    }
    if (!NAME.matcher(node.getId()).matches() || !NAME.matcher(node.getRegion()).matches()) {
      return Optional.of("an id or a region is up to 63 letters, digits, '.', '_' and '-'");
    }
    if (!NodeAddresses.isWellFormed(node.getAddress())) {
      return Optional.of("its address is not HOST:PORT");
    }
    if (!ROLES.containsAll(roles) || Set.copyOf(roles).size() < roles.size()) {
      return Optional.of("it names a role twice, or one that does not exist");
    }
    return Optional.empty();
  }

  /**
   * The report without what its node cannot know. That is no reason to refuse the node: its peers
   * have a say in what it measures, and its map may be out of date.
   */
  public static Report crediblePartOf(Report report, Layout layout) {
    NodeInfo node = report.getNode();
    List<Role> roles = node.getRolesList();
    Report.Builder kept = report.toBuilder().clearDistances().clearTraffic().clearNearestRegions();
    report.getNearestRegionsList().stream()
        .filter(layout.regions()::contains)
        .distinct()
        .forEach(kept::addNearestRegions);
    for (Distance distance : report.getDistancesList()) {
      int millis = distance.getRoundTripMillis();
      if (distance.getFromRegion().equals(node.getRegion())
          && !distance.getToRegion().equals(node.getRegion())
          && layout.regions().contains(distance.getToRegion())
          && millis >= 0) {
        kept.addDistancesBuilder()
            .setFromRegion(node.getRegion())
            .setToRegion(distance.getToRegion())
            .setIsUnverified(distance.getIsUnverified() || !Layout.isTrusted(node))
            .setRoundTripMillis(Math.min(millis, LONGEST_ROUND_TRIP_MILLIS));
      }
    }
    if (roles.contains(Role.HOST)) {
      report
          .getTrafficMap()
          .forEach(
              (shard, calls) ->
                  kept.putTraffic(shard, Math.clamp(calls, 0, MOST_CALLS_PER_SECOND)));
    }
    if (!Layout.isTrusted(node)) {
      kept.clearLed().clearCatchingUp();
    }
    return kept.build();
  }
}
