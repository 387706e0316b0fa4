package io.tenure.cluster;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The map turned round: for each node, the groups that name it. */
public final class Duties {
  private final Map<String, List<Group>> voting = new HashMap<>();
  private final Map<String, List<Group>> learning = new HashMap<>();
  private final Map<String, List<Group>> hosting = new HashMap<>();

  public Duties(ClusterMap map) {
    for (Group group : map.getGroupsList()) {
      note(voting, votersOf(group), group);
      note(learning, group.getLearnersList(), group);
      note(hosting, group.getHostsList(), group);
    }
  }

  /** All that may vote: during a move, any that has been a member since it began. */
  public static List<String> votersOf(Group group) {
    List<String> voters = new ArrayList<>(group.getMembersList());
    if (!group.getLeaving().isEmpty()) {
      ReplicaNumbers.of(group).keySet().stream()
          .filter(
              node -> node.equals(group.getLeaving()) || !group.getLearnersList().contains(node))
          .filter(node -> !group.getMembersList().contains(node))
          .forEach(voters::add);
    }
    return voters;
  }

  private static void note(Map<String, List<Group>> duty, List<String> nodes, Group group) {
    nodes.forEach(node -> duty.computeIfAbsent(node, _ -> new ArrayList<>()).add(group));
  }

  public List<Group> votesIn(String node) {
    return voting.getOrDefault(node, List.of());
  }

  public int replicaCount(String node) {
    return votesIn(node).size() + learning.getOrDefault(node, List.of()).size();
  }

  public List<Group> hosts(String node) {
    return hosting.getOrDefault(node, List.of());
  }

  public boolean hasNone(String node) {
    return replicaCount(node) == 0 && hosts(node).isEmpty();
  }
}
