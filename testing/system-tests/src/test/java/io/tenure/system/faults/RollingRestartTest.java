package io.tenure.system.faults;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.post;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Each node in turn gets SIGTERM, and is started again. How long calls wait is for a benchmark. */
@Order(2)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RollingRestartTest {
  private static final int SERVICE_RESTART = 1012;
  private static final Duration PAUSE = Duration.ofMillis(20);

  @AutoClose private final Cluster cluster = Clusters.start("rolling-restart", Clusters.FAR_APART);
  private final Map<Name, Long> totals = new HashMap<>();

  @Test
  void everyNodeRestartsInTurn_noCallFailsAndAllIsHandedOver() throws IOException {
    restartInTurn(Node::restart);
  }

  /** It comes last, because this build cannot run the cluster afterwards. */
  @Test
  @Order(Integer.MAX_VALUE)
  void nodesAreUpgradedInTurn_anIncompatibleBuildIsRefusedAndACompatibleOneFailsNoCall(
      @TempDir Path scratch) throws IOException {
    String incompatible = NextRelease.incompatible(scratch);
    String compatible = NextRelease.compatible(scratch);
    Node first = cluster.nodes().getFirst();
    first.terminate();
    first.awaitEnd();

    first.restartFrom(incompatible);

    for (Node node : cluster.nodes()) {
      Patience.await("the reason in the log of " + node)
          .until(() -> Files.readString(node.log()).contains("cannot share a cluster"));
    }
    // A node takes links before it opens its HTTP port.
    Patience.await("the reason in /readyz")
        .ignoreExceptionsInstanceOf(UncheckedIOException.class)
        .until(() -> first.client().get("/readyz").body().contains("protocol version"));
    first.kill();
    cluster.restartTheDead();

    restartInTurn(node -> node.restartFrom(compatible));

    assertThatThisBuildIsNowRefusedAt(first);
  }

  /** Its own data folder stops it. With an empty folder, its peers do. */
  private void assertThatThisBuildIsNowRefusedAt(Node node) throws IOException {
    Patience.await("the next format")
        .until(
            () -> {
              String status = node.client().get("/v1/admin/status").body();
              return status.contains("\"live\":true") && !status.contains("upgrade is unfinished");
            });
    node.kill();
    node.restart();
    node.awaitEnd();
    assertThat(Files.readString(node.log())).containsPattern("data folder .* Use a later release");

    node.wipe();
    node.restart();
    Patience.await("the reason in /readyz")
        .ignoreExceptionsInstanceOf(UncheckedIOException.class)
        .until(() -> node.client().get("/readyz").body().contains("protocol version"));
  }

  private void restartInTurn(Consumer<Node> restart) throws IOException {
    cluster.awaitLeadersAtHome();
    List<Node> nodes = cluster.nodes();
    for (Node node : nodes) {
      Client other = nodes.get((nodes.indexOf(node) + 1) % nodes.size()).client();
      Name counter = Name.fresh("counter");
      assertThat(other.send(add(counter, 0).withHome(node.region())).isOk()).isTrue();
      assertThat(cluster.ownerOf(counter)).isEqualTo(node);
      totals.put(counter, 0L);

      int logged = Files.readString(node.log()).length();
      restartUnderLoad(node, other, restart);

      assertThat(Files.readString(node.log()).substring(logged))
          .contains("All leases are handed", "All groups are handed", "All clients are handed")
          .doesNotContain("TENANCY_ENDED");
    }
  }

  private void restartUnderLoad(Node node, Client other, Consumer<Node> restart) {
    Name chat = Name.fresh("chat");
    try (Socket leaving = node.client().open(chat);
        Socket staying = other.open(chat)) {
      assertHello(leaving, 0);
      assertHello(staying, 0);

      node.terminate();
      Patience.await("a failing /readyz")
          .until(() -> node.client().get("/readyz").body().contains("stopping"));
      while (node.isAlive()) {
        addToAllThrough(other);
      }

      assertThat(leaving.awaitCloseCode()).isEqualTo(SERVICE_RESTART);
      assertThat(cluster.admin().shards())
          .isNotEmpty()
          .allSatisfy(shard -> assertThat(shard.leader()).isPresent());
      assertThat(other.send(post(chat, "still here")).isOk()).isTrue();
      assertEvent(staying, 1);
    }
    restart.accept(node);
    do {
      addToAllThrough(other);
    } while (!node.isReady());
  }

  /** Nothing is ever tried twice. */
  private void addToAllThrough(Client edge) {
    totals.replaceAll(
        (counter, total) -> {
          long answer = edge.send(add(counter, 1).withKey(Keys.timed())).value().longValue();
          assertThat(answer).isEqualTo(total + 1);
          return answer;
        });
    Patience.letPass(PAUSE);
  }
}
