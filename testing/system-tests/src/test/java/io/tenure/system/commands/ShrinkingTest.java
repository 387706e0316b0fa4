package io.tenure.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.system.Newcomer;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An operator replaces two of a cluster's three machines while it serves: one alive, one dead. */
@Order(0)
class ShrinkingTest {
  private static final String REMOVED = " was removed from this cluster";

  /** Never by itself within the test, so that a repair can only be the removal's doing. */
  @AutoClose
  private final Cluster cluster = Clusters.start("shrinking", "--node-option=--repair-after=1h");

  private final Path folder = Clusters.emptyFolder("shrinking-commands");
  private final Node a = cluster.node("a-node-1");
  private final Node b = cluster.node("b-node-1");
  @AutoClose private final Newcomer besideA = beside(a);
  @AutoClose private final Newcomer besideB = beside(b);

  @Test
  void nodesAreDrainedOrDie_onceRemovedTheyAreGoneForGood_andNothingIsLost() {
    try (var increments = new Increments("a", List.of(cluster.edge("c")), 2)) {
      increments.awaitMore(20);
      assertThat(tenure(0, "status")).contains("3 nodes", "a-node-1");
      assertThat(tenure(1, "remove", a.id())).contains("drain it first");
      assertThat(tenure(1, "drain", a.id())).contains("a-node-1 cannot be replaced");
      assertThat(a.isReady()).isFalse();
      assertThat(tenure(0, "drain", "--cancel", a.id())).contains("in service again");
      a.awaitReady();

      try (Program _ = besideA.start();
          Program _ = besideB.start()) {
        Patience.await("five nodes").until(() -> nodesInStatus().size() == 5);
        drainAndRemove(a);
        killAndRemove(b);

        increments.awaitMore(20);
        increments.finishAndAssertEachAppliedOnce();
        Patience.await("no problems").until(this::status, it -> it.get("problems").isEmpty());
      }
    }
  }

  private void drainAndRemove(Node node) {
    assertThat(tenure(0, "drain", node.id())).contains("Left: ", "is drained");
    assertThat(node.metric("tenure_host_activations")).isZero();

    tenure(0, "remove", node.id());

    node.awaitEnd();
    assertThat(node.log()).content().contains(node.id() + REMOVED);
    awaitAbsenceOf(node);
  }

  private void killAndRemove(Node node) {
    Patience.await("no problems").until(this::status, it -> it.get("problems").isEmpty());
    node.kill();
    Patience.await("its silence noticed")
        .until(
            () -> status().get("problems").toString(),
            it -> it.matches(".*silent for \\d\\d+ s.*"));

    tenure(0, "remove", node.id());

    awaitAbsenceOf(node);
    assertThat(status().get("groups").toString()).doesNotContain(node.id());
    node.restart();
    node.awaitEnd();
    assertThat(node.log()).content().contains(node.id() + REMOVED);
    assertThat(nodesInStatus()).doesNotContain(node.id());
  }

  private void awaitAbsenceOf(Node node) {
    Patience.await(node + " out of the map")
        .until(this::nodesInStatus, it -> !it.contains(node.id()));
  }

  private List<String> nodesInStatus() {
    return status().get("nodes").valueStream().map(node -> node.get("id").asString()).toList();
  }

  private JsonNode status() {
    return Json.parse(cluster.edge("c").get("/v1/admin/status").body());
  }

  private String tenure(int exitCode, String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.add("--url=" + cluster.edge("c").url());
    try (Program program = Program.tenure(folder.resolve("commands.log"), all)) {
      assertThat(program.awaitExit()).as(program.output()).isEqualTo(exitCode);
      return program.output();
    }
  }

  private static Newcomer beside(Node neighbour) {
    String id = neighbour.region() + "-node-2";
    return new Newcomer("shrinking-" + id, neighbour).with("--id", id);
  }
}
