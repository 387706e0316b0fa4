package io.tenure.system.commands;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** One story, with TLS and tokens on. The nodes are restarted with the commands in cluster.json. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class InitTest {
  private static final String NO_ID = "--cluster-id=";

  @AutoClose private final Cluster cluster = Clusters.start("init", "--secure");
  private final List<Node> nodes = cluster.nodes();
  private final Node first = nodes.getFirst();
  private final Node last = nodes.getLast();
  private final Name counter = Name.fresh("counter");
  private int commandsRun;

  @Test
  @Order(1)
  void theClusterExists_initIsRefused_andChangesNothing() {
    assertNextCount(1);

    assertThat(outputOf(start(first, "init"), 1)).contains(idAt(first), "exists already");

    assertNextCount(2);
  }

  @Test
  @Order(2)
  void everyNodeLosesItsSavedMap_theClusterComesBackWithoutInit() throws IOException {
    cluster.kill(nodes);
    for (Node node : nodes) {
      Files.delete(node.data().resolve("map"));
    }

    cluster.restartTheDead();

    assertNextCount(3);
  }

  @Test
  @Order(3)
  void aNodeIsGivenAnotherClustersIdOrNone_itJoinsOnlyWithTheRightOne() {
    String other = "--cluster-id=00000000-0000-4000-8000-000000000000";
    last.kill();
    assertThat(outputOf(last.restartWith(other), 1)).contains(idAt(first), "--cluster-id");

    last.wipe();
    last.restartWith(other);
    awaitReadyz(last, "waiting for a node of the cluster 00000000");
    Patience.await("a seed turned away")
        .until(() -> Files.readString(last.log()).contains("it is of another cluster"));
    assertThat(last.data().resolve("map")).doesNotExist();

    last.kill();
    last.restartWith(NO_ID);
    awaitReadyz(last, "restart this node with --cluster-id");
    assertThat(last.data().resolve("map")).doesNotExist();

    last.kill();
    last.restartWith("--cluster-id=" + idAt(first), "--await-restore");
    last.awaitReady();
    assertNextCount(4);
  }

  @Test
  @Order(4)
  void everyDiskIsEmptied_theNodesWait_andInitRefusesWhileASeedIsSilentOrKnowsACluster() {
    String id = idAt(first);
    cluster.kill(nodes);
    nodes.forEach(Node::wipe);
    nodes.subList(0, 2).forEach(node -> node.restartWith(NO_ID));
    nodes.subList(0, 2).forEach(node -> awaitReadyz(node, "./tenure init"));
    assertThat(outputOf(start(first, "init", "--patience=1s"), 1)).contains("silent");

    last.restartWith("--cluster-id=" + id);
    assertThat(outputOf(start(first, "init", "--patience=2m"), 1)).contains(last.id(), id);

    last.kill();
    last.restartWith(NO_ID);
    awaitReadyz(last, "./tenure init");
    assertThat(outputOf(start(first, "cluster-id"), 1)).contains("knows no cluster");
    assertThat(outputOf(start(first, "status"), 1)).contains("waiting for ./tenure init");
    for (Node node : nodes) {
      assertThat(node.client().get("/healthz").isOk()).isTrue();
      assertThat(node.data().resolve("groups/0")).doesNotExist();
    }
  }

  @Test
  @Order(5)
  void initAtEverySeedAtOnce_foundsOneCluster() {
    List<Program> inits = nodes.stream().map(node -> start(node, "init", "--patience=2m")).toList();

    assertThat(inits.stream().map(Program::awaitExit)).contains(0);

    nodes.forEach(Node::awaitReady);
    String id = idAt(first);
    assertThat(inits).allSatisfy(init -> assertThat(init.output()).contains(id));
    assertThat(nodes).extracting(this::idAt).containsOnly(id);
    assertNextCount(1);
  }

  @Test
  @Order(6)
  void nodesAwaitARestore_onlyTheRestoreFoundsTheirCluster() {
    String lost = idAt(first);
    String place = cluster.folder().resolve("backup").toString();
    outputOf(start(first, "backup", place), 0);
    cluster.kill(nodes);
    nodes.forEach(Node::wipe);
    nodes.forEach(node -> node.restartWith(NO_ID, "--await-restore"));
    nodes.forEach(node -> awaitReadyz(node, "./tenure restore"));
    assertThat(outputOf(start(first, "status"), 1))
        .contains("serves nothing until ./tenure restore has filled it");
    outputOf(start(first, "restore", "--verify-only", place), 0);
    assertThat(first.client().send(add(counter, 1)).status()).isEqualTo(503);
    nodes.forEach(node -> assertThat(node.data().resolve("groups/0")).doesNotExist());

    String output = outputOf(start(first, "restore", place, "--replace"), 0);

    assertThat(output).contains("--cluster-id=" + idAt(first)).doesNotContain(lost);
    assertNextCount(2);
  }

  private void assertNextCount(int expected) {
    assertJson(first.client().insist(add(counter, 1).withKey(Keys.timed())).value(), "" + expected);
  }

  private static void awaitReadyz(Node node, String words) {
    Patience.await(node + " to say " + words)
        .ignoreException(UncheckedIOException.class)
        .until(() -> node.client().get("/readyz"), it -> !it.isOk() && it.body().contains(words));
  }

  private String idAt(Node node) {
    return outputOf(start(node, "cluster-id"), 0).strip();
  }

  private Program start(Node node, String... command) {
    Path security = cluster.folder().resolve("security");
    var arguments = new ArrayList<>(List.of(command));
    arguments.add("--url=" + node.client().url());
    arguments.add("--ca=" + security.resolve("ca/ca.crt"));
    arguments.add("--admin-token-file=" + security.resolve("admin.token"));
    return Program.tenure(
        cluster.folder().resolve("command-%d.log".formatted(++commandsRun)), arguments);
  }

  private static String outputOf(Program program, int expectedStatus) {
    try (program) {
      assertThat(program.awaitExit()).as(program::output).isEqualTo(expectedStatus);
      return program.output();
    }
  }
}
