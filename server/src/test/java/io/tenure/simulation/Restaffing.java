package io.tenure.simulation;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import java.util.List;

/** Changes the shards' hosts and their weights at random. Each node hears of it in its own time. */
record Restaffing(World world, SimCluster cluster) {
  private static final int CHANGES = 3;
  private static final int LONGEST_LAG_MILLIS = 3000;

  void scatterOver(int millis) {
    for (int change = 0; change < CHANGES; change++) {
      Layout next = draw(2 + change);
      long startMillis = (long) change * millis / CHANGES;
      for (SimNode node : cluster.network.nodes.values()) {
        world.after(
            world.nanosBetween(startMillis, startMillis + LONGEST_LAG_MILLIS),
            () -> cluster.laterLayouts.put(node.id(), next));
      }
    }
  }

  private Layout draw(int version) {
    ClusterMap.Builder map = cluster.layout.map().toBuilder().setVersion(version);
    for (Group.Builder group : map.getGroupsBuilderList()) {
      if (group.getKind() == Group.Kind.SHARD) {
        SimNode dismissed = world.pick(cluster.hosts);
        group.clearHosts();
        for (SimNode host : cluster.hosts) {
          if (!host.equals(dismissed)) {
            group.addHosts(host.id()).addWeights(world.pick(List.of(0, 1, 4)));
          }
        }
      }
    }
    return new Layout(map.build());
  }
}
