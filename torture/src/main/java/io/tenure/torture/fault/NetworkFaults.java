package io.tenure.torture.fault;

import static io.tenure.torture.cluster.Cluster.ids;

import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Role;
import io.tenure.torture.history.Entry;
import io.tenure.torture.load.Edge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Partitions. Clients still reach every edge, so that they can ask the wrong side. */
record NetworkFaults(Stage stage, Cluster cluster) {
  /** Long enough for a lease to run out and be replaced, with time left to act on the old one. */
  private static final int LEAST_MILLIS = 7000;

  Trouble isolate(List<Node> victims) {
    stage.recorder().note("cut off " + victims);
    cluster.isolate(victims);
    long fromMicros = stage.recorder().nowMicros();
    return new Trouble(victims, true, LEAST_MILLIS, () -> endIsolation(victims, fromMicros));
  }

  private void endIsolation(List<Node> victims, long fromMicros) {
    // Undoing an overlapping fault may have healed it already.
    if (cluster.network().separates(ids(victims), ids(cluster.allBut(victims)))) {
      for (Edge edge : Cluster.edgesAmong(victims)) {
        stage.recorder().add(new Entry.Cutoff(fromMicros, stage.recorder().nowMicros(), edge.id()));
      }
    }
    heal(victims);
  }

  Trouble oneWay(List<Node> victims) {
    List<String> others = ids(cluster.allBut(victims));
    if (stage.random().nextBoolean()) {
      stage.recorder().note("nobody hears " + victims);
      cluster.network().cutOneWay(ids(victims), others);
    } else {
      stage.recorder().note(victims + " hear nobody");
      cluster.network().cutOneWay(others, ids(victims));
    }
    return new Trouble(victims, false, LEAST_MILLIS, () -> heal(victims));
  }

  /** Two regions lose each other, and both still reach the third. */
  Trouble partial() {
    var regions = new ArrayList<>(Cluster.REGIONS);
    Collections.shuffle(regions, stage.random());
    List<Node> these = cluster.region(regions.get(0));
    List<Node> those = cluster.region(regions.get(1));
    stage.recorder().note("cut region " + regions.get(0) + " from region " + regions.get(1));
    cluster.network().cut(ids(these), ids(those));
    List<Node> victims = cluster.allBut(cluster.region(regions.get(2)));
    return new Trouble(victims, false, LEAST_MILLIS, () -> heal(these));
  }

  Trouble hostWithout(Role role) {
    List<Node> host = List.of(stage.any(Role.HOST));
    stage.recorder().note("cut " + host + " from every " + role);
    cluster.network().cut(ids(host), ids(cluster.with(role)));
    return new Trouble(host, false, LEAST_MILLIS, () -> heal(host));
  }

  Trouble resetConnections() {
    for (int round = 0; round < 12; round++) {
      Node victim = stage.anyNode();
      stage.recorder().note("reset the connections of " + victim);
      cluster.resetConnections(victim);
      stage.pause(50, 600);
    }
    return new Trouble(List.of(), true, 0, () -> {});
  }

  /** What was held up either arrives late, or never. */
  private void heal(List<Node> victims) {
    if (stage.random().nextBoolean()) {
      stage.recorder().note("  what was held up is dropped");
      victims.forEach(cluster::resetConnections);
    }
    cluster.network().heal();
  }
}
