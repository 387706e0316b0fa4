package io.tenure.system.backup;

import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Node;
import io.tenure.testkit.Program;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(3)
class RefusedCodeTest {
  private final Path work = Clusters.emptyFolder("refused-code-commands");
  private final Commands tenure = new Commands(work, List.of());
  private final Path backup = work.resolve("backup");

  @Test
  void theNewHostsDoNotAcceptTheBackupsCode_theRestoreSaysSoAndFails() {
    try (Cluster old = Clusters.start("refused-code-old")) {
      tenure.succeed(
          "deploy", "examples/quillroom/target/quillroom.jar", "--url=" + old.edge("a").url());
      tenure.succeed("backup", backup, urlOf(old));
    }
    List<Program> strict = new ArrayList<>();
    try (Cluster restored = Clusters.start("refused-code-new", "--await-restore")) {
      restored.kill(restored.nodes());
      for (Node node : restored.nodes()) {
        var command = new ArrayList<>(node.command());
        command.remove("--accept-unsigned-deploys");
        strict.add(Program.start(work.resolve(node.id() + ".log"), command));
      }

      for (int run = 0; run < 2; run++) {
        assertThat(tenure.fail("restore", backup, "--replace", "--patience=5m", urlOf(restored)))
            .contains("cannot run the cluster's deployment")
            .doesNotContain("The cluster serves");
      }
    } finally {
      strict.forEach(Program::close);
    }
  }
}
