package io.tenure.torture.fault;

import static io.tenure.torture.cluster.Cluster.ids;

import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Crosses moves of replicas with a disk that forgets. Only one disk does, so every promise but P5
 * must hold throughout, and the cluster must recover without an operator.
 */
record FaultsDuringMoves(Stage stage, Cluster cluster, PlannedChanges changes) {
  private static final Duration TIME_TO_MOVE = Duration.ofSeconds(20);

  /**
   * A store is drained to a newcomer, and the drain is cancelled, so replicas move there and back.
   * Usually a third store misses some of that. Then one disk is emptied or rolled back to before
   * the drain, and usually the newcomer is down meanwhile, with the only other copy of the latest
   * writes. In the end the newcomer is drained and removed.
   */
  void moveAndForget() throws IOException {
    List<String> regions = new ArrayList<>(Cluster.REGIONS);
    Collections.shuffle(regions, stage.random());
    Node drained = anyStoreIn(regions.get(0));
    Node witness = anyStoreIn(regions.get(1));
    Node laggard = anyStoreIn(regions.get(2));
    Node newcomer = changes.startNewcomer(drained.region());
    Node forgetful = stage.anyOf(List.of(witness, witness, witness, drained, newcomer, laggard));
    backUp(forgetful);

    changes.beginDrain(drained, newcomer);
    if (usually()) {
      stage.pause(0, 2000);
      cutFromOtherStores(laggard);
    }
    if (usually()) {
      stage.await(TIME_TO_MOVE, () -> changes.isDrained(drained));
    }
    stage.pause(0, 3000);
    changes.cancelDrain(drained, newcomer);
    stage.pause(0, 3000);

    forget(
        forgetful,
        laggard,
        usually() && !forgetful.equals(newcomer) ? List.of(newcomer) : List.of());
    stage.awaitReady();
    changes.beginDrain(newcomer, drained);
    changes.awaitDrained(newcomer);
    changes.remove(newcomer, drained);
  }

  /**
   * It still gets the map from its region's coordinator, if that is a process of its own. No node
   * reaches both it and another store, or they would take a detour.
   */
  private void cutFromOtherStores(Node laggard) {
    List<Node> peers = cluster.where(node -> node.is(Role.STORE) && !node.equals(laggard));
    List<Node> informants =
        cluster.region(laggard.region()).stream()
            .filter(node -> node.is(Role.COORDINATOR) && !node.is(Role.STORE))
            .toList();
    stage.recorder().note("cut " + laggard + " from " + peers + ", with no detour");
    cluster.network().cut(List.of(laggard.id()), ids(cluster.allBut(informants)));
    cluster.network().cut(ids(informants), ids(peers));
  }

  private void forget(Node forgetful, Node laggard, List<Node> absent) throws IOException {
    boolean isEmptied = stage.random().nextBoolean();
    stage
        .recorder()
        .note(
            "kill -9 %s, and %s its disk".formatted(forgetful, isEmptied ? "empty" : "roll back"));
    absent.forEach(node -> stage.recorder().note("kill -9 " + node));
    cluster.kill(absent);
    cluster.kill(List.of(forgetful));
    if (isEmptied) {
      forgetful.disk().wipe();
    } else {
      forgetful.disk().restore();
    }
    // Bytes that were held up must not tell the laggard what it missed.
    cluster.resetConnections(laggard);
    cluster.network().heal();
    forgetful.start();
    if (!absent.isEmpty()) {
      // Often long enough for the coordinator to give the newcomer up, and seat another.
      stage.pause(10_000, 35_000);
      stage.recorder().note("restart " + absent);
      absent.forEach(Node::start);
    }
  }

  private void backUp(Node node) throws IOException {
    stage.recorder().note("copy the disk of " + node);
    node.freeze();
    stage.pause(100, 100);
    node.disk().backUp();
    node.thaw();
  }

  private Node anyStoreIn(String region) {
    return stage.anyOf(cluster.where(node -> node.is(Role.STORE) && node.region().equals(region)));
  }

  private boolean usually() {
    return stage.random().nextInt(4) > 0;
  }
}
