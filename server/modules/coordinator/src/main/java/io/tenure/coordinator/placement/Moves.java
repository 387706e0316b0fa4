package io.tenure.coordinator.placement;

import io.tenure.cluster.ReplicaNumbers;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Starts the moves of replicas. Each copies a whole replica, so only a few may run at once. */
public final class Moves {
  private static final int IN_A_SMALL_CLUSTER = 2;
  private static final int STORES_PER_MOVE = 10;

  private record Sort(Group.Kind kind, String jurisdiction) {
    Sort(Group.Builder group) {
      this(group.getKind(), group.getJurisdiction());
    }
  }

  private final Workforce workforce;
  private final Map<Sort, Seats> seats = new HashMap<>();
  private final List<Group.Builder> underWay = new ArrayList<>();
  private final int limit;
  private final long relieving;
  private int started;

  public Moves(ClusterMap.Builder map, Workforce workforce) {
    this.workforce = workforce;
    this.limit = Math.max(IN_A_SMALL_CLUSTER, workforce.count(Role.STORE) / STORES_PER_MOVE);
    for (Group.Builder group : map.getGroupsBuilderList()) {
      seats.computeIfAbsent(
          new Sort(group),
          it -> new Seats(it.kind, it.jurisdiction, map.getGroupsOrBuilderList(), workforce));
      // One that waits for a silent member copies nothing, and must not hold up the others.
      if (isMoving(group) && group.getMembersList().stream().allMatch(workforce::isAlive)) {
        underWay.add(group);
      }
    }
    this.relieving = count(it -> workforce.mustGiveUp(seatsOf(it).role, it.getLeaving()));
  }

  static boolean isMoving(Group.Builder group) {
    return !group.getLeaving().isEmpty();
  }

  static List<String> without(Group.Builder group, String member) {
    return group.getMembersList().stream().filter(other -> !other.equals(member)).toList();
  }

  Seats seatsOf(Group.Builder group) {
    return seats.get(new Sort(group));
  }

  /** A repair or a drain does not queue behind moves that only level. */
  boolean hasRoomToRelieve(String successor) {
    return relieving + started < limit
        && count(it -> it.getArriving().equals(successor)) < IN_A_SMALL_CLUSTER;
  }

  boolean hasRoomToLevel() {
    return underWay.size() < limit;
  }

  boolean hasRoomToExchange() {
    return underWay.size() + 2 <= limit;
  }

  boolean involves(String node) {
    return count(it -> it.getArriving().equals(node) || it.getLeaving().equals(node)) > 0;
  }

  void start(Group.Builder group, String member, String successor) {
    // If a successor has died in its turn, the member that it was to replace may still vote.
    if (!isMoving(group) || group.getLeaving().equals(successor)) {
      group.setLeaving(member);
    }
    List<String> members = new ArrayList<>(without(group, member));
    members.add(successor);
    reseat(group.setArriving(successor), workforce.layout.nearestFirst(group.getHome(), members));
    underWay.add(group);
    started++;
  }

  /** For a shard that has never been founded. Nothing is copied, so this counts as no move. */
  void replaceFounder(Group.Builder group, String member, String successor) {
    List<String> members = new ArrayList<>(without(group, member));
    members.add(successor);
    reseat(group, workforce.layout.nearestFirst(group.getHome(), members));
    ReplicaNumbers.renew(group);
  }

  boolean hasStarted() {
    return started > 0;
  }

  void reseat(Group.Builder group, List<String> members) {
    seatsOf(group).seat(group, members);
    group.setRevision(group.getRevision() + 1);
  }

  private long count(Predicate<Group.Builder> which) {
    return underWay.stream().filter(which).count();
  }
}
