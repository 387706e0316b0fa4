package io.tenure.system.clients;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The clients behind the real nginx and under the usual bundlers, with TLS and tokens. */
@Order(2)
class SurroundingsTest {
  @AutoClose private Cluster cluster;

  @BeforeAll
  void start() {
    NodeJs.prepare(TypeScriptPackageTest.FOLDER);
    cluster = Clusters.startIn(Clusters.emptyFolder("surroundings"), "--secure");
  }

  @Test
  void nginxIsInFront_theShippedConfigurationWorksAndWrongOnesAreNamed() throws IOException {
    NodeJs.requireTool("nginx", "PATH=$PATH:/usr/sbin command -v nginx");

    Path script = NodeJs.prepare("testing/system-tests/javascript").resolve("nginx.test.js");

    assertThat(run(script, cluster)).contains("pass 12");
  }

  @Test
  void theTypeScriptClientIsBundled_itCallsAndSubscribes() throws IOException {
    Path script = NodeJs.prepare("testing/bundlers").resolve("bundlers.test.js");

    assertThat(run(script, cluster)).contains("pass 12");
  }

  @Test
  void nginxIsInFrontOfTheShop_aSignedWebhookNeedsNoToken() throws IOException {
    NodeJs.requireTool("nginx", "PATH=$PATH:/usr/sbin command -v nginx");
    Path script = NodeJs.prepare("testing/system-tests/javascript").resolve("shop.test.js");
    Path jar = Program.repository().resolve("examples/shop/target/shop.jar");

    try (Cluster shop =
        Clusters.start("shop", "--secure", "--app=" + jar, "--config=webhook-secret=s3cret")) {
      assertThat(run(script, shop)).contains("pass 1");
    }
  }

  private static String run(Path script, Cluster cluster) throws IOException {
    JsonNode security =
        Json.parse(Files.readString(cluster.folder().resolve("cluster.json"))).get("security");
    List<String> command =
        List.of(
            "env",
            "EDGES=" + cluster.edges().stream().map(edge -> "" + edge.url()).collect(joining(",")),
            "CERTIFICATES=" + cluster.folder().resolve("security/https"),
            "NODE_EXTRA_CA_CERTS=" + security.get("ca").stringValue(),
            "TENURE_CA=" + security.get("ca").stringValue(),
            "TENURE_TOKEN=" + security.get("token").stringValue(),
            "TENURE_NO_BUILD=1",
            "node",
            script.toString());
    try (Program node =
        Program.start(cluster.folder().resolve(script.getFileName() + ".log"), command)) {
      // The script limits its own waits.
      node.handle().onExit().join();
      assertThat(node.awaitExit()).as(node.output()).isZero();
      return node.output();
    }
  }
}
