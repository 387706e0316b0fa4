package io.tenure.coordinator;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Works out the next map from the present one and from what the nodes have reported. */
public final class Planner {
  private final Policy policy;
  private final Learners learners = new Learners();

  Planner(Policy policy) {
    this.policy = policy;
  }

  /** The map of a new cluster: its three coordinators, and their own group. */
  public static ClusterMap firstMap(String cluster, List<NodeInfo> founders) {
    Group.Builder group =
        Group.newBuilder()
            .setId(Layout.MAP_GROUP)
            .setKind(Group.Kind.MAP)
            .setHome(founders.getFirst().getRegion())
            .addAllMembers(founders.stream().map(NodeInfo::getId).toList());
    return ClusterMap.newBuilder()
        .setCluster(cluster)
        .addAllNodes(founders)
        .addGroups(group)
        .build();
  }

  ClusterMap plan(ClusterMap present, Census census) {
    ClusterMap.Builder map = present.toBuilder();
    noteNodes(map, census);
    noteDistances(map, census);
    noteLeaders(map, census);
    var placer = new Placer(map, census, policy);
    placer.addGroups();
    placer.repair();
    learners.place(map, census);
    new Staffing(map, census, policy).assignHosts();
    return map.build();
  }

  private static void noteNodes(ClusterMap.Builder map, Census census) {
    Map<String, NodeInfo> nodes = new TreeMap<>();
    map.getNodesList().forEach(node -> nodes.put(node.getId(), node));
    for (Report report : census.reports()) {
      NodeInfo said = report.getNode();
      NodeInfo.State state =
          nodes.getOrDefault(said.getId(), NodeInfo.getDefaultInstance()).getState();
      nodes.put(said.getId(), said.toBuilder().setState(state).build());
    }
    map.clearNodes().addAllNodes(nodes.values());
  }

  private static void noteDistances(ClusterMap.Builder map, Census census) {
    for (Report report : census.reports()) {
      for (Distance found : report.getDistancesList()) {
        if (map.getDistancesList().stream().noneMatch(known -> ends(known).equals(ends(found)))) {
          map.addDistances(found);
        }
      }
    }
  }

  private static Set<String> ends(Distance distance) {
    return Set.copyOf(List.of(distance.getFromRegion(), distance.getToRegion()));
  }

  /** A group whose leader has the voters that the map wants is founded, and its move is over. */
  private static void noteLeaders(ClusterMap.Builder map, Census census) {
    for (Report report : census.reports()) {
      for (Report.Led led : report.getLedList()) {
        if (led.getGroup() >= 0 && led.getGroup() < map.getGroupsCount()) {
          Group.Builder group = map.getGroupsBuilder(led.getGroup());
          if (Set.copyOf(led.getVotersList()).equals(Set.copyOf(group.getMembersList()))) {
            group.setFounded(true).clearLeaving();
          }
        }
      }
    }
  }
}
