package io.tenure.coordinator.placement;

import static java.util.Comparator.comparingLong;

import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Moves replicas of sound groups to better places. A move brings a quorum nearer home, or else
 * levels the leaders, or else levels the replicas, or else their {@link HomeMix}, and never undoes
 * an earlier of those four. So it comes to an end.
 */
public final class Leveller {
  private final Workforce workforce;
  private final Moves moves;
  private final Set<Integer> sound;

  /** The shards that shares are moving between. A change of leader would abort that. */
  private final Set<Integer> transferring = new HashSet<>();

  public Leveller(Workforce workforce, Moves moves, Set<Integer> soundGroups) {
    this.workforce = workforce;
    this.moves = moves;
    this.sound = soundGroups;
  }

  public void level(ClusterMap.Builder map) {
    List<Group.Builder> groups = map.getGroupsBuilderList();
    for (Group.Builder group : groups) {
      if (group.hasTransfer()) {
        transferring.addAll(List.of(group.getId(), group.getTransfer().getToShard()));
      }
    }
    centreDirectory(groups.stream().filter(it -> it.getKind() == Group.Kind.PARTITION).toList());
    List<Consumer<Group.Builder>> steps =
        List.of(this::bringNearer, this::levelLeader, this::levelFollowers);
    for (Consumer<Group.Builder> step : steps) {
      groups.stream().filter(group -> moves.hasRoomToLevel() && isFree(group)).forEach(step);
      // Levelling what is about to change anyway would only waste moves.
      if (moves.hasStarted()) {
        return;
      }
    }
    List<Group.Builder> shards =
        groups.stream().filter(it -> it.getKind() == Group.Kind.SHARD && isFree(it)).toList();
    for (String jurisdiction : workforce.layout.jurisdictions().namesWithNone()) {
      List<Group.Builder> within =
          shards.stream().filter(it -> it.getJurisdiction().equals(jurisdiction)).toList();
      new HomeMix(workforce, moves, within).level();
    }
  }

  private boolean isFree(Group.Builder group) {
    return group.getKind() != Group.Kind.MAP
        && sound.contains(group.getId())
        && !transferring.contains(group.getId())
        && !Moves.isMoving(group)
        && group.getMembersList().stream().noneMatch(it -> workforce.mustGiveUp(Role.STORE, it));
  }

  /** Gives one partition a new home. Its leader and its replicas then follow. */
  private void centreDirectory(List<Group.Builder> partitions) {
    if (partitions.isEmpty()
        || !workforce.isEveryRegionHeardFrom()
        || !partitions.stream().allMatch(this::isAtRest)) {
      return;
    }
    List<String> regions = List.copyOf(workforce.fit(Role.STORE).keySet());
    List<String> centre = new Centre(workforce.layout, regions).regions();
    ToLongFunction<String> ledFrom =
        region -> partitions.stream().filter(it -> it.getHome().equals(region)).count();
    String emptiest = centre.stream().min(comparingLong(ledFrom)).orElseThrow();
    partitions.stream()
        .filter(
            it ->
                !centre.contains(it.getHome())
                    || ledFrom.applyAsLong(it.getHome()) > ledFrom.applyAsLong(emptiest) + 1)
        .findFirst()
        .ifPresent(partition -> partition.setHome(emptiest));
  }

  private boolean isAtRest(Group.Builder partition) {
    String home = partition.getHome();
    return isFree(partition)
        && (workforce.millisTo(home, partition.getMembers(0)) == 0
            || workforce.fit(Role.STORE, home).isEmpty());
  }

  private void bringNearer(Group.Builder group) {
    String home = group.getHome();
    List<String> members = workforce.layout.nearestFirst(home, group.getMembersList());
    int secondMillis = workforce.millisTo(home, members.get(1));
    moves
        .seatsOf(group)
        .next(home, members.subList(0, 2))
        .filter(
            node ->
                workforce.millisTo(home, node) == 0
                    || workforce.millisTo(home, node) < secondMillis - Seats.TOLERANCE_MILLIS)
        .ifPresent(node -> move(group, members.getLast(), node));
  }

  private void levelLeader(Group.Builder group) {
    Seats seats = moves.seatsOf(group);
    String leader = group.getMembers(0);
    if (workforce.millisTo(group.getHome(), leader) == 0) {
      String successor = seats.leaderIn(group.getHome());
      if (seats.wouldLevelLeaders(leader, successor)) {
        move(group, leader, successor);
      }
    }
  }

  private void levelFollowers(Group.Builder group) {
    Seats seats = moves.seatsOf(group);
    for (String member : List.copyOf(group.getMembersList()).reversed()) {
      if (!Moves.isMoving(group) && workforce.millisTo(group.getHome(), member) > 0) {
        seats
            .next(group.getHome(), Moves.without(group, member))
            .filter(node -> seats.wouldLevelReplicas(member, node))
            .ifPresent(node -> move(group, member, node));
      }
    }
  }

  private void move(Group.Builder group, String member, String successor) {
    if (!workforce.isShunned(successor) && !moves.involves(member) && !moves.involves(successor)) {
      moves.start(group, member, successor);
    }
  }
}
