package io.tenure.coordinator;

import io.tenure.cluster.Member;
import io.tenure.coordinator.membership.Census;
import io.tenure.group.Machine;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;

/**
 * How coordinators go on that were vouched for with empty or old disks, while other nodes have a
 * newer map. The leader fetches the newest that a store or a coordinator reports, and proposes that
 * as its own. It first waits for the stores, since an older map could give a replica's number out a
 * second time.
 */
final class MapRecovery {
  /** Puts the next version above any that a node which was not heard may have. */
  private static final long VERSIONS_SKIPPED = 1_000_000;

  private static final long ASK_EVERY_NANOS = Duration.ofMillis(500).toNanos();

  /** Time for a running store to find the leader by any of its ways. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Machine.Parts parts;
  private final Duration repairAfter;
  private ClusterMap newest = ClusterMap.getDefaultInstance();
  private boolean hasOwnNodeAnswered;
  private long askedNanos;

  MapRecovery(Machine.Parts parts, Duration repairAfter) {
    this.parts = parts;
    this.repairAfter = repairAfter;
    this.askedNanos = parts.loop().nanoTime() - ASK_EVERY_NANOS;
  }

  /** For the leader. A report only says whom to ask, so a false one changes nothing. */
  void tick(ClusterMap own, Census census) {
    if (census.nowNanos() - askedNanos < ASK_EVERY_NANOS) {
      return;
    }
    askedNanos = census.nowNanos();
    if (own.getVersion() == 0) {
      ask(parts.node());
    }
    long known = Math.max(own.getVersion(), newest.getVersion());
    census.reports().stream()
        .filter(report -> report.getMapVersion() > known && Member.mayPassOnMap(report.getNode()))
        .filter(report -> census.isAlive(report.getNode().getId()))
        .max(Comparator.comparingLong(Report::getMapVersion))
        .ifPresent(report -> ask(report.getNode().getId()));
  }

  void offered(String sender, MapOffered offer, ClusterMap own) {
    hasOwnNodeAnswered |= sender.equals(parts.node());
    ClusterMap map = offer.getMap();
    boolean isOurs = own.getVersion() == 0 || map.getCluster().equals(own.getCluster());
    if (isOurs
        && !map.getHidesIdSecret()
        && map.getVersion() > Math.max(own.getVersion(), newest.getVersion())) {
      newest = map;
    }
  }

  /** Whether the group's map may be older than a node's, so that nothing may be built on it. */
  boolean isInDoubt(ClusterMap own) {
    return newest.getVersion() > own.getVersion() || (own.getVersion() == 0 && !hasOwnNodeAnswered);
  }

  /** The map to go on from, with its new version. Empty while a newer one may yet be found. */
  Optional<ClusterMap> recovered(Census census) {
    boolean hasQuorums = newest.getGroupsList().stream().allMatch(it -> hasQuorum(it, census));
    Duration patience = hasQuorums ? PATIENCE : repairAfter;
    boolean isNewest =
        newest.getVersion() > 0
            && newest.getNodesList().stream()
                .filter(Member::mayPassOnMap)
                .filter(node -> node.getState() != NodeInfo.State.REMOVED)
                .allMatch(node -> hasNoNewer(node.getId(), census, patience));
    return isNewest
        ? Optional.of(newest.toBuilder().setVersion(newest.getVersion() + VERSIONS_SKIPPED).build())
        : Optional.empty();
  }

  private boolean hasNoNewer(String node, Census census, Duration patience) {
    return census
        .freshReportOf(node)
        .map(report -> report.getMapVersion() <= newest.getVersion())
        .orElseGet(() -> census.isSilentFor(node, patience));
  }

  private static boolean hasQuorum(Group group, Census census) {
    return group.getMembersList().stream().filter(census::isAlive).count()
        > group.getMembersCount() / 2;
  }

  private void ask(String node) {
    parts
        .outbox()
        .send(Address.member(node), MapWanted.newBuilder().setNeedsIdSecret(true).build());
  }
}
