package io.tenure.coordinator.placement;

import static java.util.Comparator.comparing;

import io.tenure.cluster.Duties;
import io.tenure.coordinator.membership.ShrunkGroups;
import io.tenure.coordinator.membership.StuckReplicas;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Takes replicas off the nodes that are gone, draining or unable to run them, or says in the map
 * why it cannot.
 */
public final class Evacuation {
  private final Workforce workforce;
  private final Moves moves;
  private final Set<Integer> sound;
  private final ShrunkGroups shrunk;
  private final StuckReplicas stuck;

  public Evacuation(
      Workforce workforce,
      Moves moves,
      Set<Integer> soundGroups,
      ShrunkGroups shrunk,
      StuckReplicas stuck) {
    this.workforce = workforce;
    this.moves = moves;
    this.sound = soundGroups;
    this.shrunk = shrunk;
    this.stuck = stuck;
  }

  /** Repairs come first, since a group with a member gone cannot lose another. */
  public void relieve(ClusterMap.Builder map) {
    List<Group.Builder> groups = map.getGroupsBuilderList();
    groups.forEach(Group.Builder::clearHindrance);
    groups.stream().filter(Moves::isMoving).forEach(this::keepBothVoters);
    groups.stream().filter(Group.Builder::getFounded).forEach(this::repair);
    groups.stream().filter(Group.Builder::getFounded).forEach(this::drain);
    groups.stream().filter(workforce.layout::isUnused).forEach(this::beginAgain);
  }

  /** Calls off a move that began just as the group shrank, if it would replace one of the two. */
  private void keepBothVoters(Group.Builder group) {
    shrunk.votersOf(group.getId()).stream()
        .filter(voter -> !group.getMembersList().contains(voter))
        .filter(voter -> Duties.votersOf(group.build()).contains(voter))
        .findFirst()
        .ifPresent(voter -> moves.start(group, group.getArriving(), voter));
  }

  private void repair(Group.Builder group) {
    group.getMembersList().stream()
        .filter(workforce::isGone)
        // A move can finish without one of those that stay, but not without the newcomer.
        .filter(member -> !Moves.isMoving(group) || member.equals(group.getArriving()))
        .findFirst()
        .ifPresent(member -> replace(group, member));
  }

  /**
   * A group that waits in vain for a founder has no leader who could change its voters. It has
   * taken no names, so it begins again with a successor. All its replicas get new numbers, in case
   * the old ones have elected a leader who has not been reported.
   */
  private void beginAgain(Group.Builder group) {
    for (String member : List.copyOf(group.getMembersList())) {
      List<String> staying = Moves.without(group, member);
      boolean areWaiting =
          staying.stream().allMatch(it -> stuck.isStuck(group, it) || workforce.isGone(it));
      if (areWaiting && workforce.mustGiveUp(Role.STORE, member)) {
        Optional<String> successor = moves.seatsOf(group).next(group.getHome(), staying);
        successor.ifPresentOrElse(
            it -> moves.replaceFounder(group, member, it),
            () -> group.setHindrance(noSuccessorFor(group, member, Role.STORE)));
        if (successor.isPresent()) {
          return;
        }
      }
    }
  }

  private void drain(Group.Builder group) {
    if (Moves.isMoving(group) || group.getMembersList().stream().anyMatch(workforce::isGone)) {
      return;
    }
    Role role = moves.seatsOf(group).role;
    group.getMembersList().stream()
        .filter(member -> workforce.mustGiveUp(role, member) || stuck.hasFailed(group, member))
        .toList()
        .forEach(member -> replace(group, member));
    if (!Moves.isMoving(group)) {
      chooseLeader(group, role);
    }
  }

  private void replace(Group.Builder group, String member) {
    if (Moves.isMoving(group) && !workforce.isGone(member)) {
      return;
    }
    Seats seats = moves.seatsOf(group);
    List<String> staying = Moves.without(group, member);
    Optional<String> silent = staying.stream().filter(it -> !workforce.isAlive(it)).findFirst();
    Optional<String> successor =
        seats.next(group.getHome(), staying).filter(it -> !it.equals(member));
    if (shrunk.votersOf(group.getId()).contains(member)) {
      group.setHindrance(
          "%s cannot be replaced while it is one of only two voters".formatted(member));
    } else if (silent.filter(workforce::isGone).isPresent()
        && workforce.isAlive(group.getLeaving())) {
      // The new voters have lost their quorum, and the old ones have not: call the move off.
      if (moves.hasRoomToRelieve(group.getLeaving())) {
        moves.start(group, member, group.getLeaving());
      }
    } else if (silent.isPresent()) {
      group.setHindrance(
          "%s cannot be replaced while %s is silent".formatted(member, silent.get()));
    } else if (successor.isEmpty() && mayVoteAgain(group, group.getLeaving())) {
      // Nobody else can be the third voter, so call the move off.
      if (moves.hasRoomToRelieve(group.getLeaving())) {
        moves.start(group, member, group.getLeaving());
      }
    } else if (successor.isEmpty()) {
      group.setHindrance(noSuccessorFor(group, member, seats.role));
    } else if (mayLose(group, member) && moves.hasRoomToRelieve(successor.get())) {
      moves.start(group, member, successor.get());
    }
  }

  /**
   * Whether the group has only two voters, and this member that was leaving could be the third. No
   * leader sends it anything, so being stuck is not held against it.
   */
  private boolean mayVoteAgain(Group.Builder group, String leaving) {
    Role role = moves.seatsOf(group).role;
    return goesOnWithout(group, leaving)
        && workforce.isAlive(leaving)
        && !stuck.wasFailing(group, leaving)
        && workforce.layout.node(leaving).orElseThrow().getRolesList().contains(role);
  }

  private static String noSuccessorFor(Group.Builder group, String member, Role role) {
    String within =
        group.getJurisdiction().isEmpty() ? "" : " of jurisdiction " + group.getJurisdiction();
    return "%s cannot be replaced: there is no other %s in its region, or in a fourth%s"
        .formatted(member, role.name().toLowerCase(Locale.ROOT), within);
  }

  private boolean mayLose(Group.Builder group, String member) {
    return sound.contains(group.getId())
        || goesOnWithout(group, member)
        || (!workforce.isAlive(member)
            && (Moves.isMoving(group) || shrunk.areVotersKnown(group.getId())))
        || stuck.isStuckAlone(group, member);
  }

  private boolean goesOnWithout(Group.Builder group, String member) {
    List<String> voters = shrunk.votersOf(group.getId());
    return !voters.isEmpty()
        && !voters.contains(member)
        && voters.stream().noneMatch(voter -> stuck.isStuck(group, voter));
  }

  /** A draining node that has to keep its replica can still give up the lead. */
  private void chooseLeader(Group.Builder group, Role role) {
    boolean isHindered = !group.getHindrance().isEmpty();
    List<String> order =
        Refuges.leadersInOrder(group, workforce).stream()
            .sorted(comparing(member -> isHindered && workforce.mustGiveUp(role, member)))
            .toList();
    if (!order.equals(group.getMembersList()) && !workforce.mustGiveUp(role, order.getFirst())) {
      moves.reseat(group, order);
    }
  }
}
