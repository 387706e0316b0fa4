package io.tenure.system.apps;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AlarmsTest {
  @AutoClose
  private final Cluster cluster =
      Clusters.start(
          "alarms", "--app=examples/mill/target/mill.jar", "--node-option=--idle-release=1s");

  @Test
  void homeDiesBeforeTheAlarmsAreDue_theyRingOnceElsewhere() {
    Name timer = Name.fresh("timer");
    Client survivor = cluster.edge("b");
    for (int i = 0; i < 10; i++) {
      String arguments = "{\"by\": 1, \"at\": \"%s\"}".formatted(Instant.now().plusSeconds(5));
      survivor.insist(timer.post("add", arguments).withHome("a").withKey("add-" + i));
    }

    cluster.kill(cluster.region("a"));
    List<Node> others = cluster.nodes().stream().filter(Node::isAlive).toList();
    Patience.await("the alarms, one of which fails once")
        .until(() -> survivor.insist(timer.get("rings")).value().path("count").asInt() >= 10);

    assertThat(others).anyMatch(node -> node.metric("tenure_host_alarms_total") > 0);
    assertThat(survivor.insist(timer.get("rings").byQuorum()).value())
        .hasToString("{\"total\":10,\"count\":10,\"sum\":55,\"early\":0}");
  }
}
