package io.tenure.cluster;

import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The peers that a node would turn to in a failover. It keeps a connection to each, because a new
 * one takes two round trips at best, and seconds when a whole cluster dials at once.
 */
public final class Standbys {
  private Standbys() {}

  /**
   * Replicas and hosts need the replicas of their groups. An edge needs the hosts and replicas of
   * the shards that it is using, so an idle one needs none.
   */
  public static Set<String> of(NodeInfo self, Layout layout, Predicate<String> isInUse) {
    String id = self.getId();
    boolean isEdge = self.getRolesList().contains(Role.EDGE);
    Set<String> peers = new HashSet<>();
    for (Group group : layout.map().getGroupsList()) {
      if (isEdge && isUsed(group, layout, isInUse.or(id::equals))) {
        peers.addAll(group.getHostsList());
        peers.addAll(group.getMembersList());
      } else if (group.getMembersList().contains(id) || group.getHostsList().contains(id)) {
        peers.addAll(group.getMembersList());
      }
    }
    peers.removeIf(peer -> peer.equals(id) || !layout.isServing(peer));
    return peers;
  }

  private static boolean isUsed(Group group, Layout layout, Predicate<String> isInUse) {
    return group.getHostsList().stream()
        .anyMatch(host -> isInUse.test(host) && layout.crew(group.getId()).isAtFront(host));
  }
}
