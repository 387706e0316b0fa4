package io.tenure.system.apps;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each node has every role, so the second host to end would take the quorum with it. Each case has
 * a new cluster, because a held effect runs again after a minute, and ends another host.
 */
@Order(2)
@TestInstance(TestInstance.Lifecycle.PER_METHOD)
class HoldTest {
  @AutoClose private final Cluster cluster;
  private final Client edge;

  private Name hazard;

  /** The long tenancy gives the news of a death time to arrive on a busy machine. */
  HoldTest() throws IOException {
    Path folder = Clusters.emptyFolder("hold");
    Path jar = TestJars.write(folder.resolve("hazard.jar"), Map.of(), Hazard.class);
    cluster =
        Clusters.startIn(
            folder,
            "--app=" + jar,
            "--node-option=--failure-timeout=3s",
            "--jvm-option=-Xmx384m",
            "--jvm-option=-XX:-CreateCoredumpOnCrash",
            "--jvm-option=-XX:ErrorFile=" + folder.resolve("crash-%p.log"));
    edge = cluster.edge("c");
  }

  @BeforeEach
  void placeAnObjectApartFromTheEdge() {
    cluster.awaitLeadersAtHome();
    hazard =
        Patience.await("an object in region a")
            .until(
                () -> Name.fresh("hazard"),
                name -> cluster.node(edge.insist(add(name)).owner()).region().equals("a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "exit"})
  void aTurnEndsItsHost_theNextHoldsItBack(String how) {
    Call call = harm("write", how);

    Reply refusal =
        Patience.await("the hold")
            .until(() -> edge.send(call), reply -> reply.body().contains("held back"));

    assertThat(refusal.isRetryable()).isTrue();
    assertHeldAfterOneDeath("turns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "leak"})
  void anEffectEndsItsHost_theNextHoldsItBack_andRunsTheObjectsTurns(String how) {
    edge.insist(harm("effect", how)).value();

    assertHeldAfterOneDeath("effects");
    assertThat(edge.insist(add(hazard)).value().intValue()).isEqualTo(2);
  }

  private void assertHeldAfterOneDeath(String what) {
    String warning = "The %s of hazard/%s are held back".formatted(what, hazard.name());
    Patience.await(warning).until(() -> edge.get("/v1/admin/status").body().contains(warning));
    assertThat(edge.insist(add(Name.fresh("hazard"))).isOk()).isTrue();
    Patience.await("exactly one node to have ended")
        .until(() -> cluster.nodes().stream().filter(Node::isAlive).count() == 2);
  }

  private static Call add(Name name) {
    return name.post("add", "{}").withHome("a").withKey(Keys.timed());
  }

  private Call harm(String method, String how) {
    return hazard.post(method, "{\"how\":\"%s\"}".formatted(how)).withKey(Keys.timed());
  }
}
