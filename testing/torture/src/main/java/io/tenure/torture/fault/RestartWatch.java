package io.tenure.torture.fault;

import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Promise;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Demands P5 after restarts, from when the restart gate has let a majority of every group in and a
 * host runs. Each edge counts from when it listens. Readiness would be too late a start, since a
 * node is not ready while its shards have no leader or its replicas apply their logs.
 */
final class RestartWatch implements AutoCloseable {
  private static final int REGIONS_IN_A_MAJORITY = 2;
  private static final Pattern HAS_REPLICAS =
      Pattern.compile("(?m)^tenure_store_replicas(\\{.*})? [1-9]");
  private static final Pattern NONE_WAITS =
      Pattern.compile("(?m)^tenure_store_replicas_waiting(\\{.*})? 0");

  private final Stage stage;
  private final Cluster cluster;
  private final Map<Node, Stage.Watch> watches = new LinkedHashMap<>();

  RestartWatch(Stage stage) {
    this.stage = stage;
    this.cluster = stage.cluster();
  }

  /** Returns once every edge is watched, and throws {@link Stage.Stuck} if that never comes. */
  void begin(String label) {
    stage.await(Patience.LIMIT, () -> hasANodeEnded() || watchEdgesThatAreOwed(label));
    boolean isWatched = hasANodeEnded() || watches.size() == cluster.with(Role.EDGE).size();
    if (!stage.recorder().observe(Promise.NO_AMNESIA, isWatched, "a majority is let in")) {
      throw new Stage.Stuck();
    }
  }

  /** The check of readiness reports that. */
  private boolean hasANodeEnded() {
    return !cluster.nodes().stream().allMatch(Node::isAlive);
  }

  /** Returns whether those are all the edges. */
  private boolean watchEdgesThatAreOwed(String label) {
    if (watches.isEmpty() && !mayServe()) {
      return false;
    }
    List<Node> edges = cluster.with(Role.EDGE);
    for (Node edge : edges) {
      if (!watches.containsKey(edge) && listens(edge)) {
        watches.put(edge, stage.watch(label, true, cluster.allBut(List.of(edge))));
      }
    }
    return watches.size() == edges.size();
  }

  private boolean mayServe() {
    return Cluster.REGIONS.stream().filter(this::isLetIn).count() >= REGIONS_IN_A_MAJORITY
        && cluster.with(Role.HOST).stream().anyMatch(RestartWatch::listens);
  }

  /** A group has one replica in each region, on any of its stores. */
  private boolean isLetIn(String region) {
    List<String> metrics =
        cluster.region(region).stream()
            .filter(node -> node.is(Role.STORE))
            .map(store -> store.ask("/metrics").map(Reply::body).orElse(""))
            .toList();
    return metrics.stream().anyMatch(HAS_REPLICAS.asPredicate())
        && metrics.stream().allMatch(NONE_WAITS.asPredicate());
  }

  private static boolean listens(Node node) {
    return node.ask("/healthz").isPresent();
  }

  @Override
  public void close() {
    watches.values().forEach(Stage.Watch::close);
  }
}
