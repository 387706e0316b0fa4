package io.tenure.system.contract;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Increments;
import io.tenure.testkit.Admin;
import io.tenure.testkit.Client;
import io.tenure.testkit.Name;
import io.tenure.testkit.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallsTest extends OnSharedCluster {
  @Test
  void concurrentIncrementsThroughEveryEdge_returnEachValueExactlyOnce() {
    try (var increments = new Increments("a", CLUSTER.edges(), 8)) {
      increments.awaitMore(1_000);
      increments.finishAndAssertEachAppliedOnce();
    }
  }

  @Test
  void firstWritesRaceThroughEveryEdge_reachOneObject() {
    for (int round = 0; round < 20; round++) {
      Name counter = Name.fresh("counter");
      var replies = CLUSTER.edges().stream().map(each -> each.sendAsync(add(counter, 1))).toList();

      assertThat(replies)
          .map(reply -> reply.join().value().intValue())
          .containsExactlyInAnyOrder(1, 2, 3);
    }
  }

  @Test
  void anyEdgeIsCalled_theSameActivationAnswersAndSaysSo() {
    Name counter = Name.fresh("counter");
    Reply write = edge.send(add(counter, 1));
    Admin.Placement placement = CLUSTER.admin().placementOf(counter);

    assertThat(write.header("Content-Type").orElseThrow()).startsWith("application/json");
    assertThat(placement.owner()).contains(write.owner());
    assertThat(placement.epoch()).isEqualTo(write.epoch());
    for (Client each : CLUSTER.edges()) {
      Reply read = each.send(counter.get("get"));
      assertJson(read.value(), "1");
      assertThat(read.owner()).isEqualTo(write.owner());
      assertThat(read.epoch()).isEqualTo(write.epoch());
    }
  }

  @Test
  void readOnlyMethod_answersGetPostAndQuorumReads() {
    Name counter = Name.fresh("counter");
    edge.send(add(counter, 7));

    assertJson(otherEdge.send(counter.get("get")).value(), "7");
    assertJson(otherEdge.send(counter.post("get", "")).value(), "7");
    assertJson(otherEdge.send(counter.post("get", "{}")).value(), "7");
    assertJson(otherEdge.send(counter.get("get").byQuorum()).value(), "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void firstWrite_settlesTheObjectInThatEdgesRegion(String region) {
    Name counter = Name.fresh("counter");

    Reply reply = CLUSTER.edge(region).send(add(counter, 1));

    assertThat(CLUSTER.admin().placementOf(counter).home()).isEqualTo(region);
    assertThat(CLUSTER.node(reply.owner()).region()).isEqualTo(region);
  }

  @Test
  void homeIsAskedFor_aNewObjectSettlesThereAndAnOldOneStays() {
    Name counter = Name.fresh("counter");

    Reply first = edge.send(add(counter, 1).withHome("c"));
    Reply second = edge.send(add(counter, 1).withHome("b"));

    assertThat(CLUSTER.node(first.owner()).region()).isEqualTo("c");
    assertJson(second.value(), "2");
    assertThat(CLUSTER.admin().placementOf(counter).home()).isEqualTo("c");
  }

  @Test
  void unknownNameIsRead_nothingIsStored() {
    Name counter = Name.fresh("counter");

    assertJson(edge.send(counter.get("get")).value(), "0");
    assertJson(edge.send(counter.get("get").byQuorum()).value(), "0");
    edge.get(counter.adminPath());
    otherEdge.send(add(counter, 5));

    assertThat(CLUSTER.admin().placementOf(counter).home()).isEqualTo("b");
    assertJson(edge.send(counter.get("get")).value(), "5");
  }

  @Test
  void awkwardNames_eachIsAnObjectOfItsOwn() {
    List<String> names =
        List.of(
            "x",
            "X",
            "x ",
            "x/y",
            "x%2Fy",
            "x/add",
            "x y",
            "x+y",
            "x?y=1#z",
            "x\0y",
            "x\ny",
            "...",
            "é",
            "e\u0301",
            "日本語",
            "🙂",
            "n".repeat(255),
            "n".repeat(256),
            "é".repeat(128));

    for (int i = 0; i < names.size(); i++) {
      edge.send(add(new Name("counter", names.get(i)), i + 1)).value();
    }

    for (int i = 0; i < names.size(); i++) {
      Name counter = new Name("counter", names.get(i));
      assertThat(totalOf(counter, otherEdge)).as(counter.name()).isEqualTo(i + 1);
      assertThat(CLUSTER.admin().placementOf(counter).home()).isEqualTo("a");
    }
  }

  @Test
  void oneNameIsSpelledTwoWays_bothReachTheSameObject() {
    edge.send(add(new Name("counter", "one+two"), 3));

    assertJson(edge.get("/v1/objects/counter/%6fne+two/get").value(), "3");
  }

  @Test
  void twoTypesShareAName_theyAreTwoObjects() {
    Name counter = Name.fresh("counter");
    edge.send(add(counter, 3));

    assertJson(edge.send(new Name("register", counter.name()).get("get")).value(), "null");
  }
}
