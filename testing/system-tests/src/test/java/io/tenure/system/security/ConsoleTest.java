package io.tenure.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.NodeJs;
import io.tenure.testkit.Json;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The web console in Chromium, over TLS and with tokens. */
class ConsoleTest extends OnSecureCluster {
  @Test
  void operatorSignsIn_seesTheClusterAndItsObjects() throws IOException {
    NodeJs.requireTool("Chromium", "command -v chromium || command -v chromium-browser");
    Path script = NodeJs.prepare("examples/quillroom/web-tests").resolve("console.test.js");
    JsonNode security =
        Json.parse(Files.readString(CLUSTER.folder().resolve("cluster.json"))).get("security");
    List<String> command =
        List.of(
            "env",
            "EDGE=" + CLUSTER.edge("a").url(),
            "TOKEN=" + security.get("token").stringValue(),
            "ADMIN_TOKEN=" + security.get("adminToken").stringValue(),
            "node",
            script.toString());

    try (Program node = Program.start(CLUSTER.folder().resolve("console.log"), command)) {
      // The script limits each of its own waits, and may take longer than any one of them.
      node.handle().onExit().join();
      assertThat(node.awaitExit()).as(node.output()).isZero();
      assertThat(node.output()).contains("pass 5");
    }
  }
}
