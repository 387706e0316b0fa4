package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Client;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.wire.EraseRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Whether an object asks for another purge when a command that has erased it comes again. */
class RepeatedErasureTest {
  private static final EraseRequest REQUEST =
      EraseRequest.newBuilder().setCommand(7).setCluster(1).build();

  private final Workbench bench = new Workbench(1, SpentAnswersTest.Clerk.class);

  @Test
  void itsPurgeWasOrdered_onlyARestoredClusterNeedsAnother() {
    assertThat(needsPurge(REQUEST)).isTrue();
    assertThat(needsPurge(REQUEST.toBuilder().setPurgedCount(1).build())).isFalse();
    assertThat(needsPurge(REQUEST)).isFalse();

    EraseRequest restored = REQUEST.toBuilder().setCluster(2).build();
    assertThat(needsPurge(restored)).isTrue();
    assertThat(needsPurge(restored.toBuilder().setPurgedCount(1).build())).isFalse();
    assertThat(needsPurge(restored)).isFalse();
  }

  /** The object cannot tell whether the edge has ordered it. The coordinators can, by its id. */
  @Test
  void theEdgeDiesBeforeItReportsThePurge_theObjectAsksAgain() {
    assertThat(needsPurge(REQUEST)).isTrue();
    assertThat(needsPurge(REQUEST)).isTrue();
  }

  private boolean needsPurge(EraseRequest request) {
    List<Result> results = new ArrayList<>();
    bench
        .cluster
        .laneOf(bench.cluster.edges.getFirst())
        .call(new Client(), Invocation.erase("clerk/one", request), results::add);
    bench.world.runFor(3_000);
    return JsonMapper.shared()
        .readTree(results.getFirst().value().toStringUtf8())
        .path("needsPurge")
        .asBoolean();
  }
}
