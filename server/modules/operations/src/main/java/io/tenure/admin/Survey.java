package io.tenure.admin;

import io.tenure.cluster.Duties;
import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Hold;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview;
import io.tenure.wire.Overview.Sighting;
import io.tenure.wire.ReplicaTrouble;
import io.tenure.wire.Role;
import io.tenure.wire.Suspects;
import io.tenure.wire.Vitals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Turns what the coordinator knows into a {@link Status}. */
final class Survey {
  private final ClusterMap map;
  private final Duties duties;
  private final Map<String, Sighting> sightings = new HashMap<>();
  private final Map<Integer, String> leaders = new HashMap<>();
  private final boolean hasServingHost;
  private final Map<Integer, List<String>> onlyVoters = new HashMap<>();
  private final boolean isLive;
  private final PurgeProgress purges;
  private final List<JurisdictionStatus> jurisdictions;
  private final Map<Integer, ShareStatus> shares;

  Survey(Overview overview) {
    map = overview.getMap();
    isLive = !overview.getIsPolled();
    duties = new Duties(map);
    purges = new PurgeProgress(overview);
    jurisdictions = JurisdictionStatus.allOf(overview);
    shares = ShareStatus.allOf(overview);
    for (Sighting sighting : overview.getSightingsList()) {
      sightings.put(sighting.getNode(), sighting);
      sighting.getLeadsList().forEach(group -> leaders.put(group, sighting.getNode()));
      sighting.getShrunkList().forEach(led -> onlyVoters.put(led.getGroup(), led.getVotersList()));
    }
    hasServingHost =
        map.getNodesList().stream()
            .filter(node -> node.getRolesList().contains(Role.HOST) && sightingOf(node).getAlive())
            .anyMatch(node -> node.getState() == NodeInfo.State.SERVING);
  }

  /** A node without a map knows nobody to ask, so it can only say what it waits for. */
  static Status withoutMap(String why) {
    return new Status(
        /* mapVersion= */ 0,
        /* live= */ false,
        /* ok= */ false,
        /* complete= */ true,
        List.of("This node is not ready: %s.".formatted(why)),
        List.of(),
        List.of(),
        Traffic.of(List.of()),
        DeadLetterTotals.of(List.of(), Map.of()),
        List.of());
  }

  Status status() {
    List<Status.Node> nodes = map.getNodesList().stream().map(this::describeNode).toList();
    List<Status.Group> groups = map.getGroupsList().stream().map(this::describeGroup).toList();
    var problems = new Problems(nodes, groups, isLive, Generations.awaitsRestore(map));
    if (map.getRestore().getHoldsWork()) {
      problems.addWarning(
          "%s and effects are held until ./tenure restore --release."
              .formatted(map.getRestore().getLetsMessagesPass() ? "Alarms" : "Alarms, messages"));
    }
    var deadLetters = DeadLetterTotals.of(sightings.values(), leaders);
    deadLetters.warning().ifPresent(problems::addWarning);
    new LackOfRoom(new Layout(map), this::vitalsOf).warnings().forEach(problems::addWarning);
    for (NodeInfo node : map.getNodesList()) {
      for (String trouble : vitalsOf(node.getId()).getUnusableFilesList()) {
        problems.addWarning("%s %s.".formatted(node.getId(), trouble));
      }
      vitalsOf(node.getId()).getSecondCopiesList().stream()
          .map(Survey::describeSecondCopy)
          .forEach(problems::addWarning);
    }
    ArchiveWarnings.addTo(problems, map, sightings.values());
    purges.warnings().forEach(problems::addWarning);
    jurisdictions.stream()
        .filter(it -> !it.holds())
        .forEach(it -> problems.addWarning(it.sentence()));
    holds().forEach(hold -> problems.addWarning("The %s.".formatted(Suspects.explain(hold))));
    return new Status(
        map.getVersion(),
        isLive,
        !problems.hasFailures(),
        problems.isComplete(),
        Stream.concat(problems.all().stream(), UnfinishedUpgrade.in(map).stream()).toList(),
        nodes,
        groups,
        Traffic.of(sightings.values().stream().map(it -> it.getVitals().getTraffic()).toList()),
        deadLetters,
        jurisdictions);
  }

  /** Each is named once, though every host reports it. */
  private Collection<Hold> holds() {
    Map<Long, Hold> holds = new LinkedHashMap<>();
    for (NodeInfo node : map.getNodesList()) {
      vitalsOf(node.getId()).getHoldsList().forEach(it -> holds.putIfAbsent(it.getSuspect(), it));
    }
    return holds.values();
  }

  /** A client chose the name, so it must not be able to start a line. */
  private static String describeSecondCopy(Vitals.SecondCopy copy) {
    return ("Shard %d keeps a second copy of %s, which takes no calls and may hold confirmed"
            + " writes. Read it and discard it: see \"Second copies\" in docs/moves.md.")
        .formatted(copy.getShard(), copy.getObject().replaceAll("\\p{Cntrl}", "?"));
  }

  private Status.Node describeNode(NodeInfo node) {
    String id = node.getId();
    Sighting sighting = sightingOf(node);
    Vitals vitals = sighting.getVitals();
    boolean isDrained =
        node.getState() == NodeInfo.State.DRAINING
            && isLive
            && duties.hasNone(id)
            && vitals.getObjects() == 0
            // A node that has only just missed a report may still hold objects.
            && (sighting.getAlive() || sighting.getSilentMillis() > Problems.SILENT_MILLIS);
    return new Status.Node(
        id,
        node.getRegion(),
        node.getRolesList().stream().map(Survey::word).toList(),
        node.getAddress(),
        isDrained ? "drained" : word(node.getState()),
        sighting.getAlive(),
        sighting.getAlive() ? 0 : sighting.getSilentMillis() / 1000,
        nullIfEmpty(vitals.getObstacle()),
        nullIfEmpty(vitals.getApplication()),
        vitals.getCpuPercent() / 100.0,
        vitals.getCallsPerSecond(),
        Traffic.waitsOf(List.of(vitals.getTraffic())),
        vitals.getObjects(),
        duties.hosts(id).size(),
        duties.replicaCount(id),
        sighting.getLeadsCount(),
        sighting.getAlive() ? vitals.getDetours() : 0,
        hindrancesOf(node),
        vitals.getTroubledReplicasList().stream().map(Survey::describe).toList());
  }

  private static Status.Replica describe(ReplicaTrouble trouble) {
    return new Status.Replica(
        trouble.getGroup(),
        trouble.getMillis() / 1000,
        trouble.getLeaderlessMillis() / 1000,
        trouble.getLacksOnlyLeader(),
        trouble.getStuck(),
        trouble.getDetail());
  }

  private List<String> hindrancesOf(NodeInfo node) {
    List<String> hindrances = new ArrayList<>();
    duties.votesIn(node.getId()).stream()
        .map(Group::getHindrance)
        .filter(why -> why.startsWith(node.getId() + " "))
        .distinct()
        .forEach(hindrances::add);
    boolean isAtWork =
        !duties.hosts(node.getId()).isEmpty() || sightingOf(node).getVitals().getObjects() > 0;
    if (node.getState() == NodeInfo.State.DRAINING && isAtWork && !hasServingHost) {
      hindrances.add(node.getId() + " cannot give up its objects: there is no other host");
    }
    return hindrances;
  }

  private Status.Group describeGroup(Group group) {
    return new Status.Group(
        group.getId(),
        word(group.getKind()),
        group.getHome(),
        group.getFounded(),
        leaders.get(group.getId()),
        group.getMembersList(),
        onlyVoters.get(group.getId()),
        nullIfEmpty(group.getLeaving()),
        group.getHostsList(),
        shares.get(group.getId()),
        nullIfEmpty(group.getJurisdiction()));
  }

  private Vitals vitalsOf(String node) {
    return sightings.getOrDefault(node, Sighting.getDefaultInstance()).getVitals();
  }

  private Sighting sightingOf(NodeInfo node) {
    return sightings.getOrDefault(node.getId(), Sighting.getDefaultInstance());
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static String nullIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }
}
