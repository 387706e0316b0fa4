package io.tenure.system.apps;

import static io.tenure.system.Problems.assertRefused;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Order(2)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UserJarTest {
  @AutoClose private final Cluster cluster;
  private final Client edge;

  UserJarTest() throws IOException {
    Path folder = Clusters.emptyFolder("user-jar");
    Path jar = TestJars.write(folder.resolve("notebook.jar"), Map.of(), Notebook.class);
    cluster = Clusters.startIn(folder, "--app=" + jar, "--node-option=--idle-release=2s");
    edge = cluster.edge("a");
  }

  @Test
  void largeObjectIsReleased_itsCellMapAndLogComeBackFromStorage() {
    Name notebook = Name.fresh("notebook");
    edge.insist(notebook.post("writeMany", "{\"count\": 2000}").withKey(Keys.opaque())).value();
    Patience.await("the release")
        .until(() -> cluster.admin().placementOf(notebook).owner().isEmpty());

    assertJson(
        edge.send(notebook.get("pagesAfter?title=01500&limit=2")).value(),
        "{\"01501\": \"page 1501\", \"01502\": \"page 1502\"}");
    assertJson(
        edge.send(notebook.get("summary")).value(),
        "{\"edits\": 2000, \"lastTitles\": [\"01998\", \"01999\"], \"lastEvent\": 2000}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "refuse  | {}           | 409 | rejected",
        "crash   | {}           | 500 | object_failed",
        "recurse | {\"depth\": 0} | 500 | object_failed",
        "cheat   | {}           | 500 | object_failed"
      })
  void codeThrowsAfterWriting_theTurnIsRolledBack(
      String method, String arguments, int status, String code) {
    Name notebook = Name.fresh("notebook");
    edge.send(write(notebook, "before")).value();
    try (Socket socket = edge.open(notebook)) {
      assertHello(socket, 1);

      Reply reply = edge.send(notebook.post(method, arguments));

      assertRefused(reply, status, code);
      assertThat(reply.body()).doesNotContain("secret");
      assertUnspoilt(notebook);
      assertJson(assertEvent(socket, 2), "\"after\"");
    }
  }

  /** Last, since the thread that backtracks is never seen again. */
  @Test
  @Order(Integer.MAX_VALUE)
  void codeNeverReturns_costsThatObjectAlone() {
    Name neighbour = Name.fresh("notebook");
    Reply before = edge.send(write(neighbour, "page"));
    var stuck = new HashMap<Name, CompletableFuture<Reply>>();
    for (String method : List.of("spin", "sleep", "backtrack")) {
      Name notebook = new Name("notebook", method);
      assertThat(edge.send(write(notebook, "before")).owner()).isEqualTo(before.owner());
      stuck.put(notebook, edge.sendAsync(notebook.post(method, "{}")));
    }

    int servedMeanwhile = 0;
    while (!stuck.values().stream().allMatch(CompletableFuture::isDone)) {
      Reply reply = edge.send(write(neighbour, "page"));
      assertThat(reply.value().intValue()).isEqualTo(2 + servedMeanwhile++);
      assertThat(reply.epoch()).isEqualTo(before.epoch());
      Patience.letPass(Duration.ofMillis(20));
    }

    assertThat(servedMeanwhile).as("calls that did not wait for the stuck ones").isGreaterThan(5);
    stuck.forEach(
        (notebook, reply) -> {
          assertRefused(reply.join(), 500, "object_failed");
          try (Socket socket = edge.open(notebook)) {
            assertHello(socket, 1);
          }
        });
    // The third is kept from running for a while, since its thread could not be stopped.
    assertUnspoilt(new Name("notebook", "spin"));
    assertUnspoilt(new Name("notebook", "sleep"));
    assertThat(cluster.nodes()).allMatch(Node::isAlive);
  }

  private void assertUnspoilt(Name notebook) {
    assertJson(edge.send(write(notebook, "after")).value(), "2");
    assertJson(
        edge.send(notebook.get("summary")).value(),
        "{\"edits\": 2, \"lastTitles\": [\"before\", \"after\"], \"lastEvent\": 2}");
    assertJson(edge.send(notebook.get("pagesAfter?title=c&limit=9")).value(), "{}");
  }

  private static Call write(Name notebook, String title) {
    return notebook.post("write", Json.object().put("title", title).put("text", "").toString());
  }
}
