package io.tenure.simulation;

import io.tenure.edge.Result;
import io.tenure.legacy.ProtoOperation;
import io.tenure.simulation.Actor.Deed;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.Entry;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * {@link Actor}s on a simulated cluster. "a" lives in one shard, and "b", "c" and "d" in another.
 */
final class Stage {
  final Workbench bench = new Workbench(1, Duration.ofSeconds(90), Actor.class);
  final World world = bench.world;
  final SimNetwork network = bench.cluster.network;

  /** The latest call of each method that one object has sent to another. */
  final Map<String, Call> lastCalls = new HashMap<>();

  private final Map<String, SimNode> hosts = new HashMap<>();
  private final Set<List<Object>> transactionRows = new HashSet<>();

  Stage() {
    network.forger =
        (from, _, message) -> {
          if (message instanceof Call call && call.hasOrigin()) {
            lastCalls.put(call.getMethod(), call);
          } else if (message instanceof Batch batch) {
            Batches.operationsOf(batch).forEach(it -> note(network.nodes.get(from.node()), it));
          }
          return message;
        };
    for (String name : List.of("a", "b", "c", "d")) {
      play(name);
      bench.home = "c";
    }
  }

  private void note(SimNode host, ProtoOperation operation) {
    hosts.put(operation.getObject(), host);
    for (Entry row : operation.getCommit().getWritesList()) {
      List<Object> id = List.of(operation.getObject(), row.getKey());
      if (!row.hasValue()) {
        transactionRows.remove(id);
      } else if (Set.of(StateKeys.PREPARED, StateKeys.DECISION, StateKeys.KEPT_ANSWER)
          .contains(row.getKey().byteAt(0))) {
        transactionRows.add(id);
      }
    }
  }

  /** How many prepared pieces, decisions and kept answers have been written and not deleted. */
  int rowsLeft() {
    return transactionRows.size();
  }

  /** The host that has last claimed or written the object. */
  SimNode hostOf(String name) {
    return hosts.get("actor/" + name);
  }

  String play(String name, Deed... script) {
    return bench.call("actor/" + name, "play", Map.of("script", List.of(script))).asString();
  }

  Result await(String name, String key, Deed... script) {
    return bench.await("actor/" + name, "play", Map.of("script", List.of(script)), key);
  }

  /** The list gets the result when it comes. */
  List<Result> start(String name, Deed... script) {
    List<Result> results = new ArrayList<>();
    bench.send("actor/" + name, "play", Map.of("script", List.of(script)), "", results::add);
    return results;
  }

  String read(String name, String method) {
    return bench.call("actor/" + name, method, Map.of()).toString();
  }

  /** Those of "a" to "d", such as "1 0 0 2". */
  String totals() {
    return String.join(" ", Stream.of("a", "b", "c", "d").map(it -> read(it, "total")).toList());
  }

  void loseCallsOf(String... methods) {
    network.loses = it -> it instanceof Call call && List.of(methods).contains(call.getMethod());
  }

  /** The object's method runs for other objects, but they do not hear of that. */
  void loseAnswersOf(String name, String method) {
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call
              && call.hasOrigin()
              && call.getObject().equals("actor/" + name)
              && call.getMethod().equals(method)) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getEpoch() != 0
              && ids.contains(reply.getId());
        };
  }

  /** Of the next two calls between objects, the first leaves only with the second. */
  void holdFirstCallUntilSecond() {
    SimNetwork.Forger usual = network.forger;
    List<Runnable> held = new ArrayList<>();
    network.forger =
        (from, to, message) -> {
          if (message instanceof Call call && call.hasOrigin()) {
            if (held.isEmpty()) {
              held.add(() -> network.outbox(from).send(to, call));
              network.loses = call::equals;
            } else {
              network.forger = usual;
              mend();
              held.getFirst().run();
            }
          }
          return usual.replace(from, to, message);
        };
  }

  void mend() {
    network.loses = _ -> false;
  }

  void crash(SimNode host) {
    host.kill();
    network.nodes.values().forEach(peer -> network.reset(host, peer));
  }

  /** Delivers a copy of the call, as a network may do at any later time. */
  void repeat(Call call) {
    Call copy =
        call.toBuilder()
            .setId(-1)
            .setChosen(true)
            .setTimeLeftMillis(0)
            .setGivenUpWallMillis(0)
            .build();
    network
        .outbox(Address.hostLane("b-host", 0))
        .send(Address.host(hosts.get(call.getObject()).id()), copy);
    world.runFor(2000);
  }

  double count(String meter) {
    return bench.cluster.meters.counter(meter).count();
  }
}
