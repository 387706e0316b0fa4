package io.tenure.system.clients;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Markdown;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Runs the unmodified y-websocket client from npm against a cluster. */
@Order(2)
class YjsTest {
  @AutoClose private Cluster cluster;
  private Path scripts;

  @BeforeAll
  void start() {
    scripts = NodeJs.prepare("testing/system-tests/javascript");
    cluster = Clusters.start("yjs");
  }

  @BeforeEach
  void heal() {
    cluster.restartTheDead();
  }

  @Test
  void clusterIsHealthy_editsAwarenessAndLimitsBehaveAsDocumented() {
    String edges = cluster.edges().stream().map(edge -> "" + edge.url()).collect(joining(","));
    var command = List.of("env", "EDGES=" + edges, "node", "" + scripts.resolve("yjs.test.js"));
    try (Program node = Program.start(cluster.folder().resolve("healthy.log"), command)) {
      // The script limits each of its own waits, and may take longer than any one of them.
      node.handle().onExit().join();
      assertThat(node.awaitExit()).as(node.output()).isZero();
      assertThat(node.output()).containsPattern("pass [1-9]");
    }
  }

  @Test
  void ownerDiesAndLaterEveryNode_noEditIsLostAndANewClientGetsAllFromStorage() throws IOException {
    Name room = Name.fresh("yjs");
    Path result = cluster.folder().resolve("result.json");
    try (Program editors = run("edit", room, result, "a", "b", "c")) {
      awaitEdits(editors);
      cluster.ownerOf(room).kill();
      Patience.await("another owner")
          .until(
              () -> cluster.admin().placementOf(room).owner().map(cluster::node),
              owner -> owner.filter(Node::isAlive).isPresent());
      cluster.restartTheDead();
      awaitEdits(editors);
      restartEverything();
      awaitEdits(editors);
      Files.createFile(result);
      assertThat(editors.awaitExit()).as(editors.output()).isZero();
    }

    // No client is left that could send the document again.
    restartEverything();
    try (Program newcomer = run("check", room, result, "b")) {
      assertThat(newcomer.awaitExit()).as(newcomer.output()).isZero();
    }
  }

  @Test
  void authorsWriteALargeDocumentAndItsOwnerDies_everyClientHasWhatTheyMeant() throws IOException {
    Name room = Name.fresh("yjs");
    Path harmIsOver = cluster.folder().resolve("harm-is-over");
    String script = scripts.resolve("yjs-authors.js").toString();
    var command =
        new ArrayList<>(List.of("node", script, room.name(), "" + harmIsOver, "1", "2000000"));
    cluster.edges().forEach(edge -> command.add(edge.url().toString()));
    try (Program authors = Program.start(cluster.folder().resolve("authors.log"), command)) {
      awaitEdits(authors);
      cluster.ownerOf(room).kill();
      cluster.restartTheDead();
      Files.createFile(harmIsOver);
      // The script limits each of its own waits, and may take longer than any one of them.
      authors.handle().onExit().join();
      assertThat(authors.awaitExit()).as(authors.output()).isZero();
    }
  }

  @Test
  void roomsAreDeletedAndANodeDies_noVersionOfTheClientBringsTheirContentBack() throws IOException {
    Path harmIsOver = cluster.folder().resolve("deletion-harm-is-over");
    String script = scripts.resolve("yjs-deletion.js").toString();
    var command = List.of("node", script, "" + harmIsOver, "" + cluster.edge("a").url());
    try (Program editors = Program.start(cluster.folder().resolve("deletion.log"), command)) {
      Patience.await("the deletions")
          .failFast(() -> assertThat(editors.isAlive()).as(editors.output()).isTrue())
          .until(() -> editors.output().contains("the rooms are deleted"));
      cluster.kill(cluster.region("a"));
      cluster.restartTheDead();
      Files.createFile(harmIsOver);
      assertThat(editors.awaitExit()).as(editors.output()).isZero();
    }
  }

  @Test
  void exampleInTheDocsIsRun_itSynchronises() throws IOException {
    String example = Markdown.firstBlock("docs/yjs.md", "js", cluster.edge("a").url().getPort());
    // A browser has its own WebSocket, and would not have to be told when to stop.
    String inNode =
        "import WebSocket from 'ws'; globalThis.WebSocket = WebSocket;\n"
            + example
            + "provider.on('sync', () => process.exit(0));";
    Path script = Files.createDirectories(scripts.resolve("target")).resolve("example.js");
    Files.writeString(script, inNode);

    Path log = cluster.folder().resolve("example.log");
    try (Program node = Program.start(log, List.of("node", script.toString()))) {
      assertThat(node.awaitExit()).as(node.output()).isZero();
      assertThat(node.output()).contains("hello");
    }
  }

  private void restartEverything() {
    cluster.kill(cluster.nodes());
    cluster.restartTheDead();
  }

  private static void awaitEdits(Program editors) {
    long goal = editors.output().lines().count() + 20;
    Patience.await("more edits")
        .failFast(() -> assertThat(editors.isAlive()).as(editors.output()).isTrue())
        .until(() -> editors.output().lines().count() >= goal);
  }

  private Program run(String mode, Name room, Path result, String... regions) {
    Path script = scripts.resolve("yjs-editors.js");
    var command = new ArrayList<>(List.of("node", "" + script, mode, room.name(), "" + result));
    List.of(regions).forEach(region -> command.add(cluster.edge(region).url().toString()));
    return Program.start(cluster.folder().resolve(mode + ".log"), command);
  }
}
