package io.tenure.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(2)
class BrowserTest {
  private static final String FOLDER = "examples/quillroom/web-tests";
  private static final Pattern PAGE = Pattern.compile("whiteboard at (http://\\S+)");

  @Test
  void pageIsChecked_itIsFormattedAndItsCopyOfTheClientIsCurrent() {
    NodeJs.prepare(FOLDER);

    NodeJs.npm(FOLDER, "run", "check");
  }

  @Test
  void twoChromiumPagesShareARoom_itCarriesOnWhenItsOwnerIsFrozenOrKilled() throws IOException {
    NodeJs.requireTool("Chromium", "command -v chromium || command -v chromium-browser");
    Path script = NodeJs.prepare(FOLDER).resolve("two-pages.test.js");
    try (Cluster cluster = Clusters.start("browser")) {
      Patience.await("the page's address").until(() -> PAGE.matcher(cluster.dev().output()).find());
      String url = PAGE.matcher(cluster.dev().output()).results().findAny().orElseThrow().group(1);

      List<String> command = List.of("env", "QUILLROOM_URL=" + url, "node", script.toString());
      try (Program node = Program.start(cluster.folder().resolve("browser.log"), command)) {
        // The script limits each of its own waits, and may take longer than any one of them.
        node.handle().onExit().join();
        assertThat(node.awaitExit()).as(node.output()).isZero();
        assertThat(node.output()).contains("pass 4");
      }

      assertThat(
              Json.parse(Files.readString(cluster.folder().resolve("cluster.json"))).get("nodes"))
          .as("cluster.json names the restarted node's new process")
          .allMatch(node -> ProcessHandle.of(node.get("pid").asLong()).isPresent());
    }
  }
}
