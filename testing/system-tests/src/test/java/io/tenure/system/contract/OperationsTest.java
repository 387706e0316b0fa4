package io.tenure.system.contract;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Admin;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class OperationsTest extends OnSharedCluster {
  private static final String SAMPLE = "[a-zA-Z_:][\\w:]*(\\{.*})? \\S+";

  @Test
  void nodeServes_isHealthyAndReady() {
    for (Node node : CLUSTER.nodes()) {
      assertThat(node.client().get("/healthz").status()).isEqualTo(200);
      assertThat(node.client().get("/readyz").status()).isEqualTo(200);
    }
  }

  @Test
  void metricsAreRead_arePrometheusText() {
    Reply metrics = edge.get("/metrics");

    assertThat(metrics.header("Content-Type").orElseThrow()).startsWith("text/plain");
    assertThat(metrics.body().lines())
        .isNotEmpty()
        .allMatch(line -> line.matches("# .*|" + SAMPLE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tenure_edge_calls_total",
        "tenure_host_commits_total",
        "tenure_store_entries_applied"
      })
  void writeIsMade_eachRoleCountsIt(String metric) {
    Node node = CLUSTER.node("a-node-1");
    double before = node.metric(metric);

    edge.send(add(Name.fresh("counter"), 1)).value();

    Patience.await(metric + " to rise").until(() -> node.metric(metric) > before);
  }

  @Test
  void shardsAreListed_eachSpansThreeRegionsAndIsLedFromItsHome() {
    CLUSTER.awaitLeadersAtHome();

    List<Admin.Shard> shards = new Admin(otherEdge).shards();

    assertThat(shards)
        .as("three partitions, and a shard for each region")
        .hasSizeGreaterThanOrEqualTo(6);
    assertThat(shards).map(Admin.Shard::id).doesNotHaveDuplicates();
    for (Admin.Shard shard : shards) {
      assertThat(shard.replicas())
          .map(id -> CLUSTER.node(id).region())
          .containsExactlyInAnyOrder("a", "b", "c");
    }
  }

  @Test
  void objectIsLookedUp_everyEdgeNamesTheSameShardInItsHome() {
    Name counter = Name.fresh("counter");
    otherEdge.send(add(counter, 1));

    assertThat(CLUSTER.edges())
        .map(each -> new Admin(each).placementOf(counter))
        .containsOnly(CLUSTER.admin().placementOf(counter));
    assertThat(CLUSTER.admin().shardOf(counter).home()).isEqualTo("b");
  }

  @Test
  void unusedNameIsLookedUp_hasNoOwner() {
    JsonNode placement = edge.get(Name.fresh("counter").adminPath()).value();

    assertJson(placement.required("owner"), "null");
  }
}
