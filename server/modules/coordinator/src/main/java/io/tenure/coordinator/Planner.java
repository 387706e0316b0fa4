package io.tenure.coordinator;

import io.tenure.cluster.Layout;
import io.tenure.cluster.ReplicaNumbers;
import io.tenure.coordinator.membership.Ancestry;
import io.tenure.coordinator.membership.Arrivals;
import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.DisplacedCallers;
import io.tenure.coordinator.membership.Distances;
import io.tenure.coordinator.membership.FormatUpgrade;
import io.tenure.coordinator.membership.OperatorKeys;
import io.tenure.coordinator.membership.ShrunkGroups;
import io.tenure.coordinator.membership.Silences;
import io.tenure.coordinator.membership.Sites;
import io.tenure.coordinator.membership.StuckReplicas;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.coordinator.placement.Evacuation;
import io.tenure.coordinator.placement.HeirWeights;
import io.tenure.coordinator.placement.Learners;
import io.tenure.coordinator.placement.Leveller;
import io.tenure.coordinator.placement.Moves;
import io.tenure.coordinator.placement.Placer;
import io.tenure.coordinator.placement.Refuges;
import io.tenure.coordinator.placement.Relief;
import io.tenure.coordinator.placement.ShardTraffic;
import io.tenure.coordinator.placement.Staffing;
import io.tenure.coordinator.placement.StalledMoves;
import io.tenure.coordinator.purges.ArchivePlanner;
import io.tenure.coordinator.purges.Purges;
import io.tenure.coordinator.shares.SharePlanner;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Works out the next map from the present one and from what the nodes have reported. */
public final class Planner {
  final SharePlanner shares;
  private final Policy policy;
  private final Distances distances;
  private final StuckReplicas stuck;
  private final HeirWeights heirWeights = new HeirWeights();
  private final Relief relief = new Relief();
  private final Learners learners = new Learners();
  private final Arrivals arrivals = new Arrivals();
  private final ShardTraffic traffic = new ShardTraffic();
  private final DisplacedCallers displacedCallers = new DisplacedCallers();
  private final StalledMoves stalls = new StalledMoves();
  private final FormatUpgrade formatUpgrade = new FormatUpgrade(Formats.NEWEST);

  Planner(Policy policy) {
    this.policy = policy;
    this.shares = new SharePlanner(policy.shardsPerStore());
    this.distances = new Distances(policy);
    this.stuck = new StuckReplicas(policy.repairAfter());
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
        .setFormat(Formats.NEWEST)
        .setRequiredFormat(Formats.NEWEST)
        .addAllNodes(founders)
        .addGroups(group)
        .build();
  }

  /** Returns the present map itself if it is still right. */
  ClusterMap plan(ClusterMap present, Census census) {
    ClusterMap.Builder map = present.toBuilder();
    noteNodes(map, census);
    formatUpgrade.advance(map, census);
    if (!Formats.isServed(present)) {
      // No other group runs yet, and the earlier release may still have to go on from this map.
      return map.build();
    }
    OperatorKeys.note(map, census);
    Ancestry.note(map, census);
    new ArchivePlanner(map, census).advance();
    map.setFailureTimeoutMillis((int) policy.failureTimeout().toMillis());
    map.getGroupsBuilderList().forEach(ReplicaNumbers::update);
    distances.note(map, census);
    Silences.note(map, census, policy.repairAfter());
    stuck.note(map, census);
    stuck
        .nodesWithFailed(present.getGroupsList())
        .forEach(it -> stalls.shun(it, census.nowNanos()));
    var workforce =
        new Workforce(new Layout(map.build()), census, policy, stalls.shunned(census.nowNanos()));
    Set<Integer> sound = noteLeaders(map, census, workforce);
    arrivals.observe(workforce.fit(Role.STORE).values(), census.nowNanos());
    traffic.note(map, census, workforce);
    Sites.note(map, workforce.layout, census);
    displacedCallers.note(map, workforce.layout, census);

    if (distances.areSettled(workforce.layout, census.nowNanos())) {
      new Placer(map, workforce, policy).addGroups(arrivals.areOver());
    }
    var moves = new Moves(map, workforce);
    new Evacuation(workforce, moves, sound, new ShrunkGroups(census), stuck).relieve(map);
    stalls.callOff(map, workforce, moves, census.nowNanos());
    if (arrivals.areLongOver(census.nowNanos()) && workforce.isSurveyed()) {
      new Leveller(workforce, moves, sound).level(map);
    }
    learners.place(map, census);
    map.getGroupsBuilderList().forEach(ReplicaNumbers::update);
    new Refuges(workforce).name(map);
    // A shard without hosts runs no object, so nothing sees a restore that is half done.
    if (!Generations.awaitsRestore(map) && !Layout.awaitsDirectory(map)) {
      relief.note(census, workforce);
      new Staffing(workforce, relief).assignHosts(map);
      heirWeights.note(map, census, workforce.layout);
    }

    new Purges(map, workforce.layout, census).advance();
    shares.plan(map, workforce.layout, census, sound, arrivals.areLongOver(census.nowNanos()));
    ClusterMap next = map.build();
    return next.equals(present) ? present : next;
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

  /**
   * A group whose leader has the voters that the map wants is founded, and its move is over.
   * Returns those that are sound: besides that, all their members vote, are alive and have caught
   * up.
   */
  private static Set<Integer> noteLeaders(
      ClusterMap.Builder map, Census census, Workforce workforce) {
    Map<Integer, Boolean> isAsMapped = new HashMap<>();
    Set<Integer> catchingUp = new HashSet<>();
    Set<Integer> shrunk = new HashSet<>();
    Map<Integer, Long> vouchedTerms = new HashMap<>();
    for (Report report : census.reports()) {
      // The last word of a dead leader may be about voters that have since changed, and back again.
      if (!workforce.isAlive(report.getNode().getId())) {
        continue;
      }
      // No move waits for a learner.
      report.getCatchingUpList().stream()
          .filter(
              id ->
                  !workforce.layout.group(id).getLearnersList().contains(report.getNode().getId()))
          .forEach(catchingUp::add);
      for (Report.Led led : report.getLedList()) {
        Group group = workforce.layout.group(led.getGroup());
        // A move that was called off ends only once the leader has stopped adding the newcomer.
        boolean agrees = led.getRevision() >= group.getRevision() && hasWantedVoters(group, led);
        if (ShrunkGroups.isShrunk(led)) {
          shrunk.add(led.getGroup());
        }
        // A leader that wakes from a pause may be out of date, but its successor contradicts it.
        isAsMapped.merge(led.getGroup(), agrees, Boolean::logicalAnd);
        vouchedTerms.merge(led.getGroup(), led.getVouchedTerm(), Math::max);
      }
    }
    Set<Integer> sound = new HashSet<>();
    for (Group.Builder group : map.getGroupsBuilderList()) {
      MappedTerms.note(group, vouchedTerms.getOrDefault(group.getId(), 0L), map.getFormat());
      if (isAsMapped.getOrDefault(group.getId(), false)) {
        ReplicaNumbers.update(group.setFounded(true).clearLeaving().clearArriving());
        if (group.getMembersList().stream().allMatch(workforce::isAlive)) {
          sound.add(group.getId());
        }
      }
    }
    sound.removeAll(catchingUp);
    sound.removeAll(shrunk);
    return sound;
  }

  /** Two of the members will do, unless the one that is missing is what a move is waiting for. */
  private static boolean hasWantedVoters(Group group, Report.Led led) {
    List<String> voters = led.getVotersList();
    if (!ShrunkGroups.isShrunk(led)) {
      return Set.copyOf(voters).equals(Set.copyOf(group.getMembersList()));
    }
    return group.getMembersList().containsAll(voters)
        && (group.getLeaving().isEmpty() || voters.contains(group.getArriving()));
  }
}
