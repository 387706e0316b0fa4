package io.tenure.system.faults;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Reply;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The coordinators are also the only seeds, so without them a node has only its saved map. */
@Order(0)
class CoordinatorLossTest extends FaultTest {
  CoordinatorLossTest() {
    super(Clusters.start("coordinator-loss", "--coordinators-apart"));
  }

  @Test
  void allCoordinatorsAreDead_callsFailoversAndRestartsCarryOn() {
    try (Increments increments = incrementsThrough("b", "c")) {
      Supplier<Reply> write = () -> increments.addOne(cluster.edge("b"), Keys.timed());
      cluster.kill(cluster.nodes().stream().filter(CoordinatorLossTest::coordinates).toList());

      Node owner = cluster.ownerOf(increments.counter());
      assertThat(assertRecovers(owner::kill, write).owner()).isNotEqualTo(owner.id());

      Node leader = cluster.leaderOf(increments.counter());
      assertRecovers(leader::kill, write);

      restartWithoutCoordinators();
      assertObjectGoesHome(increments.counter());

      // The map's own group is at home there too.
      assertRecovers(() -> cluster.kill(cluster.region("a")), write);

      restartWithoutCoordinators();
      Reply fresh =
          cluster
              .edge("a")
              .insistWithin(PROMISED_RECOVERY, add(Name.fresh("counter"), 1).withKey(Keys.timed()));
      assertJson(fresh.value(), "1");
      increments.finishAndAssertEachAppliedOnce();
    }
  }

  private void restartWithoutCoordinators() {
    List<Node> dead =
        cluster.nodes().stream().filter(node -> !node.isAlive() && !coordinates(node)).toList();
    dead.forEach(Node::restart);
    dead.forEach(Node::awaitReady);
    cluster.awaitLeadersAtHome();
  }

  private static boolean coordinates(Node node) {
    return node.roles().contains("coordinator");
  }
}
