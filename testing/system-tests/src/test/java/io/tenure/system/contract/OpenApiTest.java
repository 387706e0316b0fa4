package io.tenure.system.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class OpenApiTest extends OnSharedCluster {
  private static final String TOOLS = "testing/system-tests/javascript";

  private final JsonNode document = edge.insist(Call.of("GET", "/v1/openapi.json")).value();

  @Test
  void edgeIsAsked_itDescribesTheDeployedTypes() {
    assertThat(document.findValuesAsString("operationId"))
        .contains("counter.add", "counter.get", "chat.history", "board.put", "register.cas");
  }

  /** That of the server itself has to be valid, but need not follow the stricter rules of style. */
  @Test
  void handWrittenDocumentIsLinted_itHasNoError() {
    NodeJs.prepare(TOOLS);

    assertThat(NodeJs.npm(TOOLS, "run", "lint-openapi", "--", "server")).contains("valid");
  }

  @Test
  void documentIsLinted_itHasNoErrorOrWarning() throws IOException {
    NodeJs.prepare(TOOLS);
    Path file = Clusters.emptyFolder("openapi").resolve("openapi.json");
    Files.writeString(file, document.toPrettyString());

    assertThat(NodeJs.npm(TOOLS, "run", "lint-openapi", "--", file.toString())).contains("valid");
  }
}
