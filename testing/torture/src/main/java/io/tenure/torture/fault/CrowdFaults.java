package io.tenure.torture.fault;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.tenure.testkit.Patience;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.load.Crew;
import io.tenure.torture.load.Edge;
import io.tenure.torture.load.Hogs;
import io.tenure.torture.load.Members;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Trouble that clients make: more calls than can be served, and a room full of sockets. */
record CrowdFaults(Stage stage, Cluster cluster, Recorder recorder) {
  /** Several times a tenancy, and longer than an edge lets a call wait. */
  private static final Duration FLOOD = Duration.ofSeconds(12);

  private static final String REFUSED = "overloaded (not applied)";
  private static final String ACKNOWLEDGED = "acknowledged";
  private static final int MEMBERS = 300;

  void flood(Fault fault, int objects, int clientsPerObject) {
    String prefix = fault + "-" + recorder.nowMicros() + "-";
    List<Name> mills =
        IntStream.range(0, objects).mapToObj(i -> new Name(Name.MILL, prefix + i)).toList();
    var hogs = new Hogs(recorder, edges(), mills);
    try (var watch = stage.watch(fault.toString(), true, List.of());
        var crew = new Crew()) {
      hogs.start(crew, clientsPerObject);
      Patience.letPass(FLOOD);
      watch.awaitService();
    }
    judgeAnswers(hogs.calls());
    mills.forEach(mill -> judgeEpochs(mill, hogs.calls()));
    hogs.audit();
  }

  private void judgeAnswers(List<Call> calls) {
    Map<String, Long> counts =
        calls.stream().collect(groupingBy(CrowdFaults::outcomeOf, TreeMap::new, counting()));
    recorder.note("  " + counts);
    recorder.observe(
        Promise.OVERLOAD,
        counts.keySet().equals(Set.of(ACKNOWLEDGED, REFUSED)),
        "some calls are served, and all the others refused: " + counts);
  }

  private static String outcomeOf(Call call) {
    return call.answer().succeeded() ? ACKNOWLEDGED : call.answer().from(null, 0).toString();
  }

  /** Only answers over HTTP name their epoch. */
  private void judgeEpochs(Name mill, List<Call> calls) {
    Set<Long> epochs =
        calls.stream()
            .filter(call -> call.request().object().equals(mill))
            .filter(call -> call.socket() == 0 && call.answer().succeeded())
            .collect(mapping(call -> call.answer().epoch(), toSet()));
    recorder.observe(Promise.OVERLOAD, epochs.size() == 1, mill + " keeps one epoch: " + epochs);
  }

  /** Where one process has every role, the owner's death is that of an edge as well. */
  void bigRoom() {
    var room = new Name(Name.CHAT, "big-room-" + recorder.nowMicros());
    var members = new Members(recorder, edges(), room, MEMBERS);
    try (var crew = new Crew()) {
      members.start(crew, stage.random());
      awaitEvents(members, Promise.EVENTS, Patience.LIMIT, "all join");
      Node owner = ownerOf(room);
      survive(owner, members);
      if (!owner.is(Role.EDGE)) {
        survive(stage.any(Role.EDGE), members);
      }
    }
    stage.await(Patience.LIMIT, () -> members.haveAllHeard(members.lastSeq()));
    members.leave();
  }

  private void survive(Node victim, Members members) {
    Trouble death = new ProcessFaults(stage, cluster).kill(List.of(victim));
    try (var watch = stage.watch(Fault.BIG_ROOM.toString(), true, death.victims())) {
      awaitEvents(members, Promise.BACK_IN_TIME, Duration.ofSeconds(10), victim + " is killed");
      watch.awaitService();
    }
    death.undo().run();
    stage.awaitReady();
  }

  /** A few posts may have been on their way, so the event must come well after the last known. */
  private void awaitEvents(Members members, Promise promise, Duration limit, String occasion) {
    long laterSeq = members.lastSeq() + 5;
    recorder.observe(
        promise,
        stage.await(limit, () -> members.haveAllHeard(laterSeq)),
        "%s, and every member hears new posts within %d s".formatted(occasion, limit.toSeconds()));
  }

  private Node ownerOf(Name room) {
    return cluster
        .admin("objects/" + room)
        .flatMap(placement -> placement.path("owner").stringValueOpt())
        .flatMap(cluster::named)
        .orElseThrow(() -> new IllegalStateException(room + " has no owner"));
  }

  private List<Edge> edges() {
    return Cluster.edgesAmong(cluster.nodes());
  }
}
