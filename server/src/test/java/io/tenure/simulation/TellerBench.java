package io.tenure.simulation;

import io.tenure.edge.Result;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** A cluster in which the {@link Teller} "x" works. */
final class TellerBench {
  final Workbench bench = new Workbench(1, Duration.ofMinutes(10), Teller.class);

  TellerBench() {
    Teller.NAMES_ITS_CALLS.set(true);
    Teller.HAS_CHANGED.set(false);
  }

  static Predicate<Object> callsTo(String object) {
    return it -> it instanceof Call call && call.getObject().equals(object);
  }

  /** Leaves the work half done, since "gate" cannot be reached. */
  void beginAndStall(String turn, String way) {
    holdCallsTo("gate");
    bench.call("teller/x", "begin", Map.of("turn", turn, "way", way));
    runAgain(turn, way, 8000);
  }

  /** Lets so much time pass, in which a request is sent again and other work retries by itself. */
  void runAgain(String turn, String way, int millis) {
    if (turn.equals("request")) {
      var _ = request(way);
    }
    bench.world.runFor(millis);
  }

  Result request(String way) {
    return bench.await("teller/x", "work", Map.of("way", way), "key");
  }

  void changeStateAndFailOver() {
    bench.call("teller/x", "note", Map.of("text", "changed"));
    bench.restartHosts();
  }

  void holdCallsTo(String name) {
    bench.cluster.network.loses = callsTo("teller/" + name)::test;
  }

  List<String> notesOf(String name) {
    return bench
        .call("teller/" + name, "notes", Map.of())
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }
}
