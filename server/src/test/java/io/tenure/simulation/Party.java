package io.tenure.simulation;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** A simulated cluster with one room, and the visitors to it. */
final class Party {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int MOST_PEERS = 100;

  final World world;
  final SimCluster cluster;

  private final String object;
  private final List<Visitor> visitors = new ArrayList<>();

  Party(long seed, String object) {
    this.world = new World(seed);
    Weather weather = Weather.draw(world);
    while (!weather.clocksAreSound()) {
      weather = Weather.draw(world);
    }
    this.cluster = new SimCluster(world, weather);
    this.object = object;
  }

  Visitor join(int edge, boolean wantsViews) {
    visitors.add(new Visitor(cluster, cluster.edges.get(edge), object, wantsViews));
    return visitors.getLast();
  }

  List<Visitor> here() {
    return visitors.stream().filter(Visitor::isHere).toList();
  }

  void actAtRandom() {
    int edge = world.random.nextInt(cluster.edges.size());
    int dice = world.random.nextInt(10);
    if (dice < 3 || here().isEmpty()) {
      if (cluster.edges.get(edge).isAlive()) {
        join(edge, world.chance(0.7));
      }
    } else if (dice < 6) {
      world.pick(here()).leave();
    } else if (dice < 9) {
      world.pick(here()).present(Long.toString(world.step()));
    } else {
      world.pick(here()).setReady(world.chance(0.5));
    }
  }

  Result call(String method) {
    List<Result> results = new ArrayList<>();
    var invocation = new Invocation(object, method, ByteString.EMPTY, false, "", "", false);
    cluster.laneOf(cluster.edges.getFirst()).call(new Client(), invocation, results::add);
    while (results.isEmpty()) {
      world.runFor(10);
    }
    return results.getFirst();
  }

  SimNode owner() {
    return cluster.network.nodes.get(call("summary").owner());
  }

  Lobby.Summary summary() {
    Result result = call("summary");
    assertThat(result.code()).isEqualTo(Code.OK);
    return JSON.readValue(result.value().toByteArray(), Lobby.Summary.class);
  }

  void assertViewsAreTrue() {
    List<Visitor> viewers = here().stream().filter(Visitor::wantsViews).toList();
    Map<String, ByteString> truth =
        viewers.stream().collect(toMap(Visitor::id, viewer -> viewer.data));
    for (Visitor viewer : viewers) {
      assertThat(viewer.views.getLast().count).isEqualTo(truth.size());
      assertThat(viewer.views.getLast().peers).hasSize(Math.min(truth.size(), MOST_PEERS));
      assertThat(truth).containsAllEntriesOf(viewer.views.getLast().peers);
    }
  }

  void assertObjectKnowsWhoIsHere() {
    Lobby.Summary summary = summary();
    assertThat(summary.contradictions()).isZero();
    assertThat(summary.here()).isEqualTo(here().stream().map(Visitor::id).sorted().toList());
  }
}
