package io.tenure.cluster;

import io.tenure.wire.Group;
import io.tenure.wire.GroupOrBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which replicas of a group exist, and the number that is each one's identity.
 *
 * <p>A node runs a replica for exactly as long as the map lists it. A number is never listed again
 * once it has been dropped, so a node that is given the group a second time cannot pass for the
 * replica that it deleted.
 */
public final class ReplicaNumbers {
  private ReplicaNumbers() {}

  /** By node. A group that lists no replicas yet has its founders, whose number is 0. */
  public static Map<String, Integer> of(GroupOrBuilder group) {
    Map<String, Integer> numbers = new LinkedHashMap<>();
    if (group.getReplicasCount() == 0) {
      namedBy(group).forEach(node -> numbers.put(node, 0));
    }
    group.getReplicasList().forEach(replica -> numbers.put(replica.getNode(), replica.getNumber()));
    return numbers;
  }

  /** Whether the node may delete this replica. An old map knows nothing of later numbers. */
  public static boolean isRetired(Group group, String node, int number) {
    return number <= group.getLastReplicaNumber()
        && !Integer.valueOf(number).equals(of(group).get(node));
  }

  /**
   * Numbers the replicas that the group has gained, and retires those that it has lost. None is
   * retired during a move, since only the group's leader knows which of them vote.
   */
  public static void update(Group.Builder group) {
    Map<String, Integer> numbers = of(group);
    List<String> named = namedBy(group);
    if (group.getLeaving().isEmpty()) {
      numbers.keySet().retainAll(named);
    }
    for (String node : named) {
      if (!numbers.containsKey(node)) {
        group.setLastReplicaNumber(group.getLastReplicaNumber() + 1);
        numbers.put(node, group.getLastReplicaNumber());
      }
    }
    group.clearReplicas();
    numbers.forEach((node, number) -> group.addReplicasBuilder().setNode(node).setNumber(number));
  }

  /** Retires every replica, and gives each member a new one. */
  public static void renew(Group.Builder group) {
    group.clearReplicas();
    for (String member : List.copyOf(group.getMembersList())) {
      group.setLastReplicaNumber(group.getLastReplicaNumber() + 1);
      group.addReplicasBuilder().setNode(member).setNumber(group.getLastReplicaNumber());
    }
  }

  private static List<String> namedBy(GroupOrBuilder group) {
    List<String> named = new ArrayList<>(group.getMembersList());
    named.addAll(group.getLearnersList());
    if (!group.getLeaving().isEmpty()) {
      named.add(group.getLeaving());
    }
    return named;
  }
}
