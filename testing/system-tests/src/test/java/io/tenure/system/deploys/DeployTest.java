package io.tenure.system.deploys;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.system.apps.Notebook;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** One cluster goes through deploys, a rollout, rollbacks, faults and a restore, in this order. */
@Order(2)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeployTest {
  private static final List<String> REGIONS = List.of("a", "b", "c");
  private static final List<Name> NAMES =
      IntStream.range(0, 30).mapToObj(i -> new Name("edition", "n" + i)).toList();

  private final Path folder = Clusters.emptyFolder("deploy");
  @AutoClose private final Cluster cluster;
  private final Editions commands;

  DeployTest() throws IOException {
    cluster = Clusters.startIn(folder, "--app=" + Editions.jar(folder, 1));
    commands = new Editions(folder, cluster.edge("a"));
    for (int i = 0; i < NAMES.size(); i++) {
      cluster
          .edge(REGIONS.get(i % 3))
          .insist(NAMES.get(i).post("add", "{}").withKey("first"))
          .value();
    }
  }

  @Test
  @Order(1)
  void deployUnderLoad_failsNoCallClosesNoSocketAndNeverGoesBack() throws Exception {
    var leastVersion = new AtomicInteger(1);
    var isOver = new AtomicBoolean();
    try (Socket socket = cluster.edge("b").open(NAMES.getFirst());
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(socket.nextInFeed().get("seq").intValue()).isOne();
      List<Future<Long>> counts =
          NAMES.subList(0, 6).stream()
              .map(name -> threads.submit(() -> keepAdding(name, leastVersion, isOver)))
              .toList();
      try {
        commands.succeed("deploy", Editions.jar(folder, 2));
        leastVersion.set(2);
        assertEverywhere(2);
      } finally {
        isOver.set(true);
      }
      for (Future<Long> count : counts) {
        assertThat(count.get()).isGreaterThan(2);
      }
      for (long event = 2; event <= counts.getFirst().get(); event++) {
        assertThat(socket.nextInFeed().get("data").longValue()).isEqualTo(event);
      }
      socket.call(1, "get", "{}");
      assertThat(socket.nextAnswer().at("/value/version").intValue()).isEqualTo(2);
    }
  }

  /** No call is repeated, so a single failure fails the test. Returns the last count. */
  private long keepAdding(Name object, AtomicInteger leastVersion, AtomicBoolean isOver) {
    Client edge = cluster.edge("c");
    Map<Long, Integer> versionsByEpoch = new HashMap<>();
    long count = 1;
    int version = 1;
    for (long round = 1; !isOver.get(); round++) {
      int least = Math.max(version, leastVersion.get());
      JsonNode callee =
          edge.send(object.post("addWith", "{\"other\": \"of-%s\"}".formatted(object.name())))
              .value();
      assertThat(callee.get("count").longValue()).isEqualTo(round);
      assertThat(callee.get("version").intValue()).isGreaterThanOrEqualTo(least);
      Reply reply = edge.send(object.post("add", "{}"));
      count += 2;
      version = reply.value().get("version").intValue();
      assertThat(reply.value().get("count").longValue()).isEqualTo(count);
      assertThat(version).isGreaterThanOrEqualTo(least);
      assertThat(versionsByEpoch.put(reply.epoch(), version)).isIn(null, version);
      Patience.letPass(Duration.ofMillis(10));
    }
    return count;
  }

  @Test
  @Order(2)
  void bundleCannotLoadOrLacksAStoredType_isRefusedAndNothingChanges() throws IOException {
    Path twins =
        TestJars.write(folder.resolve("twins.jar"), Map.of(), Edition.class, RenamedEdition.class);
    Path other = TestJars.write(folder.resolve("other.jar"), Map.of(), Notebook.class);

    assertThat(commands.refusalOf(twins)).contains("would both be the type 'edition'");
    assertThat(commands.refusalOf(other)).contains("--without edition");
    assertThat(
            cluster.edge("a").send(Call.of("DELETE", "/v1/admin/objects/.code/registry")).status())
        .isEqualTo(403);
    assertEverywhere(2);
  }

  @Test
  @Order(3)
  void rollout_reachesItsShareOfTheNamesUntilItIsRolledBack() throws IOException {
    commands.succeed("deploy", Editions.jar(folder, 3), "--percent=40");

    List<Integer> versions =
        NAMES.stream().map(it -> Editions.versionAt(cluster.edge("b"), it)).toList();
    assertThat(versions).containsOnly(2, 3);
    assertThat(Collections.frequency(versions, 3)).isBetween(6, 18);
    Patience.await("the hosts' reports")
        .until(
            () -> commands.run("status").output(),
            text ->
                text.matches(
                    "(?s).*Code on a-node-1.*c-node-1: deployment 2: \\w{12}, and \\w{12} for 40% of the names.*"));

    commands.succeed("deploy", "--rollback");
    assertEverywhere(2);
  }

  @Test
  @Order(4)
  void hostIsFrozenDuringADeployOrRestartsEmptyWithItsOldJar_runsOnlyTheNewCode()
      throws IOException {
    Node frozen = cluster.node("c-node-1");
    frozen.freeze();
    assertThat(commands.succeed("deploy", Editions.jar(folder, 4))).contains("c-node-1");
    // These wait in its sockets, and are the first thing that it sees when it wakes.
    List<CompletableFuture<Reply>> early =
        Stream.concat(NAMES.stream(), Stream.of(Name.fresh("edition")))
            .map(it -> frozen.client().sendAsync(it.get("get")))
            .toList();
    frozen.thaw();
    assertThat(early.stream().map(CompletableFuture::join))
        .allMatch(
            reply ->
                reply.isOk() ? reply.value().get("version").intValue() == 4 : reply.isRetryable());
    frozen.awaitReady();
    assertEverywhere(4);

    Node emptied = cluster.node("b-node-1");
    emptied.kill();
    emptied.wipe();
    cluster.restartTheDead();
    Patience.await("an object on the restarted host")
        .until(
            () -> {
              Reply reply =
                  cluster.edge("b").insist(Name.fresh("edition").post("add", "{}").withKey("k"));
              assertThat(reply.value().get("version").intValue()).isEqualTo(4);
              return reply.owner().equals(emptied.id());
            });
    try (var copies = Files.list(cluster.node("a-node-1").data().resolve("code"))) {
      assertThat(copies).hasSize(1);
    }
  }

  @Test
  @Order(5)
  void classIsRenamedAndTheClusterRestored_itsCodeAndTheVersionBeforeAreThere() throws IOException {
    commands.succeed(
        "deploy", TestJars.write(folder.resolve("renamed.jar"), Map.of(), RenamedEdition.class));
    commands.succeed("backup", folder.resolve("backup"));
    cluster.kill(cluster.nodes());

    try (Cluster restored = Clusters.start("deploy-restored", "--await-restore")) {
      var there = new Editions(restored.folder(), restored.edge("a"));
      there.succeed("restore", folder.resolve("backup"), "--replace");
      assertThat(restored.edge("b").insist(NAMES.getLast().get("count")).value().intValue())
          .isOne();

      there.succeed("deploy", "--rollback");
      assertThat(Editions.versionAt(restored.edge("c"), NAMES.getLast())).isEqualTo(4);
    }
  }

  private void assertEverywhere(int version) {
    for (Client edge : cluster.edges()) {
      assertThat(Editions.versionAt(edge, Name.fresh("edition"))).isEqualTo(version);
      assertThat(NAMES.stream().map(it -> Editions.versionAt(edge, it))).containsOnly(version);
    }
  }
}
