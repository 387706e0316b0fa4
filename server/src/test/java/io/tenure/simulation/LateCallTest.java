package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host judges by wall clocks whether a call was held up, and those may be wrong. */
class LateCallTest {
  private static final String TILL = "till/x";

  private final Workbench bench = new Workbench(1, Till.class);

  @ParameterizedTest
  @ValueSource(longs = {0, 11_000, 600_000})
  void anEdgesFirstCallWaitsForPausedHosts_itNeverRunsAndLaterCallsDo(long hostsAheadMillis) {
    bench.world.runFor(5000);
    bench.cluster.hosts.forEach(host -> host.setWallError(hostsAheadMillis));
    bench.call(TILL, "add", Map.of());
    bench.cluster.edges.forEach(SimNode::kill);
    // The edge of the home region guesses the shard. Others would wait for the directory.
    bench.cluster.edges.getFirst().start();
    bench.world.runFor(1000);
    bench.cluster.hosts.forEach(SimNode::freeze);
    bench.cluster.stores.forEach(SimNode::freeze);

    assertThat(bench.await(TILL, "add", Map.of(), "").code()).isEqualTo(Code.TIMEOUT);
    bench.world.runFor(1000);
    bench.cluster.stores.forEach(SimNode::thaw);
    bench.cluster.hosts.forEach(SimNode::thaw);
    bench.world.runFor(10_000);

    assertThat(bench.call(TILL, "total", Map.of()).asLong()).isOne();
  }
}
