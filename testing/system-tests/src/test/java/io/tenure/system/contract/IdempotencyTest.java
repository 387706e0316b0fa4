package io.tenure.system.contract;

import static io.tenure.system.Problems.assertRefused;
import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.textArguments;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IdempotencyTest extends OnSharedCluster {
  static Stream<String> keys() {
    return Stream.of(Keys.timed(), Keys.opaque(), "!", "~".repeat(128));
  }

  @ParameterizedTest
  @MethodSource("keys")
  void callIsRepeatedAtAnotherEdge_getsTheFirstResult(String key) {
    Name counter = Name.fresh("counter");
    edge.send(add(counter, 5).withKey(key));
    edge.send(add(counter, 1));

    assertJson(otherEdge.send(add(counter, 5).withKey(key)).value(), "5");
    assertThat(totalOf(counter, edge)).isEqualTo(6);
  }

  @ParameterizedTest
  @MethodSource("keys")
  void repeatsRaceWithTheFirstAttempt_oneApplies(String key) {
    Name counter = Name.fresh("counter");
    var replies = new ArrayList<CompletableFuture<Reply>>();

    for (int i = 0; i < 5; i++) {
      CLUSTER.edges().forEach(each -> replies.add(each.sendAsync(add(counter, 1).withKey(key))));
    }

    assertThat(replies).map(reply -> reply.join().value().intValue()).containsOnly(1);
    assertThat(totalOf(counter, edge)).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("keys")
  void keyIsUsedForAnotherCall_isRefused(String key) {
    Name board = Name.fresh("board");
    edge.send(board.post("put", "{\"id\": \"p\", \"shape\": 1}").withKey(key));

    Call otherArguments = board.post("put", "{\"id\": \"p\", \"shape\": 2}").withKey(key);
    Call otherMethod = board.post("delete", "{\"id\": \"p\"}").withKey(key);

    assertRefused(edge.send(otherArguments), 422, "key_reused");
    assertRefused(edge.send(otherMethod), 422, "key_reused");
    assertJson(edge.send(board.get("snapshot")).value(), "{\"seq\": 1, \"shapes\": {\"p\": 1}}");
  }

  @ParameterizedTest
  @MethodSource("keys")
  void keyIsUsedOnAnotherObject_appliesThere(String key) {
    edge.send(add(Name.fresh("counter"), 1).withKey(key));

    assertJson(edge.send(add(Name.fresh("counter"), 2).withKey(key)).value(), "2");
  }

  @ParameterizedTest
  @MethodSource("keys")
  void rejectedCallIsRepeatedWhenItCouldSucceed_isStillRejected(String key) {
    Name counter = Name.fresh("counter");
    edge.send(add(counter, Long.MAX_VALUE));
    assertRefused(edge.send(add(counter, 1).withKey(key)), 409, "rejected");
    edge.send(add(counter, -Long.MAX_VALUE));

    assertRefused(otherEdge.send(add(counter, 1).withKey(key)), 409, "rejected");
    assertThat(totalOf(counter, edge)).isZero();
  }

  @Test
  void callOverHttpIsRepeatedOnASocket_getsTheFirstResultAndPublishesOnce() {
    Name chat = Name.fresh("chat");
    String key = Keys.timed();
    try (Socket socket = otherEdge.open(chat)) {
      assertHello(socket, 0);
      edge.send(chat.post("post", "{ \"text\" : \"once\" }").withKey(key));

      socket.call(1, "post", textArguments("once"), key);
      socket.call(2, "post", textArguments("next"));

      assertJson(socket.nextAnswer(), "{\"t\": \"result\", \"id\": 1, \"value\": {\"seq\": 1}}");
      assertThat(assertEvent(socket, 1).get("text").stringValue()).isEqualTo("once");
      assertThat(assertEvent(socket, 2).get("text").stringValue()).isEqualTo("next");
    }
  }
}
