package io.tenure.system.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ReadmeTest extends OnSharedCluster {
  private static final Pattern DEFAULT_EDGE =
      Pattern.compile("(localhost|127\\.0\\.0\\.1):740([0-2])");
  private static final Pattern CURL = Pattern.compile("(?m)^(?:\\$ )?(curl (?:.*\\\\\\n)*.*)");

  @Test
  void curlExamplesAreRun_eachSucceeds() throws IOException {
    String readme = Files.readString(Program.repository().resolve("README.md"));
    List<String> examples = CURL.matcher(readme).results().map(match -> match.group(1)).toList();
    Path log = Clusters.emptyFolder("readme").resolve("curl.log");

    assertThat(examples).isNotEmpty();
    for (String example : examples) {
      String command =
          DEFAULT_EDGE
              .matcher(
                  example.replaceFirst("curl", "curl --fail --silent --show-error --noproxy '*'"))
              .replaceAll(
                  match ->
                      CLUSTER.edges().get(Integer.parseInt(match.group(2))).url().getAuthority());
      try (Program curl = Program.start(log, List.of("sh", "-c", command))) {
        assertThat(curl.awaitExit()).as("%s%n%s", example, curl.output()).isZero();
      }
    }
  }
}
