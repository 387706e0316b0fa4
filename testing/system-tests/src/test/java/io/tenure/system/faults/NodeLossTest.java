package io.tenure.system.faults;

import static io.tenure.system.Problems.assertRefused;
import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.post;
import static io.tenure.system.Quillroom.textArguments;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.Increments;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** One process dies, in a cluster where each role has processes of its own. */
@Order(0)
class NodeLossTest extends FaultTest {
  NodeLossTest() {
    super(Clusters.start("node-loss", Clusters.FAR_APART, Clusters.SEPARATE_ROLES));
  }

  @Test
  void ownerIsKilled_anotherServesWithin10sAndNothingIsLost() {
    try (Increments increments = incrementsThrough("a", "b", "c")) {
      Reply before = increments.addOne(cluster.edge("a"), Keys.timed());
      Node owner = cluster.node(before.owner());

      Reply after =
          assertRecovers(owner::kill, () -> increments.addOne(cluster.edge("a"), Keys.timed()));

      assertThat(after.owner()).isNotEqualTo(before.owner());
      assertThat(after.epoch()).isGreaterThan(before.epoch());
      assertLeadershipAndObjectGoHome(increments.counter());
      assertEachAppliedOnceAndInTime(increments);
    }
  }

  @Test
  void shardLeaderIsKilled_anotherLeadsWithin10sAndNothingIsLost() {
    try (Increments increments = incrementsThrough("a", "b", "c")) {
      Node leader = cluster.leaderOf(increments.counter());

      assertRecovers(leader::kill, () -> increments.addOne(cluster.edge("a"), Keys.timed()));

      assertLeadershipAndObjectGoHome(increments.counter());
      increments.awaitMore(20);
      assertEachAppliedOnceAndInTime(increments);
    }
  }

  @Test
  void keysAreRepeatedAfterTheOwnersDeath_getTheirFirstResults() {
    Name counter = Name.fresh("counter");
    Client edge = cluster.edge("b");
    Call timed = add(counter, 1).withKey(Keys.timed());
    Call opaque = add(counter, 10).withKey(Keys.opaque());
    Reply before = edge.insist(timed);
    edge.insist(opaque);

    Reply after = assertRecovers(cluster.node(before.owner())::kill, () -> edge.insist(timed));

    assertJson(after.value(), "1");
    assertJson(cluster.edge("c").insistWithin(PROMISED_RECOVERY, opaque).value(), "11");
    assertRefused(
        edge.insist(add(counter, 2).withKey(opaque.headers().get("Idempotency-Key"))),
        422,
        "key_reused");
    assertThat(totalOf(counter, edge)).isEqualTo(11);
  }

  @Test
  void ownerDiesWithCallsInFlight_socketsStayOpenAndSeeNoGapRepeatOrReordering() {
    Name chat = Name.fresh("chat");
    int posts = 100;
    try (Socket writer = cluster.edge("a").open(chat)) {
      assertHello(writer, 0);
      Node owner = cluster.ownerOf(chat);
      try (Socket listener = cluster.edge("c").open(chat)) {
        assertHello(listener, 0);

        for (int number = 1; number <= posts; number++) {
          writer.call(number, "post", textArguments(Integer.toString(number)), Keys.timed());
          if (number == posts / 2) {
            owner.process().destroyForcibly();
          }
          Patience.letPass(Duration.ofMillis(5));
        }
        List<JsonNode> answers = Stream.generate(writer::nextAnswer).limit(posts).toList();
        Reply end =
            cluster
                .edge("b")
                .insistWithin(PROMISED_RECOVERY, post(chat, "end").withKey(Keys.timed()));

        assertThat(end.owner()).isNotEqualTo(owner.id());
        long endSeq = end.value().get("seq").longValue();
        List<Integer> heard = numbersBefore(endSeq, listener);
        assertThat(numbersBefore(endSeq, writer)).isEqualTo(heard);
        // The edge holds a call for as long as P5 lets a failover take, so none may fail.
        assertThat(answers).allMatch(answer -> answer.has("value"));
        assertThat(heard).isEqualTo(IntStream.rangeClosed(1, posts).boxed().toList());
        assertThat(answers)
            .map(answer -> answer.at("/value/seq").intValue())
            .containsExactlyInAnyOrderElementsOf(heard);
        assertThat(answers).allMatch(answer -> answer.at("/value/seq").equals(answer.get("id")));
      }
    }
  }

  private static List<Integer> numbersBefore(long endSeq, Socket socket) {
    var numbers = new ArrayList<Integer>();
    for (long seq = 1; seq < endSeq; seq++) {
      numbers.add(assertEvent(socket, seq).get("text").asInt());
    }
    assertThat(assertEvent(socket, endSeq).get("text").stringValue()).isEqualTo("end");
    return numbers;
  }
}
