package io.tenure.torture.fault;

import static io.tenure.torture.cluster.Cluster.ids;
import static io.tenure.torture.history.Promise.NO_AMNESIA;
import static io.tenure.torture.history.Promise.REPAIR;

import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Entry;
import io.tenure.torture.load.Edge;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The longer stories, in which a copy is lost for good: P6, repair and {@code vouch}. */
record LossFaults(Stage stage, Cluster cluster) {
  private static final Duration REPAIR_PATIENCE = Duration.ofMinutes(3);
  private static final Duration START_PATIENCE = Duration.ofSeconds(60);

  /**
   * @param nodes those that forgot, not yet restarted
   * @param holderCutMicros when the other holder was cut off
   * @param onceTheyRun records the third region's cut, if that lasts until then
   */
  private record Forgetting(List<Node> nodes, long holderCutMicros, Runnable onceTheyRun) {}

  void rollBack() throws IOException {
    List<List<Node>> regions = shuffledRegions();
    Forgetting forgetting = forgetWrites(regions);
    boolean waited = restartAndSeeThemWait(forgetting.nodes(), forgetting.onceTheyRun());
    recordCutoff(regions.get(0), forgetting.holderCutMicros());
    if (!waited) {
      // The logs have forked, and would never join again. The last reads show what that lost.
      cluster.lose(regions.get(0));
      throw new Stage.Stuck();
    }
    stage.recorder().note("heal");
    cluster.network().heal();
  }

  void vouchFalsely() throws IOException {
    List<List<Node>> regions = shuffledRegions();
    Forgetting forgetting = forgetWrites(regions);
    cluster.lose(regions.get(0));
    restartAndSeeThemWait(forgetting.nodes(), forgetting.onceTheyRun());
    vouchFor(forgetting.nodes());
  }

  /** Until now, the edges among these nodes have reached no other region. */
  private void recordCutoff(List<Node> nodes, long sinceMicros) {
    for (Edge edge : Cluster.edgesAmong(nodes)) {
      stage.recorder().add(new Entry.Cutoff(sinceMicros, stage.recorder().nowMicros(), edge.id()));
    }
  }

  /**
   * Two regions take writes that the third misses. Then one of the two is cut off and the other
   * forgets them, and meets the third. Together those would be a majority that knows nothing.
   */
  private Forgetting forgetWrites(List<List<Node>> regions) throws IOException {
    List<Node> holder = regions.get(0);
    List<Node> forgetful = regions.get(1).stream().filter(Node::keepsReplicas).toList();
    List<Node> ignorant = regions.get(2);

    stage.recorder().note("copy the disks of " + forgetful);
    forgetful.forEach(Node::freeze);
    stage.pause(100, 100);
    for (Node node : forgetful) {
      node.disk().backUp();
    }
    forgetful.forEach(Node::thaw);

    stage.recorder().note("cut off " + ignorant);
    cluster.isolate(ignorant);
    long ignorantCutMicros = stage.recorder().nowMicros();
    try (var watch = stage.watch(Fault.ROLLBACK.toString(), true, ignorant)) {
      watch.awaitService();
      stage.pause(2000, 4000);
    }

    stage.recorder().note("cut off " + holder + ", and roll back " + forgetful);
    cluster.isolate(holder);
    long holderCutMicros = stage.recorder().nowMicros();
    cluster.kill(forgetful);
    for (Node node : forgetful) {
      node.disk().restore();
    }
    // Bytes that were held up must not tell the third region what it missed.
    ignorant.forEach(cluster::resetConnections);
    cluster.network().heal(ids(regions.get(1)), ids(ignorant));
    Runnable endCut = () -> recordCutoff(ignorant, ignorantCutMicros);
    if (forgetful.containsAll(regions.get(1))) {
      return new Forgetting(forgetful, holderCutMicros, endCut);
    }
    // The hosts and edges beside the forgetful nodes are within reach from now on.
    endCut.run();
    return new Forgetting(forgetful, holderCutMicros, () -> {});
  }

  void loseStore() {
    List<Node> stores = cluster.with(Role.STORE);
    Node victim =
        stage.anyOf(
            stores.stream()
                .filter(store -> stores.stream().anyMatch(other -> isSpare(other, store)))
                .toList());
    stage.recorder().note("lose " + victim + " for good");
    cluster.lose(List.of(victim));
    try (var watch = stage.watch(Fault.LOSE_STORE.toString(), true, List.of())) {
      watch.awaitService();
      boolean replaced = stage.await(REPAIR_PATIENCE, () -> holdsNothing(victim));
      if (!stage.recorder().observe(REPAIR, replaced, victim + " is replaced in every shard")) {
        throw new Stage.Stuck();
      }
      stage.recorder().note("  replaced");
    }
  }

  void loseRegion(List<Node> region) {
    stage.recorder().note("lose " + region + " for good");
    cluster.lose(region);
    try (var watch = stage.watch(Fault.LOSE_REGION.toString(), true, List.of())) {
      watch.awaitService();
      stage.pause(3000, 5000);
    }
  }

  /** With one region gone, another restarts. Its disks are current, but only the operator knows. */
  void vouch() {
    List<List<Node>> regions = shuffledRegions();
    loseRegion(regions.get(0));
    List<Node> restarted = regions.get(1).stream().filter(Node::keepsReplicas).toList();
    stage.recorder().note("kill -9 " + restarted);
    cluster.kill(restarted);
    long killedMicros = stage.recorder().nowMicros();
    List<Node> leftAlone = restarted.containsAll(regions.get(1)) ? regions.get(2) : List.of();
    restartAndSeeThemWait(restarted, () -> recordCutoff(leftAlone, killedMicros));
    vouchFor(restarted);
  }

  private void vouchFor(List<Node> nodes) {
    for (Node node : nodes) {
      Optional<String> why = node.whyNotReady();
      if (why.isPresent()) {
        stage.recorder().note("vouch for " + node);
        stage.recorder().observe(REPAIR, why.get().contains("vouch"), node + " names the way out");
        stage
            .recorder()
            .observe(REPAIR, node.vouch(cluster.lostIds()), "vouch succeeds for " + node);
      }
    }
  }

  /**
   * One peer of each of their replicas is out of reach, so none may count toward a commit. Returns
   * whether none did.
   */
  private boolean restartAndSeeThemWait(List<Node> nodes, Runnable onceTheyRun) {
    long fromMicros = stage.recorder().nowMicros();
    nodes.forEach(Node::start);
    stage.await(START_PATIENCE, () -> nodes.stream().allMatch(n -> n.ask("/healthz").isPresent()));
    onceTheyRun.run();
    stage.pause(8000, 10_000);
    boolean served = stage.probes().anyServedSince(fromMicros);
    stage.recorder().observe(NO_AMNESIA, !served, "no write commits through " + nodes);
    for (Node node : nodes) {
      if (node.is(Role.COORDINATOR) || !holdsNothing(node)) {
        boolean waits = node.whyNotReady().isPresent();
        stage.recorder().observe(NO_AMNESIA, waits, node + " is not ready while a peer is away");
      }
    }
    return !served;
  }

  private boolean holdsNothing(Node store) {
    return stage
        .shards()
        .filter(shards -> shards.stream().flatMap(Stage::replicasOf).noneMatch(store.id()::equals))
        .isPresent();
  }

  private static boolean isSpare(Node other, Node store) {
    return !other.equals(store) && other.region().equals(store.region());
  }

  private List<List<Node>> shuffledRegions() {
    var regions = new ArrayList<>(Cluster.REGIONS.stream().map(cluster::region).toList());
    Collections.shuffle(regions, stage.random());
    return regions;
  }
}
