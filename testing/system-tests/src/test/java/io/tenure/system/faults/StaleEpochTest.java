package io.tenure.system.faults;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.faults.FaultTest.PROMISED_RECOVERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** P3: storage is the last line of defence, so this takes the first one away. */
@Order(0)
class StaleEpochTest {
  @Test
  void hostWithNoLeaseCheckWakesAndRunsATurn_storageRejectsItsCommit() throws IOException {
    Path folder = Clusters.emptyFolder("stale-epoch");
    Path app = TestJars.write(folder.resolve("tally.jar"), Map.of(), Tally.class);
    Path agent =
        TestJars.write(
            folder.resolve("agent.jar"),
            Map.of("Premain-Class", NoLeaseCheck.class.getName()),
            NoLeaseCheck.class);
    try (Cluster cluster =
        Clusters.startIn(
            folder,
            Clusters.SEPARATE_ROLES,
            "--app=" + app,
            "--app=examples/quillroom/target/quillroom.jar",
            "--jvm-option=-javaagent:" + agent)) {
      Name tally = Name.fresh("tally");
      Client edge = cluster.edge("a");
      Reply old = edge.insist(add(tally, 1).withKey(Keys.timed()));
      Node stale = cluster.node(old.owner());

      // The first attempt at this call waits in the frozen host's socket; another host answers it.
      stale.freeze();
      assertJson(
          edge.insistWithin(PROMISED_RECOVERY, add(tally, 10).withKey(Keys.timed())).value(), "11");
      Reply newest = edge.insist(add(tally, 100).withKey(Keys.timed()));
      assertJson(newest.value(), "111");

      // With the stores silent, nothing tells the host that it was replaced before it runs the
      // call.
      List<Node> stores =
          cluster.nodes().stream().filter(node -> node.roles().contains("store")).toList();
      stores.forEach(Node::freeze);
      stale.thaw();
      Patience.await("a turn on the old state")
          .until(() -> Files.readString(stale.log()).contains("tally: 1 + 10"));
      stores.forEach(Node::thaw);

      // Once that host commits again, storage has ruled on all that it sent before.
      Patience.await("a commit by " + stale)
          .until(
              () -> edge.insist(add(Name.fresh("counter"), 1).withKey(Keys.timed())),
              reply -> reply.owner().equals(stale.id()));
      cluster.node(newest.owner()).kill();
      Reply reloaded = edge.insistWithin(PROMISED_RECOVERY, tally.get("get").byQuorum());
      assertJson(reloaded.value(), "111");
      assertThat(reloaded.epoch()).isGreaterThan(newest.epoch());
    }
  }
}
