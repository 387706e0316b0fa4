package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * A simulated cluster that serves a test's own types, and calls them. Their clock is the true one.
 */
final class Workbench {
  final World world;
  final SimCluster cluster;
  final Application types;

  /** The region for new objects. */
  String home = "a";

  private int insistedCalls;

  Workbench(long seed, Class<?>... classes) {
    this(seed, Duration.ofHours(1), classes);
  }

  Workbench(long seed, Duration keyWindow, Class<?>... classes) {
    this(seed, keyWindow, /* clocksAreSound= */ true, classes);
  }

  Workbench(long seed, Duration keyWindow, boolean clocksAreSound, Class<?>... classes) {
    world = new World(seed);
    Duration idleRelease = Duration.ofMillis(world.pick(List.of(100, 1000, 60_000)));
    var weather = new Weather(clocksAreSound, idleRelease, keyWindow, 1, 1, 1, false, false, 4096);
    cluster = new SimCluster(world, weather, 1 + world.random.nextInt(2));
    types =
        Application.of(new Environment(Map.of(), () -> Instant.ofEpochMilli(nowMillis())), classes);
    cluster.otherTypes = types::type;
  }

  long nowMillis() {
    return SimNode.trueWallMillis(world);
  }

  /** Kills every host and starts it again, and returns once the old leases have ended. */
  void restartHosts() {
    cluster.hosts.forEach(this::restart);
    world.runFor(3000);
  }

  /** Stops all nodes, and starts them as a cluster that has just left this format. */
  void upgradeFrom(int format) {
    cluster.network.nodes.values().forEach(SimNode::kill);
    cluster.setUpgradedFrom(format);
    cluster.network.nodes.values().forEach(this::restart);
  }

  void restart(SimNode node) {
    node.kill();
    cluster.network.nodes.values().forEach(peer -> cluster.network.reset(node, peer));
    node.start();
  }

  /** Sends a call through any edge that is running. With none, there is never a result. */
  void send(
      String object, String method, Map<String, ?> arguments, String key, Consumer<Result> then) {
    List<SimNode> edges = cluster.edges.stream().filter(SimNode::isRunning).toList();
    if (!edges.isEmpty()) {
      ByteString json = ByteString.copyFrom(JsonMapping.VALUES.writeValueAsBytes(arguments));
      var invocation = new Invocation(object, method, json, false, key, home, false);
      cluster.laneOf(world.pick(edges)).call(new Client(), invocation, then);
    }
  }

  Result await(String object, String method, Map<String, ?> arguments, String key) {
    List<Result> results = new ArrayList<>();
    send(object, method, arguments, key, results::add);
    while (results.isEmpty()) {
      world.runFor(10);
    }
    return results.getFirst();
  }

  /** Repeats a call under one key until its result is final, for at most five simulated minutes. */
  Result insist(String object, String method, Map<String, ?> arguments) {
    String key = "insisted-" + ++insistedCalls;
    long endMillis = nowMillis() + 300_000;
    Result result = await(object, method, arguments, key);
    while (result.code().isRetryable() && nowMillis() < endMillis) {
      world.runFor(100);
      result = await(object, method, arguments, key);
    }
    return result;
  }

  /** The result of a call that must succeed. */
  JsonNode call(String object, String method, Map<String, ?> arguments) {
    Result result = await(object, method, arguments, "");
    assertThat(result.code()).as("%s", result.value().toStringUtf8()).isEqualTo(Code.OK);
    return JsonMapping.VALUES.readTree(result.value().toByteArray());
  }
}
