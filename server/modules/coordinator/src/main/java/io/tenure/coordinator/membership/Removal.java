package io.tenure.coordinator.membership;

import io.tenure.cluster.Duties;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Member;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Whether a node may be removed. It can never come back, so no group may still need its disk, or be
 * left with two replicas for good.
 */
record Removal(Layout layout, Census census, NodeInfo node) {
  private static final int COPIES_NEEDED = 2;

  /** For the ticks of timers, and a report's way through the relays. */
  private static final Duration MARGIN = Duration.ofMillis(500);

  /**
   * After so much silence, a report that a group is led proves that the leader has a quorum without
   * the silent node. That node may have lived until its next report was due, a leader that needed
   * it takes a while to step down, and the last report that it leads is believed for a while more.
   */
  private Duration deadAfter() {
    return Member.REPORT_INTERVAL
        .plusNanos(layout.timeouts().leaderWithoutQuorumNanos())
        .plus(Census.REPORT_LIFETIME)
        .plus(MARGIN);
  }

  Optional<String> objection() {
    var duties = new Duties(layout.map());
    String id = node.getId();
    if (census.isSilentFor(id, deadAfter())) {
      return duties.votesIn(id).stream().flatMap(group -> objectionOf(group).stream()).findFirst();
    }
    Optional<Report> report = census.freshReportOf(id);
    if (report.isEmpty()) {
      return Optional.of(id + " has been silent for only a moment; try again in a few seconds");
    } else if (node.getState() != NodeInfo.State.DRAINING) {
      return Optional.of(id + " is running; drain it first");
    } else if (!duties.hasNone(id) || report.get().getVitals().getObjects() > 0) {
      return Optional.of(id + " has not finished draining");
    }
    return Optional.empty();
  }

  private Optional<String> objectionOf(Group group) {
    List<String> others =
        Duties.votersOf(group).stream().filter(voter -> !voter.equals(node.getId())).toList();
    Optional<String> silent = others.stream().filter(other -> !census.isAlive(other)).findFirst();
    List<String> behind = others.stream().filter(other -> isCatchingUp(other, group)).toList();
    Role role = group.getKind() == Group.Kind.MAP ? Role.COORDINATOR : Role.STORE;
    boolean areWaiting = others.stream().allMatch(other -> isStuck(other, group));
    if (layout.isUnused(group) && areWaiting && hasSuccessor(group, role)) {
      // It holds nothing, and will begin again without this node.
      return Optional.empty();
    } else if (silent.isPresent()) {
      return needed(group, "its replica on %s is silent too".formatted(silent.get()));
    } else if (others.stream().noneMatch(other -> leads(other, group))) {
      return needed(group, "it has no leader");
    } else if (new ShrunkGroups(census).votersOf(group.getId()).contains(node.getId())) {
      return needed(group, "it is one of only two voters");
    } else if (others.size() - behind.size() < COPIES_NEEDED) {
      return needed(group, "its replica on %s is still catching up".formatted(behind.getFirst()));
    } else if (group.getMembersList().contains(node.getId()) && !hasSuccessor(group, role)) {
      return needed(
          group,
          "nothing can take its place. Start a %s in region %s, or in a fourth%s"
              .formatted(
                  role.name().toLowerCase(Locale.ROOT),
                  node.getRegion(),
                  group.getJurisdiction().isEmpty()
                      ? ""
                      : " of jurisdiction " + group.getJurisdiction()));
    }
    return Optional.empty();
  }

  private Optional<String> needed(Group group, String why) {
    return Optional.of(
        "group %d may still need %s: %s".formatted(group.getId(), node.getId(), why));
  }

  private boolean leads(String voter, Group group) {
    return census.freshReportOf(voter).stream()
        .flatMap(report -> report.getLedList().stream())
        .anyMatch(led -> led.getGroup() == group.getId());
  }

  private boolean isCatchingUp(String voter, Group group) {
    return census.freshReportOf(voter).stream()
        .anyMatch(report -> report.getCatchingUpList().contains(group.getId()));
  }

  private boolean isStuck(String voter, Group group) {
    return census.freshReportOf(voter).stream()
        .flatMap(report -> report.getVitals().getTroubledReplicasList().stream())
        .anyMatch(trouble -> trouble.getGroup() == group.getId() && trouble.getStuck());
  }

  private boolean hasSuccessor(Group group, Role role) {
    List<String> taken =
        group.getMembersList().stream()
            .filter(member -> !member.equals(node.getId()))
            .map(layout::regionOf)
            .toList();
    return layout.map().getNodesList().stream()
        .filter(it -> it.getRolesList().contains(role) && !taken.contains(it.getRegion()))
        .filter(it -> layout.mayHold(it.getId(), group))
        .anyMatch(it -> layout.isServing(it.getId()) && census.isAlive(it.getId()));
  }
}
