package io.tenure.system.typescript;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.system.TestJars;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The unmodified y-websocket client edits an application's own rooms, in both languages. */
class YjsRoomsTest {
  private static final Name ROOM = new Name("note", "busy");

  @Test
  void editorsAndTheRoomEditThroughADeployAMoveAndAFailover_allEndWithEveryEdit()
      throws IOException {
    Path script = NodeJs.prepare("testing/system-tests/javascript").resolve("yjs-own-rooms.js");
    String notebook = TypeScriptProjects.build("typescript/test/notebook", "yjs-rooms-build");
    Path folder = Clusters.emptyFolder("yjs-rooms");
    Path jar = TestJars.write(folder.resolve("pages.jar"), Map.of(), Page.class, Banker.class);
    Path harmIsOver = folder.resolve("harm-is-over");
    try (Cluster cluster = Clusters.startIn(folder, "--app=" + notebook, "--app=" + jar)) {
      var command = new ArrayList<>(List.of("node", script.toString(), harmIsOver.toString()));
      cluster.edges().forEach(edge -> command.add(edge.url().toString()));
      try (Program editors = Program.start(folder.resolve("editors.log"), command)) {
        awaitEdits(editors);
        TypeScriptProjects.deployChanged(cluster, notebook, jar.toString());
        awaitEdits(editors);
        TypeScriptProjects.move(cluster, ROOM, "c");
        awaitEdits(editors);
        cluster.ownerOf(ROOM).kill();
        awaitEdits(editors);
        cluster.restartTheDead();
        Files.createFile(harmIsOver);
        assertThat(editors.awaitExit()).as(editors::output).isZero();
      }
    }
  }

  @Test
  void randomEditsByIndexWithCompactionsAndRestores_theRoomHasWhatAPlainPeerHas() {
    Path script = NodeJs.prepare("testing/system-tests/javascript").resolve("yjs-peer.js");
    String notebook = TypeScriptProjects.build("typescript/test/notebook", "yjs-peer-build");
    Path folder = Clusters.emptyFolder("yjs-peer");
    try (Cluster cluster = Clusters.startIn(folder, "--app=" + notebook)) {
      String tenure = Program.repository().resolve("tenure").toString();
      String edge = cluster.edges().getFirst().url().toString();
      List<String> command = List.of("node", "" + script, tenure, "" + folder, edge, "7");
      try (Program editors = Program.start(folder.resolve("editors.log"), command)) {
        assertThat(editors.awaitExit()).as(editors::output).isZero();
      }
    }
  }

  private static void awaitEdits(Program editors) {
    long goal = editors.output().lines().count() + 10;
    Patience.await("more edits")
        .failFast(() -> assertThat(editors.isAlive()).as(editors::output).isTrue())
        .until(() -> editors.output().lines().count() >= goal);
  }
}
