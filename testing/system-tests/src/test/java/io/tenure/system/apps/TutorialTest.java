package io.tenure.system.apps;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Markdown;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Folders;
import io.tenure.testkit.Json;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/tutorial.md as a reader would, in a folder outside the repository. That tests {@code
 * new}, the project that it makes, and {@code dev --app} with its reloads and logs.
 */
@Order(2)
class TutorialTest {
  private static final List<String> NODES = List.of("a-node-1", "b-node-1", "c-node-1");
  private static final Pattern SOURCE_FILE = Pattern.compile("`(src/[\\w/]+\\.java)`:\\s*$");

  private final Path data = Clusters.emptyFolder("tutorial");
  private Path workspace;
  private Path project;
  private Terminals terminals;
  private int port;

  @Test
  void everyStepIsFollowed_eachGivesWhatThePageShows(@TempDir Path temporary) throws IOException {
    workspace = Files.createDirectory(temporary.resolve("my projects"));
    project = workspace.resolve("auction");
    try (Ports ports = Ports.reserve();
        var opened = new Terminals(data)) {
      terminals = opened;
      port = ports.first();
      terminals.prepare("export TENURE_EDGES=http://127.0.0.1:" + port);
      for (Markdown.Block block : Markdown.blocksOf("docs/tutorial.md", port)) {
        follow(block);
      }
      runTheReferencesExample();
      runTheExamplesOfMessages();
    } finally {
      // The logs stay, for whoever has to explain a failure; the data, which is large, goes.
      NODES.forEach(node -> Folders.emptied(data.resolve(node)));
      Folders.emptied(data.resolve("node-scratch"));
    }
  }

  private void follow(Markdown.Block block) throws IOException {
    switch (block.language()) {
      case "java" -> Files.writeString(fileNamedBefore(block), block.text());
      case "diff" -> patch(fileNamedBefore(block), block.text());
      case "text" -> terminals.await(block.text().lines().toList());
      case "console" -> {
        for (String exchange : block.text().substring(2).split("\\n\\$ ", -1)) {
          List<String> lines = exchange.lines().toList();
          type(lines.getFirst(), lines.subList(1, lines.size()));
        }
      }
      default -> throw new AssertionError("no test runs this block:\n" + block.text());
    }
  }

  private void type(String command, List<String> expected) throws IOException {
    if (command.equals("cd ..")) {
      terminals.prepare("cd '" + workspace + "'");
    } else if (command.matches("(cd|export) .*")) {
      terminals.prepare(command);
    } else if (command.startsWith("tenure dev")) {
      String smallJvms = String.join(" ", Clusters.SMALL_JVMS);
      terminals.leaveRunning(
          "%s --data '%s' --port %d %s".formatted(command, data, port, smallJvms));
      terminals.await(expected);
    } else if (command.startsWith("tenure watch")) {
      terminals.leaveRunning(command);
      terminals.await(expected);
    } else if (command.startsWith("sleep")) {
      awaitLatestJar();
    } else if (command.startsWith("kill")) {
      assertThat(terminals.shown()).as("reloads keep sockets open").doesNotContain("was lost");
      var cluster = Json.parse(Files.readString(data.resolve("cluster.json")));
      terminals.run(command.replace("PID", cluster.at("/nodes/0/pid").toString()), expected);
    } else {
      terminals.run(command, expected);
    }
  }

  /** A reader's pause is not enough on a busy machine. dev notes each build once it is in force. */
  private void awaitLatestJar() throws IOException {
    var built = Files.getLastModifiedTime(project.resolve("target/auction.jar"));
    Patience.await("the reload")
        .until(() -> Files.getLastModifiedTime(data.resolve("dev.build")).compareTo(built) > 0);
  }

  /** It needs a project and a cluster, and these are at hand. The first node is dead by now. */
  private void runTheReferencesExample() throws IOException {
    String page = "docs/objects.md";
    Files.writeString(
        project.resolve("src/main/java/TodoList.java"), Markdown.firstBlock(page, "java", port));
    terminals.run("mvn --quiet package -DskipTests", List.of());
    terminals.await(List.of("b-node-1 | Reloaded…todo-list]", "c-node-1 | Reloaded…todo-list]"));
    follow(new Markdown.Block("", "console", Markdown.firstBlock(page, "console", port + 1)));
  }

  /**
   * Their own tests run first, with those of the recipes. The cluster has no payment provider, so
   * the effect has to fail.
   */
  private void runTheExamplesOfMessages() throws IOException {
    for (String page : List.of("docs/messages.md", "docs/http.md", "docs/recipes.md")) {
      for (Markdown.Block block : Markdown.blocksOf(page, port)) {
        if (block.language().equals("java")) {
          follow(block);
        }
      }
    }
    terminals.run("mvn --quiet package -Dtest=ShopTest,InvoiceTest,RecipesTest", List.of());
    terminals.await(List.of("b-node-1 | Reloaded…wallet]", "c-node-1 | Reloaded…wallet]"));
    var edge = new Client(URI.create("http://127.0.0.1:" + (port + 1)));
    var ann = new Name("wallet", "ann");
    var order = new Name("order", "1");
    edge.insist(order.post("checkOut", "{\"cents\": 500}").withKey("order"));
    edge.insist(ann.post("pay", "{\"to\": \"bob\", \"amount\": 40}").withKey("fits"));
    edge.insist(ann.post("pay", "{\"to\": \"bob\", \"amount\": 20}").withKey("comes-back"));

    Patience.await("the refund").until(() -> edge.insist(ann.get("balance")).value().asInt() == 60);
    Call wealth = new Name("family", "smiths").post("wealth", "{\"members\": [\"ann\", \"bob\"]}");
    assertThat(edge.insist(wealth.withKey("sum")).value().asInt()).isEqualTo(200);
    terminals.await(
        List.of("…an effect of order failed: nothing is configured under the name 'payments'…"));
  }

  private Path fileNamedBefore(Markdown.Block block) {
    return project.resolve(
        SOURCE_FILE.matcher(block.prose()).results().findFirst().orElseThrow().group(1));
  }

  static void patch(Path file, String diff) throws IOException {
    String before = diff.replaceAll("(?m)^\\+.*\\n", "").replaceAll("(?m)^[- ]", "");
    String after = diff.replaceAll("(?m)^-.*\\n", "").replaceAll("(?m)^[+ ]", "");
    assertThat(file).content().containsOnlyOnce(before);
    Files.writeString(file, Files.readString(file).replace(before, after));
  }
}
