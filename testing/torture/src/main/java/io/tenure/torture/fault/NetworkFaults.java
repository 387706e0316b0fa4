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

  /** Longer than P5 allows, so that a detour which works only at first is found out too. */
  private static final int LEAST_MILLIS_ON_DETOURS = 14_000;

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
    return new Trouble(victims, true, LEAST_MILLIS, () -> heal(victims));
  }

  /** Two regions lose each other, and both still reach the third. */
  Trouble partial() {
    var regions = new ArrayList<>(Cluster.REGIONS);
    Collections.shuffle(regions, stage.random());
    return cutWithDetour(cluster.region(regions.get(0)), cluster.region(regions.get(1)));
  }

  Trouble hostWithoutStores() {
    return cutWithDetour(List.of(stage.any(Role.HOST)), cluster.with(Role.STORE));
  }

  /** With only one edge cut off, the others keep the host's objects busy where they are. */
  Trouble hostWithoutEdges() {
    List<Node> edges =
        stage.random().nextBoolean() ? cluster.with(Role.EDGE) : List.of(stage.any(Role.EDGE));
    return cutWithDetour(List.of(stage.any(Role.HOST)), edges);
  }

  /** Other nodes reach both sides, so the clients of every edge are owed service. */
  Trouble cutWithDetour(List<Node> these, List<Node> those) {
    switch (stage.random().nextInt(4)) {
      case 0 -> {
        stage.recorder().note("cut " + these + " from " + those + " with resets");
        cluster.refuseConnections(these, those);
      }
      case 1 -> {
        boolean isOutward = stage.random().nextBoolean();
        List<Node> unheard = isOutward ? these : those;
        List<Node> deaf = isOutward ? those : these;
        stage.recorder().note("cut " + unheard + " from " + deaf + " in that direction only");
        cluster.network().cutOneWay(ids(unheard), ids(deaf));
      }
      default -> {
        stage.recorder().note("cut " + these + " from " + those + " silently");
        cluster.network().cut(ids(these), ids(those));
      }
    }
    return new Trouble(List.of(), true, LEAST_MILLIS_ON_DETOURS, () -> heal(these));
  }

  /** An owner can be called and cannot commit: it reaches one edge, and that only other edges. */
  Trouble noDetourToStores() {
    return withoutDetour(List.of(stage.any(Role.EDGE)), cluster.with(Role.EDGE));
  }

  /** An owner can commit and cannot be called: it reaches only stores, and they reach no edge. */
  Trouble noDetourToEdges() {
    return withoutDetour(cluster.with(Role.STORE), cluster.allBut(cluster.with(Role.EDGE)));
  }

  /** A host reaches only its neighbours, which reach only it and the second circle. */
  private Trouble withoutDetour(List<Node> neighbours, List<Node> secondCircle) {
    List<Node> host = List.of(stage.any(Role.HOST));
    List<Node> beyond = new ArrayList<>(cluster.allBut(secondCircle));
    beyond.removeAll(host);
    stage.recorder().note(host + " reaches only " + neighbours + ", which lose " + beyond);
    cluster.network().cut(ids(host), ids(cluster.allBut(neighbours)));
    cluster.network().cut(ids(neighbours), ids(beyond));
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
