package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.edge.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A shard has had no quorum for long, and its calls have piled up at the edges. The hosts beside
 * its next leader get through to it first, and must not take every region's backlog.
 */
class OutageEndsTest {
  private static final int OBJECTS = 100;

  private Workbench bench;
  private int sent;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void homeReachesTheNewLeaderALittleLater_itStillTakesItsOwnObjects(long seed) {
    bench = new Workbench(seed, Till.class);
    bench.cluster.network.hasHiccups = false;
    bench.home = "c";
    SimNetwork network = bench.cluster.network;
    callFor(3000, new ArrayList<>());
    acrossTheBorderOfC(network::cut);
    callFor(8000, new ArrayList<>());
    bench.cluster.stores.forEach(SimNode::freeze);
    bench.cluster.hosts.subList(0, 3).forEach(bench::restart);
    callFor(10_000, new ArrayList<>());
    List<Result> results = new ArrayList<>();
    callFor(5000, results);

    bench.cluster.stores.forEach(SimNode::thaw);
    acrossTheBorderOfC(network::mend);
    bench.cluster.groups.forEach(SimGroup::elect);
    bench.world.runFor(4000);

    assertThat(results).hasSize(500).allMatch(it -> it.code() == Code.OK);
    assertThat(results.stream().filter(it -> it.owner().equals("c-host")).count())
        .isGreaterThan(450);
  }

  private void acrossTheBorderOfC(BiConsumer<SimNode, SimNode> change) {
    for (SimNode one : bench.cluster.network.nodes.values()) {
      for (SimNode other : bench.cluster.network.nodes.values()) {
        if (one.id().startsWith("c") != other.id().startsWith("c")) {
          change.accept(one, other);
        }
      }
    }
  }

  private void callFor(int millis, List<Result> results) {
    for (int passed = 0; passed < millis; passed += 10) {
      bench.send("till/" + sent % OBJECTS, "add", Map.of(), "key-" + sent++, results::add);
      bench.world.runFor(10);
    }
  }
}
