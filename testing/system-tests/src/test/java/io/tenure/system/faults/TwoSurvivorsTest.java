package io.tenure.system.faults;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A region stays away for long enough that every group goes on with two voters. */
class TwoSurvivorsTest extends FaultTest {
  TwoSurvivorsTest() {
    super(Clusters.start("two-survivors", "--node-option=--shrink-after=5s"));
  }

  @Test
  void oneSurvivorRestartsAlone_bothWaitForTheThird_andThatVotesAgainWhenItReturns() {
    try (Increments increments = incrementsThrough("a", "b")) {
      cluster.kill(cluster.region("c"));
      awaitEveryGroupLed(/* byTwoVoters= */ true);

      List<Node> emptied = cluster.region("a");
      cluster.kill(emptied);
      emptied.forEach(Node::wipe);
      restart(emptied, increments);
      cluster.kill(cluster.region("b"));
      restart(cluster.region("b"), increments);

      List<Node> both = cluster.nodes().stream().filter(Node::isAlive).toList();
      cluster.kill(both);
      both.forEach(Node::restart);
      awaitWaitingForTheThird();
      cluster.restartTheDead();
      both.forEach(Node::awaitReady);
      increments.awaitMore(20);
      awaitEveryGroupLed(/* byTwoVoters= */ false);
      assertRecovers(
          () -> cluster.kill(cluster.region("a")),
          () -> increments.addOne(cluster.edge("c"), Keys.timed()));
      cluster.restartTheDead();
      increments.finishAndAssertEachAppliedOnce();
    }
  }

  private static void restart(List<Node> nodes, Increments increments) {
    nodes.forEach(Node::restart);
    nodes.forEach(Node::awaitReady);
    increments.awaitMore(20);
  }

  private void awaitWaitingForTheThird() {
    String third = cluster.region("c").getFirst().id();
    Patience.await("a survivor that says for whom it waits")
        .ignoreException(UncheckedIOException.class)
        .until(
            () -> cluster.region("a").getFirst().client().get("/readyz").body(),
            said -> said.contains("Waiting to hear from " + third + ",") && said.contains("vouch"));
  }

  /** That includes the directory's partitions, and the coordinators' own group. */
  private void awaitEveryGroupLed(boolean byTwoVoters) {
    Patience.await(byTwoVoters ? "two voters in every group" : "three voters in every group")
        .until(
            () -> cluster.edge("a").get("/v1/admin/status").value().get("groups"),
            groups ->
                groups
                    .valueStream()
                    .allMatch(
                        group ->
                            group.hasNonNull("leader")
                                && group.hasNonNull("onlyVoters") == byTwoVoters));
  }
}
