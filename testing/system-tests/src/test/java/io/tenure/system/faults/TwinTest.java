package io.tenure.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A second process is started under the id of a node that leads a shard and owns an object. */
@Order(2)
class TwinTest extends FaultTest {
  private static final String DISMISSED = "another process has the id a-node-1";

  private final Node original = cluster.node("a-node-1");
  @AutoClose private final Newcomer second = new Newcomer("twin", original);

  TwinTest() {
    super(Clusters.start("twins"));
  }

  @Test
  void originalAnswers_theTwinStopsAndSaysWhy() {
    try (Increments increments = incrementsThrough("a", "b", "c");
        Program twin = second.start()) {
      assertThat(twin.awaitExit()).isNotZero();

      assertThat(twin.output()).contains(DISMISSED);
      increments.awaitMore(20);
      increments.finishAndAssertEachAppliedOnce();
      assertThat(cluster.nodes()).allMatch(Node::isAlive);
    }
  }

  @Test
  void originalIsFrozenWhileTheTwinTakesItsPlace_stopsWhenItWakesAndNothingIsLost() {
    try (Increments increments = incrementsThrough("b", "c")) {
      original.freeze();
      try (Program twin = second.start()) {
        Client twinsEdge = second.client();
        Patience.await("the twin ready")
            .ignoreException(UncheckedIOException.class)
            .until(() -> twinsEdge.get("/readyz"), Reply::isOk);
        increments.addOne(twinsEdge, Keys.timed());

        original.thaw();

        Patience.await("the original's end").until(() -> !original.isAlive());
        assertThat(original.log()).content().contains(DISMISSED);
        increments.addOne(twinsEdge, Keys.timed());
        increments.finishAndAssertEachAppliedOnce();
        assertThat(twin.isAlive()).isTrue();
      }
    }
  }
}
