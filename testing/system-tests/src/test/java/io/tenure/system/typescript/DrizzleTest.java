package io.tenure.system.typescript;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The example on Drizzle passes its own tests, and keeps its orders through faults. */
class DrizzleTest {
  private static final String PROJECT = "examples/drizzle";
  private static final Name SHOP = new Name("bookshop", "corner");

  @Test
  void ordersMeetAFailoverAMoveAndADeploy_exactlyTheStockIsSold() {
    NodeJs.prepare(PROJECT);
    assertThat(NodeJs.npm(PROJECT, "test")).containsPattern("Tests .*\\d+ passed");
    String bundle = PROJECT + "/dist/objects.zip";
    try (Cluster cluster = Clusters.start("drizzle", "--app=" + bundle)) {
      call(cluster, "stock", "{\"title\": \"Emma\", \"copies\": 4}");
      List<Runnable> faults =
          List.of(
              () -> {},
              () -> TypeScriptProjects.move(cluster, SHOP, "c"),
              () -> TypeScriptProjects.deployChanged(cluster, bundle),
              () -> cluster.ownerOf(SHOP).kill());
      String order = "{\"customer\": \"ann\", \"titles\": [\"Unwritten\", \"Emma\"]}";
      for (Runnable fault : faults) {
        fault.run();
        assertThat(call(cluster, "order", order)).hasToString("[\"Emma\"]");
      }

      assertThat(call(cluster, "order", order)).isEmpty();
      assertThat(call(cluster, "sales", "").valueStream().map(row -> row.at("/orders/id").asInt()))
          .containsExactly(1, 2, 3, 4);
    }
  }

  private static JsonNode call(Cluster cluster, String method, String arguments) {
    return cluster.edge("a").insist(SHOP.post(method, arguments).withKey(Keys.timed())).value();
  }
}
