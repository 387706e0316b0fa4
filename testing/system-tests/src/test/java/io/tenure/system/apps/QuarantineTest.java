package io.tenure.system.apps;

import static io.tenure.system.Problems.assertRefused;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Each node has every role, so an object that ended host after host would end the cluster. */
@Order(2)
class QuarantineTest {
  @AutoClose private final Cluster cluster;
  private final Client edge;

  QuarantineTest() throws IOException {
    Path folder = Clusters.emptyFolder("quarantine");
    Path jar = TestJars.write(folder.resolve("glutton.jar"), Map.of(), Glutton.class);
    cluster = Clusters.startIn(folder, "--app=" + jar, "--jvm-option=-Xmx384m");
    edge = cluster.edge("c");
  }

  @BeforeEach
  void heal() {
    cluster.restartTheDead();
    cluster.awaitLeadersAtHome();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gulp", "redouble"})
  void turnRunsOutOfMemoryThreeTimes_theObjectIsQuarantinedAndNoNodeDies(String method) {
    Name glutton = Name.fresh("glutton");
    Name neighbour = Name.fresh("glutton");
    long epoch = edge.insist(eat(neighbour)).epoch();

    for (int strike = 0; strike < 3 && !isQuarantined(glutton); strike++) {
      assertRefused(edge.insist(call(glutton, method)), 500, "object_failed");
    }

    assertQuarantined(edge.insist(eat(glutton)));
    assertThat(edge.insist(eat(neighbour)).epoch()).isEqualTo(epoch);
    assertThat(cluster.nodes()).allMatch(Node::isAlive);
  }

  @Test
  void hostDies_theNextHonoursTheQuarantineAndSparesTheInnocent() {
    Name glutton = Name.fresh("glutton");
    Name buggy = Name.fresh("glutton");
    Call before = eat(glutton);
    edge.insist(before).value();
    for (int strike = 0; strike < 3; strike++) {
      assertThat(isQuarantined(glutton)).isFalse();
      assertRefused(edge.insist(call(glutton, "gulp")), 500, "object_failed");
      assertRefused(edge.insist(call(buggy, "fail")), 500, "object_failed");
    }
    Node first = cluster.ownerOf(glutton);

    cluster.kill(List.of(first));

    Reply refusal = edge.insist(eat(glutton));
    assertQuarantined(refusal);
    assertThat(refusal.owner()).isNotEqualTo(first.id());
    assertThat(harmBy(glutton).required("reason").stringValue()).contains("gulp ran out of memory");
    assertThat(edge.insist(before).value().intValue()).as("a repeat of an old key").isEqualTo(1);
    assertThat(edge.insist(eat(buggy)).value().intValue()).isEqualTo(1);
    assertThat(harmBy(buggy).isNull()).isTrue();
  }

  @Test
  void operatorEndsAQuarantine_itStaysEndedOnTheNextHostAndARepeatEndsNoOther() {
    Name glutton = Name.fresh("glutton");
    edge.insist(eat(glutton)).value();
    Call end = Call.of("DELETE", glutton.adminPath() + "/quarantine").withKey(Keys.timed());
    quarantine(glutton);
    assertThat(mealsIn(edge.insist(stateOf(glutton)))).containsExactly("1");

    edge.insist(end).value();

    assertThat(harmBy(glutton).isNull()).isTrue();
    assertThat(edge.insist(eat(glutton)).value().intValue()).isEqualTo(2);
    cluster.kill(List.of(cluster.ownerOf(glutton)));
    assertThat(edge.insist(eat(glutton)).value().intValue()).isEqualTo(3);
    quarantine(glutton);
    edge.insist(end).value();
    assertQuarantined(edge.insist(eat(glutton)));
  }

  @Test
  void turnHasRunButCannotCommit_theOperatorDoesNotSeeItsWrite() {
    Name glutton = Name.fresh("glutton");
    Node owner = cluster.node(edge.insist(eat(glutton)).owner());
    List<Node> others = cluster.nodes().stream().filter(node -> !node.equals(owner)).toList();
    Client near = owner.client();
    near.insist(eat(glutton)).value();
    Call third = eat(glutton);

    others.forEach(Node::freeze);
    try {
      var answer = near.sendAsync(third);
      while (!answer.isDone()) {
        Reply state = near.send(stateOf(glutton));
        assertThat(state.isRetryable() ? List.of("2") : mealsIn(state)).containsExactly("2");
        Patience.letPass(Duration.ofMillis(50));
      }
    } finally {
      others.forEach(Node::thaw);
    }

    near.insist(third).value();
    Patience.await("the third meal")
        .until(() -> mealsIn(near.insist(stateOf(glutton))), List.of("3")::equals);
  }

  @Test
  void turnFillsTheHeapAndCannotBeStopped_itCostsOneHostAtMost() {
    Name glutton = Name.fresh("glutton");
    edge.insist(eat(glutton)).value();

    assertRefused(edge.insist(call(glutton, "gorge")), 500, "object_failed");

    assertQuarantined(edge.insist(call(glutton, "gorge")));
    // Its thread is still at it.
    cluster.kill(cluster.region("a").stream().filter(Node::isAlive).toList());
    assertQuarantined(edge.insist(call(glutton, "gorge")));
    assertThat(cluster.nodes()).filteredOn(Node::isAlive).hasSize(2);
  }

  @Test
  void staticFieldLeaksMoreThanTheHeap_noNodeDiesAndNoNeighbourIsBlamed() {
    Name leaky = Name.fresh("glutton");
    Name neighbour = Name.fresh("glutton");
    long epoch = edge.insist(eat(neighbour)).epoch();
    Client near = cluster.edge("a");

    for (int megabytes = 0; megabytes < 1800; megabytes += 2) {
      near.insist(leak(leaky)).value();
      near.insist(eat(neighbour)).value();
    }

    assertThat(cluster.nodes()).allMatch(Node::isAlive);
    assertThat(edge.insist(eat(neighbour)).epoch()).isEqualTo(epoch);
    assertThat(harmBy(neighbour).isNull()).isTrue();
    // The rest of the leak would excuse the next test's glutton, which must fill the heap itself.
    cluster.kill(List.of(cluster.ownerOf(leaky)));
  }

  @Test
  void leakOutlivesTheReload_theNodeHaltsAndItsOtherObjectsAreNotBlamed() {
    Name leaky = Name.fresh("glutton");
    Name neighbour = Name.fresh("glutton");
    Node host = cluster.node(edge.insist(eat(neighbour)).owner());

    Patience.await("the host's end")
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              edge.insist(call(leaky, "leakForGood"));
              edge.insist(eat(neighbour));
              return !host.isAlive();
            });

    assertThat(edge.insist(eat(neighbour)).isOk()).isTrue();
    assertThat(harmBy(neighbour).isNull()).isTrue();
  }

  @Test
  void ownThreadLeaksForEver_itIsStoppedAndNoNodeDies() {
    Name leaky = Name.fresh("glutton");

    Node host = cluster.node(edge.insist(call(leaky, "leakAside")).owner());

    Patience.await("the thread's end")
        .until(() -> Files.readString(host.log()).contains("has been reloaded"));
    assertThat(edge.insist(eat(leaky)).owner()).isEqualTo(host.id());
    assertThat(cluster.nodes()).allMatch(Node::isAlive);
  }

  @Test
  void codeThrowsOnItsOwnThreadsOrReachesForRawMemory_noNodeDies() {
    Name glutton = Name.fresh("glutton");

    Node host = cluster.node(edge.insist(call(glutton, "failAside")).owner());
    assertRefused(edge.insist(call(glutton, "crash")), 500, "object_failed");

    Patience.await("the pool's failure")
        .until(() -> Files.readString(host.log()).contains("Object code failed on ForkJoinPool"));
    assertThat(cluster.nodes()).allMatch(Node::isAlive);
  }

  private void quarantine(Name glutton) {
    for (int strike = 0; strike < 3; strike++) {
      assertRefused(edge.insist(call(glutton, "gulp")), 500, "object_failed");
    }
    assertQuarantined(edge.insist(eat(glutton)));
  }

  private static Call stateOf(Name glutton) {
    return Call.of("GET", glutton.adminPath() + "/state");
  }

  private static List<String> mealsIn(Reply state) {
    return state.value().get("entries").findValuesAsString("value");
  }

  private static Call eat(Name glutton) {
    return call(glutton, "eat");
  }

  private static Call leak(Name glutton) {
    return glutton.post("leak", "{\"scrap\":{\"size\":1}}").withKey(Keys.timed());
  }

  private static Call call(Name glutton, String method) {
    return glutton.post(method, "{}").withHome("a").withKey(Keys.timed());
  }

  private static void assertQuarantined(Reply reply) {
    assertRefused(reply, 500, "object_failed");
    assertThat(reply.body()).contains("quarantined");
  }

  private boolean isQuarantined(Name glutton) {
    return harmBy(glutton).path("quarantineSeconds").asLong(0) > 0;
  }

  private JsonNode harmBy(Name glutton) {
    return edge.get(glutton.adminPath()).value().required("harm");
  }
}
