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
import io.tenure.testkit.Signals;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** What an operator does to one node. The last test gives a store up for good. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatorTest {
  @AutoClose
  private final Cluster cluster = Clusters.start("operator", "--node-option=--shrink-after=1h");

  private final Node node = cluster.nodes().getFirst();
  private final Name counter = Name.fresh("counter");
  private int count;

  @Test
  @Order(1)
  void everyNodeGetsSighup_theyGoOnServing() {
    cluster.nodes().forEach(each -> Signals.send("HUP", each.process()));

    // The command takes long enough for a node that had begun to stop to say so.
    assertThat(vouch(0)).contains("nothing has changed");
    cluster.nodes().forEach(Node::awaitReady);
    assertNextCount();
  }

  @Test
  @Order(2)
  void aNodeHasNoEpoll_itServes_andSaysSo() {
    node.kill();

    node.restart("-Dio.netty.transport.noNative=true");

    node.awaitReady();
    assertNextCount();
    assertThat(node.log()).content().contains("Running without epoll");
  }

  @Test
  @Order(3)
  void aStoreIsSilent_vouchRefusesUntilItIsNamed() {
    Node lost = cluster.nodes().getLast();
    cluster.kill(List.of(node, lost));
    node.restart();
    Patience.await("replicas that wait only for " + lost)
        .ignoreException(UncheckedIOException.class)
        .until(this::obstacles, said -> said.contains(lost.id()) && !said.contains("b-node-1"));

    assertThat(vouch(1)).contains("would be lost", "--give-up " + lost.id());
    assertThat(vouch(1, "--give-up=b-node-1")).contains("--give-up " + lost.id());
    assertThat(obstacles()).contains("Waiting to hear from " + lost.id());

    assertThat(vouch(0, "--give-up=" + lost.id())).contains("now go on");
    assertNextCount();
  }

  private String obstacles() {
    return node.client().get("/readyz").body();
  }

  private void assertNextCount() {
    assertJson(node.client().insist(add(counter, 1).withKey(Keys.timed())).value(), "" + ++count);
  }

  private String vouch(int expectedStatus, String... flags) {
    var arguments = new ArrayList<>(List.of("vouch", "--node=" + node.client().url()));
    arguments.addAll(List.of(flags));
    try (Program program = Program.tenure(cluster.folder().resolve("vouch.log"), arguments)) {
      assertThat(program.awaitExit()).as(program::output).isEqualTo(expectedStatus);
      return program.output();
    }
  }
}
