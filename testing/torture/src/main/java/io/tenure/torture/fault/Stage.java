package io.tenure.torture.fault;

import io.tenure.testkit.Patience;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.load.Edge;
import io.tenure.torture.load.Probes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What every fault needs: a choice of victims, ways to wait, and a way to say what is promised. */
public record Stage(Cluster cluster, Recorder recorder, Probes probes, RandomGenerator random) {
  /** Twice the promise, to learn by how much a slow recovery missed it. */
  private static final Duration SERVICE_PATIENCE = Duration.ofSeconds(20);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A time in which the probes are timed, from its creation until it is closed. */
  final class Watch implements AutoCloseable {
    private final long fromMicros = recorder.nowMicros();
    private final String label;
    private final boolean promised;
    private final List<Edge> edges;

    private Watch(String label, boolean promised, List<Node> victims) {
      this.label = label;
      this.promised = promised;
      this.edges = Cluster.edgesAmong(cluster.allBut(victims));
    }

    void awaitService() {
      boolean served = await(SERVICE_PATIENCE, () -> probes.allServedSince(fromMicros, edges));
      String took = Entry.seconds(recorder.nowMicros() - fromMicros);
      recorder.note((served ? "  all serving after " : "  not all serving after ") + took);
    }

    @Override
    public void close() {
      List<String> ids = edges.stream().map(Edge::id).toList();
      recorder.add(new Entry.Watch(fromMicros, recorder.nowMicros(), label, promised, ids));
    }
  }

  /** Times the probes through every edge that is not among the victims. */
  Watch watch(String label, boolean promised, List<Node> victims) {
    return new Watch(label, promised, victims);
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Every role is as likely as another. */
  Node anyNode() {
    return any(anyOf(List.of(Role.values())));
  }

  Node anyWithReplicas() {
    return any(random.nextInt(4) == 0 ? Role.COORDINATOR : Role.STORE);
  }

  /** A host is chosen for owning a probed object, so that harming it shows. */
  Node any(Role role) {
    Node chosen = anyOf(cluster.with(role));
    String probed = "objects/" + anyOf(probes.counters());
    return role != Role.HOST
        ? chosen
        : cluster
            .admin(probed)
            .flatMap(placement -> placement.path("owner").stringValueOpt())
            .flatMap(cluster::named)
            .orElse(chosen);
  }

  List<Node> anyRegion() {
    return cluster.region(anyOf(Cluster.REGIONS));
  }

  /** The shards as an edge lists them, or nothing if no edge answers. */
  Optional<List<JsonNode>> shards() {
    return cluster.admin("shards").map(shards -> shards.valueStream().toList());
  }

  static Stream<String> replicasOf(JsonNode shard) {
    return shard.path("replicas").valueStream().map(JsonNode::asString);
  }

  void pause(int fromMillis, int toMillis) {
    Patience.letPass(Duration.ofMillis(random.nextInt(fromMillis, toMillis + 1)));
  }

  /** Returns whether the condition came true in time. */
  boolean await(Duration limit, BooleanSupplier condition) {
    long deadlineMicros = recorder.nowMicros() + limit.toNanos() / 1000;
    while (!condition.getAsBoolean()) {
      if (recorder.nowMicros() > deadlineMicros) {
        return false;
      }
      Patience.letPass(POLL_INTERVAL);
    }
    return true;
  }

  /** Waits until every node is ready, and throws {@link Stuck} if one never is. */
  void awaitReady() {
    awaitReady(recorder.nowMicros());
  }

  /** The same, where the wait for the nodes began earlier and gets no more time for that. */
  void awaitReady(long sinceMicros) {
    Duration left = Patience.LIMIT.minusNanos((recorder.nowMicros() - sinceMicros) * 1000);
    await(left, () -> !cluster.nodes().stream().allMatch(Node::isAlive) || isReady());
    boolean ready = await(Duration.ofSeconds(5), this::isReady);
    String claim = "every node runs and becomes ready";
    if (!recorder.observe(Promise.NO_AMNESIA, ready, ready ? claim : claim + " " + complaints())) {
      throw new Stuck();
    }
  }

  private boolean isReady() {
    return complaints().isEmpty();
  }

  private List<String> complaints() {
    return cluster.nodes().stream()
        .flatMap(node -> node.whyNotReady().map(why -> node + ": " + why).stream())
        .toList();
  }

  /** The cluster did not come back, so that further faults would go beyond the promises. */
  static final class Stuck extends RuntimeException {}
}
