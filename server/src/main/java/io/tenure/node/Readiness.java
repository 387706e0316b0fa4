package io.tenure.node;

import io.tenure.admin.UnfinishedUpgrade;
import io.tenure.cluster.Layout;
import io.tenure.net.OlderPeers;
import io.tenure.wire.Formats;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.List;
import java.util.Optional;

/** What the map lacks before a node can serve, in words for an operator. */
final class Readiness {
  /** Once so many regions serve, a further one that does not yet concerns only its own edges. */
  private static final int FIRST_REGIONS = 3;

  private Readiness() {}

  /** For a node that runs no replicas. A rolling restart must not take it for one that does. */
  static Optional<String> emptySeats(Layout layout, String node) {
    long seats =
        layout.map().getGroupsList().stream()
            .filter(group -> group.getMembersList().contains(node))
            .count();
    return seats == 0
        ? Optional.empty()
        : Optional.of(
            "%d groups still count on this node for a replica, but it runs as neither store nor coordinator; give it those roles again, or add a node to take its place"
                .formatted(seats));
  }

  static Optional<String> olderPeers(List<String> ids) {
    return Optional.of(
            "an earlier release, with another protocol version, runs on %s. %s"
                .formatted(ids, OlderPeers.ADVICE))
        .filter(_ -> !ids.isEmpty());
  }

  static Optional<String> obstacle(Layout layout, NodeInfo self) {
    if (!Formats.isServed(layout.map())) {
      return UnfinishedUpgrade.in(layout.map());
    }
    if (layout.node(self.getId()).isEmpty()) {
      return Optional.of("the coordinator has not taken this node in yet");
    }
    List<Group> shards = layout.groups(Group.Kind.SHARD);
    if (shards.isEmpty()) {
      List<String> regions =
          layout.map().getNodesList().stream()
              .filter(node -> node.getRolesList().contains(Role.STORE))
              .map(NodeInfo::getRegion)
              .toList();
      return Optional.of(
          "there are no shards yet: they need stores in three regions, and as many as"
              + " --initial-stores; so far the stores are in "
              + regions);
    }
    if (Generations.awaitsRestore(layout.map())) {
      return Optional.of(Generations.AWAITS_RESTORE);
    }
    if (!self.getRolesList().contains(Role.EDGE)) {
      return Optional.empty();
    }
    if (!layout.groups(Group.Kind.PARTITION).stream().allMatch(Group::getFounded)) {
      return Optional.of("the directory has not elected its first leaders yet");
    }
    if (layout.isSite(self.getRegion()) && layout.regionsNear(self.getRegion()).isEmpty()) {
      return Optional.of("this site has not yet measured which region is nearest");
    }
    // A new store's shards take no names until they are ready, so only a region's first ones count.
    List<String> homes = shards.stream().map(Group::getHome).distinct().toList();
    boolean hasBegun = homes.stream().filter(layout::hasOpenShardIn).count() >= FIRST_REGIONS;
    return homes.stream()
        .filter(home -> !layout.hasOpenShardIn(home))
        .filter(home -> !hasBegun || home.equals(self.getRegion()))
        .map(home -> "no shard in region " + home + " has both a leader and a host yet")
        .findFirst();
  }
}
