package io.tenure.coordinator;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.JurisdictionRules;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A planner, and nodes that report to it each second and carry out its moves. A node's id begins
 * with its region and names its roles. Every new map is held to the {@link Invariants}.
 */
public final class Fleet {
  private static final Map<String, Integer> ROUND_TRIPS =
      Map.of(
          "ab", 30, "ac", 80, "ad", 100, "ae", 150, "bc", 110, "bd", 125, "be", 130, "cd", 40, "ce",
          140, "de", 120);

  public final Map<String, NodeInfo> running = new TreeMap<>();
  public final Map<String, Integer> roundTripsMillis = new TreeMap<>(ROUND_TRIPS);
  final Set<Integer> catchingUp = new HashSet<>();
  public final Set<String> fullDisks = new HashSet<>();

  /** What these nodes say of themselves instead of the truth, as one does that has just woken. */
  final Map<String, Report> staleReports = new HashMap<>();

  public ToIntFunction<Group> traffic = _ -> 0;
  public int cpuPercent = 60;

  /** As one of the nodes reports it. */
  int refusedPerSecond;

  boolean movesFinish = true;
  public boolean leadersLag;
  public int secondsPerMove = 3;
  int movesStarted;
  public int quietSeconds;

  /** If present, the shards report their shares and carry out transfers. */
  Optional<ModelShards> modelShards = Optional.empty();

  private final Policy policy;
  private final Map<Integer, List<String>> voters = new HashMap<>();
  private final Map<Integer, Integer> secondsMoving = new HashMap<>();
  private final Map<Integer, Long> arrivingSinceNanos = new HashMap<>();
  private Planner planner;
  private final Map<String, Long> lastReportNanos = new HashMap<>();
  private Census census = new Census(0);
  private Layout layout;

  public Fleet(Policy policy) {
    this.policy = policy;
    this.planner = new Planner(policy);
    join("a-map", "b-map", "c-map");
    layout = new Layout(Planner.firstMap("test", List.copyOf(running.values())));
  }

  public Layout layout() {
    return layout;
  }

  public List<Group> groups() {
    return layout.map().getGroupsList();
  }

  public List<Group> shards() {
    return layout.groups(Group.Kind.SHARD);
  }

  public void join(String... ids) {
    Stream.of(ids).forEach(id -> joinWithCores(id, 1));
  }

  public void joinWithCores(String id, int cores) {
    var node = NodeInfo.newBuilder().setId(id).setRegion(id.substring(0, 1)).setCores(cores);
    new TreeMap<>(Map.of("host", Role.HOST, "store", Role.STORE, "map", Role.COORDINATOR))
        .forEach((word, role) -> node.addAllRoles(id.contains(word) ? List.of(role) : List.of()));
    running.put(id, node.build());
  }

  public void mark(String id, NodeInfo.State state) {
    ClusterMap.Builder map = layout.map().toBuilder();
    map.getNodesBuilderList().stream()
        .filter(node -> node.getId().equals(id))
        .forEach(node -> node.setState(state));
    layout = new Layout(map.build());
  }

  void declare(Jurisdiction jurisdiction) {
    layout = new Layout(new JurisdictionRules(layout).granting(jurisdiction));
  }

  private void note(Report report) {
    census.note(report);
    lastReportNanos.put(report.getNode().getId(), census.nowNanos());
  }

  Report lastReportOf(String id) {
    return census.freshReportOf(id).orElseThrow();
  }

  /** The new one plans once before it has heard from more than some of the nodes. */
  public void changeCoordinator() {
    planner = new Planner(policy);
    census = new Census(census.nowNanos());
    List<Report> reports = reports();
    reports.subList(0, reports.size() / 2).forEach(this::note);
    plan();
  }

  public void run(int seconds) {
    for (int i = 0; i < seconds; i++) {
      census.advanceTo(census.nowNanos() + Duration.ofSeconds(1).toNanos());
      groups().forEach(this::carryOutMove);
      modelShards.ifPresent(shards -> shards.carryOutOrders(layout));
      reports().forEach(this::note);
      plan();
    }
  }

  Optional<WishAnswer> wish(Wish wish) {
    return planner.shares.wishes.consider(wish, layout, census.nowNanos());
  }

  /** Runs until the map has stood still for longer than any of the planner's waits. */
  public void settle() {
    quietSeconds = 0;
    for (int seconds = 0; quietSeconds < 100; seconds++) {
      if (seconds > 1000) {
        throw new AssertionError("the map never settles");
      }
      run(1);
    }
  }

  private void plan() {
    ClusterMap next = planner.plan(layout.map(), census);
    if (next.equals(layout.map())) {
      quietSeconds++;
      return;
    }
    quietSeconds = 0;
    Layout before = layout;
    layout = new Layout(modelShards.isEmpty() ? next : ModelShards.numbered(next));
    movesStarted +=
        new Invariants(before, layout, census, policy, arrivingSinceNanos, lastReportNanos).check();
    groups().stream()
        .filter(group -> !group.getArriving().equals(before.group(group.getId()).getArriving()))
        .forEach(group -> arrivingSinceNanos.put(group.getId(), census.nowNanos()));
  }

  private void carryOutMove(Group group) {
    List<String> members = group.getMembersList();
    List<String> old = voters.computeIfAbsent(group.getId(), _ -> members);
    boolean canMove =
        movesFinish
            && hasQuorum(old)
            && members.stream().allMatch(it -> old.contains(it) || canTakeReplica(it));
    if (old.equals(members)) {
      secondsMoving.remove(group.getId());
    } else if (canMove && secondsMoving.merge(group.getId(), 1, Integer::sum) >= secondsPerMove) {
      secondsMoving.remove(group.getId());
      voters.put(group.getId(), members);
    }
  }

  private boolean canTakeReplica(String node) {
    return running.containsKey(node) && !fullDisks.contains(node);
  }

  private boolean hasQuorum(List<String> nodes) {
    return nodes.stream().filter(running::containsKey).count() >= 2;
  }

  private List<Report> reports() {
    Map<String, Report.Builder> reports = new TreeMap<>();
    running.forEach((id, node) -> reports.put(id, Report.newBuilder().setNode(node)));
    reports.values().forEach(report -> report.getVitalsBuilder().setCpuPercent(cpuPercent));
    reports.values().stream()
        .limit(refusedPerSecond > 0 ? 1 : 0)
        .forEach(
            it -> it.getVitalsBuilder().getTrafficBuilder().setRefusedPerSecond(refusedPerSecond));
    if (layout.map().getDistancesCount() == 0) {
      reports.values().forEach(report -> report.addAllDistances(distances()));
    }
    for (Group group : groups()) {
      List<String> own = voters.getOrDefault(group.getId(), List.of());
      if (hasQuorum(own)) {
        Report.Builder leader = firstOf(own, reports);
        leader.addLed(
            Report.Led.newBuilder()
                .setGroup(group.getId())
                .addAllVoters(own)
                .setRevision(leadersLag ? 0 : group.getRevision()));
        if (catchingUp.contains(group.getId())) {
          firstOf(own.reversed(), reports).addCatchingUp(group.getId());
        }
      }
      // Learners never catch up here, and nothing may wait for them to.
      group.getLearnersList().stream()
          .filter(reports::containsKey)
          .forEach(learner -> reports.get(learner).addCatchingUp(group.getId()));
      if (group.getHostsList().stream().anyMatch(reports::containsKey)) {
        firstOf(group.getHostsList(), reports).putTraffic(group.getId(), traffic.applyAsInt(group));
      }
    }
    modelShards.ifPresent(
        shards -> reports.values().forEach(it -> shards.addTo(it, layout, planner.shares)));
    return reports.values().stream()
        .map(report -> staleReports.getOrDefault(report.getNode().getId(), report.build()))
        .toList();
  }

  private static Report.Builder firstOf(List<String> nodes, Map<String, Report.Builder> reports) {
    return reports.get(nodes.stream().filter(reports::containsKey).findFirst().orElseThrow());
  }

  private List<Distance> distances() {
    List<Distance> distances = new ArrayList<>();
    roundTripsMillis.forEach(
        (pair, millis) ->
            distances.add(
                Distance.newBuilder()
                    .setFromRegion(pair.substring(0, 1))
                    .setToRegion(pair.substring(1))
                    .setRoundTripMillis(millis)
                    .build()));
    return distances;
  }
}
