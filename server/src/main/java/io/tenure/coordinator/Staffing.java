package io.tenure.coordinator;

import static java.util.Comparator.comparingInt;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which hosts serve each shard: a few at home, and standbys beside the other replicas, so
 * that losing a region needs no coordinator. Keeping them few keeps every node's peers few.
 */
final class Staffing {
  private static final int HOSTS_AT_HOME = 3;
  private static final int STANDBYS_PER_REGION = 2;

  private final ClusterMap.Builder map;
  private final Layout layout;
  private final List<NodeInfo> hosts;
  private final Map<List<Object>, Integer> shardCounts = new HashMap<>();

  Staffing(ClusterMap.Builder map, Census census, Policy policy) {
    this.map = map;
    this.layout = new Layout(map.build());
    this.hosts =
        map.getNodesList().stream()
            .filter(node -> node.getRolesList().contains(Role.HOST))
            .filter(node -> !census.isSilentFor(node.getId(), policy.repairAfter()))
            .toList();
    for (Group shard : layout.groups(Group.Kind.SHARD)) {
      shard.getHostsList().forEach(host -> shardCounts.merge(duty(shard, host), 1, Integer::sum));
    }
  }

  void assignHosts() {
    List<Group> shards = layout.groups(Group.Kind.SHARD);
    for (Group shard : shards) {
      Group.Builder staffed = map.getGroupsBuilder(shard.getId());
      fill(staffed, hostsIn(shard.getHome()), HOSTS_AT_HOME);
      for (String member : shard.getMembersList()) {
        fill(staffed, hostsIn(layout.regionOf(member)), STANDBYS_PER_REGION);
      }
      List<String> anywhere = hosts.stream().map(NodeInfo::getId).toList();
      fill(staffed, anywhere, 1);
    }
    hosts.forEach(this::employ);
  }

  /** A host that was not needed to fill any shard at home joins the one with the fewest. */
  private void employ(NodeInfo host) {
    List<Group.Builder> atHome =
        map.getGroupsBuilderList().stream()
            .filter(g -> g.getKind() == Group.Kind.SHARD && g.getHome().equals(host.getRegion()))
            .toList();
    if (atHome.stream().noneMatch(shard -> shard.getHostsList().contains(host.getId()))) {
      atHome.stream()
          .min(comparingInt(Group.Builder::getHostsCount))
          .ifPresent(shard -> shard.addHosts(host.getId()));
    }
  }

  /**
   * Hosts that are gone stay listed, but no longer count: edges pass over them, and they may
   * return.
   */
  private void fill(Group.Builder shard, List<String> candidates, int wanted) {
    Group before = shard.build();
    long serving = candidates.stream().filter(before.getHostsList()::contains).count();
    candidates.stream()
        .filter(host -> !before.getHostsList().contains(host))
        .sorted(comparingInt(host -> shardCounts.getOrDefault(duty(before, host), 0)))
        .limit(Math.max(0, wanted - serving))
        .forEachOrdered(
            host -> {
              shard.addHosts(host);
              shardCounts.merge(duty(before, host), 1, Integer::sum);
            });
  }

  /** Duty at home and duty as a standby are counted apart, since only the first is work. */
  private List<Object> duty(Group shard, String host) {
    return List.of(host, layout.regionOf(host).equals(shard.getHome()));
  }

  private List<String> hostsIn(String region) {
    return hosts.stream().filter(h -> h.getRegion().equals(region)).map(NodeInfo::getId).toList();
  }
}
