package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.runtime.Application;
import io.tenure.wire.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More objects want to start at once than a shard's log can take in the time of a tenancy. */
class ManyClaimsTest {
  private final Duration hour = Duration.ofHours(1);
  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Weather(true, hour, hour, 1, 0, 0, false));
  private final List<Code> steadyCodes = new ArrayList<>();
  private long longestSteadyWaitMillis;

  @BeforeEach
  void leadFromRegionA() {
    cluster.network.hasHiccups = false;
    cluster.checksLeases = false;
    cluster.fixedTurnNanos = 1000;
    cluster.otherTypes = Application.of(Till.class)::type;
    world.runFor(3000);
    for (SimGroup group : cluster.groups) {
      group.dropsWork = false;
      while (!group.leader().equals(cluster.stores.getFirst())) {
        group.elect();
      }
    }
    add("till/old", _ -> {});
    world.runFor(3000);
  }

  @Test
  void burstOfNewNamesMeetsASlowShard_theExcessIsRefused_andNoTenancyIsLost() {
    // Only hosts behind a narrow link are left, so their batches queue.
    for (SimNode host : cluster.hosts.subList(0, 2)) {
      host.kill();
      cluster.network.nodes.values().forEach(peer -> cluster.network.reset(host, peer));
    }
    add("till/old", _ -> {});
    world.runFor(10_000);
    cluster.network.bytesPerSecond = 200_000;
    cluster.network.takesBandwidth = Batch.class::isInstance;
    Counter lost = cluster.meters.counter("tenure.host.tenancies.lost");
    double lostBefore = lost.count();
    List<Result> burst = new ArrayList<>();

    for (int i = 0; i < 30_000; i++) {
      add("till/imported-with-a-longer-name-" + i, burst::add);
    }
    for (int i = 0; i < 100; i++) {
      addSteadily("till/old");
      world.runFor(100);
    }
    addSteadily("till/after-the-burst");
    world.runFor(11_000);

    assertThat(lost.count()).isEqualTo(lostBefore);
    assertThat(steadyCodes).hasSize(101).containsOnly(Code.OK);
    assertThat(longestSteadyWaitMillis).isLessThan(1500);
    Map<Code, Long> codes =
        burst.stream().collect(Collectors.groupingBy(Result::code, Collectors.counting()));
    assertThat(codes).containsOnlyKeys(Code.OK, Code.OVERLOADED);
    assertThat(burst).noneMatch(it -> it.code() == Code.OVERLOADED && it.mayHaveApplied());
  }

  private void addSteadily(String object) {
    long startMillis = SimNode.trueWallMillis(world);
    add(
        object,
        result -> {
          steadyCodes.add(result.code());
          longestSteadyWaitMillis =
              Math.max(longestSteadyWaitMillis, SimNode.trueWallMillis(world) - startMillis);
        });
  }

  private void add(String object, Consumer<Result> then) {
    var invocation = new Invocation(object, "add", ByteString.EMPTY, false, "", "a", false);
    cluster.laneOf(cluster.edges.getFirst()).call(new Client(), invocation, then);
  }
}
