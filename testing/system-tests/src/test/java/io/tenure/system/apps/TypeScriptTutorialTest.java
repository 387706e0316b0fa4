package io.tenure.system.apps;

import io.tenure.system.Clusters;
import io.tenure.system.Markdown;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Json;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/tutorial-typescript.md as a reader would who has only the release archive. Then it
 * builds the classes that the other pages show.
 */
@Order(2)
class TypeScriptTutorialTest {
  private static final Pattern SOURCE_FILE = Pattern.compile("`(\\w+/[\\w.]+\\.ts)`:\\s*$");
  private static final List<String> PAGES_WITH_CLASSES =
      List.of("objects", "messages", "sql", "http", "raw-sockets", "instances", "durable-objects");

  @TempDir private Path temporary;
  private Path workspace;
  private Path project;
  private Path data;
  private Terminals terminals;
  private int port;

  @Test
  void everyStepIsFollowed_eachGivesWhatThePageShows() throws IOException {
    NodeJs.requireTool("Node with npm", "command -v npm");
    workspace = temporary.resolve("my projects");
    project = workspace.resolve("auction");
    data = temporary.resolve("data");
    try (Ports ports = Ports.reserve();
        var opened = new Terminals(Clusters.emptyFolder("typescript-tutorial"))) {
      terminals = opened;
      port = ports.first();
      terminals.prepare("export TENURE_EDGES=http://127.0.0.1:" + port);
      terminals.prepare("export npm_config_prefer_offline=true npm_config_audit=false");
      unpackRelease();
      for (Markdown.Block block : Markdown.blocksOf("docs/tutorial-typescript.md", port)) {
        follow(block);
      }
      buildTheOtherPagesClasses();
    }
  }

  private void unpackRelease() throws IOException {
    Path release = Files.createDirectories(workspace.resolve("tenure"));
    terminals.run(
        "archive=$(./tenure release typescript)\ntar -xzf \"$archive\" --strip-components=1 -C '%s'\nrm \"$archive\""
            .formatted(release),
        List.of());
    terminals.prepare("cd '" + release + "'");
  }

  private void follow(Markdown.Block block) throws IOException {
    switch (block.language()) {
      case "ts" -> Files.writeString(fileNamedBefore(block), block.text());
      case "diff" -> TutorialTest.patch(fileNamedBefore(block), block.text());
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
    if (command.matches("(cd|export) .*")) {
      terminals.prepare(command);
    } else if (command.startsWith("tenure dev")) {
      String smallJvms = String.join(" ", Clusters.SMALL_JVMS);
      terminals.leaveRunning(
          "%s --data '%s' --port %d %s".formatted(command, data, port, smallJvms));
      terminals.await(expected);
    } else if (command.startsWith("sleep")) {
      // A reader's pause is not enough on a busy machine. dev notes each build once it is in force.
      var saved = Files.getLastModifiedTime(project.resolve("src/auction.ts"));
      Patience.await("the reload")
          .until(() -> Files.getLastModifiedTime(data.resolve("dev.build")).compareTo(saved) > 0);
    } else if (command.startsWith("kill")) {
      var cluster = Json.parse(Files.readString(data.resolve("cluster.json")));
      terminals.run(command.replace("PID", cluster.at("/nodes/0/pid").toString()), expected);
    } else {
      terminals.run(command, expected);
    }
  }

  private void buildTheOtherPagesClasses() throws IOException {
    int count = 0;
    for (String page : PAGES_WITH_CLASSES) {
      for (Markdown.Block block : Markdown.blocksOf("docs/" + page + ".md", port)) {
        if (block.language().equals("ts") && block.text().contains("export class")) {
          Files.writeString(project.resolve("src/example%d.ts".formatted(++count)), block.text());
          Files.writeString(
              project.resolve("src/index.ts"),
              "export * from './example%d';%n".formatted(count),
              StandardOpenOption.APPEND);
        }
      }
    }
    String types = "auction, chat, counter, library, order, page, room, ticker, todo-list, wallet";
    terminals.run("npm run build", List.of("Built…" + types + "."));
  }

  private Path fileNamedBefore(Markdown.Block block) {
    return project.resolve(
        SOURCE_FILE.matcher(block.prose()).results().findFirst().orElseThrow().group(1));
  }
}
