package io.tenure.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Node;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that check clients' tokens, and have no admin token, close their admin paths to all. */
class InitWithoutAdminTokenTest {
  private final Path scratch = Clusters.emptyFolder("init-token-scratch");
  private int commandsRun;

  @Test
  void devFoundsTheCluster_andSoDoesInitWithTheNodesOwnToken_whichOpensNothingElse()
      throws IOException {
    Path secret = Files.writeString(scratch.resolve("jwt.secret"), "0123456789abcdef".repeat(4));
    try (Cluster cluster =
        Clusters.start("init-token", "--node-option=--jwt-secret-file=" + secret)) {
      List<Node> nodes = cluster.nodes();
      Node node = nodes.getFirst();
      cluster.kill(nodes);
      nodes.forEach(Node::wipe);
      nodes.forEach(each -> each.restartWith("--cluster-id="));
      Path token = node.data().resolve("init.token");
      String ownToken = "--admin-token-file=" + token;

      assertThat(outputOf(node, 1, "init", "--patience=2m")).contains("init.token");
      assertThat(outputOf(node, 1, "init", "--admin-token-file=" + secret)).contains("init.token");
      String founded = outputOf(node, 0, "init", ownToken, "--patience=2m");

      nodes.forEach(Node::awaitReady);
      assertThat(founded).contains(outputOf(node, 0, "cluster-id", ownToken).strip());
      assertThat(outputOf(node, 1, "vouch", ownToken)).contains("this path needs a token");
      assertThat(Files.getPosixFilePermissions(token))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  private String outputOf(Node node, int expectedStatus, String... command) {
    var arguments = new ArrayList<>(List.of(command));
    arguments.add("--url=" + node.client().url());
    Path log = scratch.resolve("command-%d.log".formatted(++commandsRun));
    try (Program program = Program.tenure(log, arguments)) {
      assertThat(program.awaitExit()).as(program::output).isEqualTo(expectedStatus);
      return program.output();
    }
  }
}
