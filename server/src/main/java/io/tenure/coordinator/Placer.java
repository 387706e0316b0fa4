package io.tenure.coordinator;

import static java.util.Comparator.comparingInt;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides where replicas live. A group's three members are always in three regions, so that every
 * quorum spans two. A group's id is its place in the map's list.
 */
final class Placer {
  private static final int MEMBERS = 3;

  /** Each move copies a whole replica across regions, so only a few run at once. */
  private static final int MAX_MOVES = 2;

  private final ClusterMap.Builder map;
  private final Census census;
  private final Policy policy;
  private final Layout layout;
  private final Map<String, Integer> replicaCounts = new HashMap<>();

  Placer(ClusterMap.Builder map, Census census, Policy policy) {
    this.map = map;
    this.census = census;
    this.policy = policy;
    this.layout = new Layout(map.build());
    map.getGroupsList().forEach(group -> group.getMembersList().forEach(this::count));
  }

  /** Lays out the directory once, and gives every store its own shards as it arrives. */
  void addGroups() {
    List<NodeInfo> stores = alive(Role.STORE);
    List<String> regions = stores.stream().map(NodeInfo::getRegion).distinct().sorted().toList();
    boolean isFirst = layout.groups(Group.Kind.PARTITION).isEmpty();
    if (regions.size() < MEMBERS
        || !areSurveyed(regions)
        || (isFirst && stores.size() < policy.initialStores())) {
      return;
    }
    if (isFirst) {
      addPartitions(stores, new Centre(layout, regions).regions());
    }
    List<Group> shards = layout.groups(Group.Kind.SHARD);
    for (NodeInfo store : stores) {
      long led = shards.stream().filter(s -> s.getMembers(0).equals(store.getId())).count();
      for (long i = led; i < policy.shardsPerStore(); i++) {
        add(Group.Kind.SHARD, store);
      }
    }
  }

  private void addPartitions(List<NodeInfo> stores, List<String> regions) {
    for (int i = 0; i < policy.partitions(); i++) {
      String region = regions.get(i % regions.size());
      List<NodeInfo> there = stores.stream().filter(s -> s.getRegion().equals(region)).toList();
      add(Group.Kind.PARTITION, there.get(i / regions.size() % there.size()));
    }
  }

  private boolean areSurveyed(List<String> regions) {
    return regions.stream()
        .allMatch(
            from ->
                regions.stream()
                    .allMatch(to -> layout.roundTripMillis(from, to) != Layout.UNKNOWN_DISTANCE));
  }

  private void add(Group.Kind kind, NodeInfo leader) {
    List<String> members = new ArrayList<>(List.of(leader.getId()));
    while (members.size() < MEMBERS) {
      members.add(choose(Role.STORE, leader.getRegion(), members).orElseThrow());
    }
    members.forEach(this::count);
    map.addGroups(
        Group.newBuilder()
            .setId(map.getGroupsCount())
            .setKind(kind)
            .setHome(leader.getRegion())
            .addAllMembers(members));
  }

  /** Replaces members that are gone for good, one to a group, while the other two are alive. */
  void repair() {
    long moves = map.getGroupsList().stream().filter(g -> !g.getLeaving().isEmpty()).count();
    for (Group.Builder group : map.getGroupsBuilderList()) {
      List<String> staying = group.getMembersList().stream().filter(census::isAlive).toList();
      if (!group.getFounded() || staying.size() != MEMBERS - 1) {
        continue;
      }
      String gone =
          group.getMembersList().stream().filter(m -> !staying.contains(m)).findAny().get();
      boolean isMoving = !group.getLeaving().isEmpty();
      if (!census.isSilentFor(gone, policy.repairAfter()) || (!isMoving && moves >= MAX_MOVES)) {
        continue;
      }
      Role role = group.getKind() == Group.Kind.MAP ? Role.COORDINATOR : Role.STORE;
      Optional<String> successor = choose(role, group.getHome(), staying);
      if (successor.isPresent()) {
        List<String> members = new ArrayList<>(staying);
        members.add(successor.get());
        count(successor.get());
        // If a successor has died in its turn, the member that it was to replace may still vote.
        if (!isMoving || group.getLeaving().equals(successor.get())) {
          group.setLeaving(gone);
        }
        group
            .clearMembers()
            .addAllMembers(layout.nearestFirst(group.getHome(), members))
            .setRevision(group.getRevision() + 1);
        moves++;
      }
    }
  }

  /** The least loaded node of the nearest region in which the group has no member yet. */
  private Optional<String> choose(Role role, String home, List<String> members) {
    List<String> taken = members.stream().map(layout::regionOf).toList();
    return alive(role).stream()
        .filter(node -> !taken.contains(node.getRegion()))
        .min(
            comparingInt((NodeInfo node) -> layout.roundTripMillis(home, node.getRegion()))
                .thenComparingInt(node -> replicaCounts.getOrDefault(node.getId(), 0)))
        .map(NodeInfo::getId);
  }

  private List<NodeInfo> alive(Role role) {
    return map.getNodesList().stream()
        .filter(node -> node.getRolesList().contains(role) && census.isAlive(node.getId()))
        .toList();
  }

  private void count(String member) {
    replicaCounts.merge(member, 1, Integer::sum);
  }
}
