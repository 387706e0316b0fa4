package io.tenure.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

/** A node comes back with its warm-up on, as it is everywhere but in dev and in the other tests. */
class WarmUpTest extends FaultTest {
  WarmUpTest() {
    super(Clusters.start("warm-up"));
  }

  @Test
  void nodeRestarts_balancersWaitForItsRehearsal_whichLeavesNoTrace() {
    Node node = cluster.region("a").getFirst();
    node.terminate();
    node.awaitEnd();

    node.restartWith("--warm-up=true");
    Patience.await("the warm-up")
        .ignoreException(UncheckedIOException.class)
        .until(() -> node.client().get("/readyz/edge").body().contains("warming up"));
    Patience.await("a warm edge").until(() -> node.client().get("/readyz/edge").isOk());

    assertThat(node.metric("tenure_edge_calls_total")).isZero();
    try (Increments increments = incrementsThrough("a")) {
      assertObjectGoesHome(increments.counter());
      assertEachAppliedOnceAndInTime(increments);
    }
    assertThat(node.log()).content().doesNotContain("warm-up has failed");
    assertThat(node.client().get("/v1/admin/status").body()).doesNotContain("rehearsal");
  }
}
