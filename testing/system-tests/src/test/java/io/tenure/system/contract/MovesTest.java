package io.tenure.system.contract;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.post;
import static io.tenure.system.Quillroom.textArguments;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Increments;
import io.tenure.testkit.Call;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code POST /v1/admin/objects/{type}/{name}/move}. */
class MovesTest extends OnSharedCluster {
  private static final List<String> TOUR = List.of("b", "c", "a", "c", "c", "b");

  @Test
  void aRoomToursTheRegions_itsSocketKeysAndEventsGoWithItAndItsEpochRises() {
    Name chat = Name.fresh("chat");
    List<Call> posts = new ArrayList<>();
    long epoch = 0;
    try (Socket socket = edge.open(chat)) {
      assertHello(socket, 0);
      for (String region : TOUR) {
        for (String key : List.of(Keys.timed(), Keys.opaque())) {
          posts.add(post(chat, "post " + posts.size()).withKey(key));
          Reply reply = otherEdge.insist(posts.getLast());
          assertThat(reply.epoch()).isGreaterThanOrEqualTo(epoch);
          epoch = reply.epoch();
          assertEvent(socket, posts.size());
        }
        move(chat, region);
      }
      for (int i = 0; i < posts.size(); i++) {
        Reply again = edge.insist(posts.get(i));
        assertThat(again.value().path("seq").asInt()).isEqualTo(i + 1);
        assertThat(again.owner()).startsWith("b-");
      }
      socket.call(1, "post", textArguments("over the socket"));
      assertEvent(socket, posts.size() + 1);
    }
    try (Socket late = CLUSTER.edge("c").openAfter(chat, 0)) {
      assertHello(late, 0);
      for (int i = 0; i < posts.size(); i++) {
        assertThat(assertEvent(late, i + 1).path("text").asString()).isEqualTo("post " + i);
      }
    }
    Reply listed = edge.insist(Call.of("GET", "/v1/admin/objects/chat?prefix=" + chat.name()));
    assertThat(listed.value().path("names")).hasSize(1);
  }

  @Test
  void aBusyCounterMoves_eachWriteIsAppliedOnce() {
    try (var increments = new Increments("a", CLUSTER.edges(), 2)) {
      for (String region : TOUR) {
        increments.awaitMore(10);
        move(increments.counter(), region);
      }
      increments.finishAndAssertEachAppliedOnce();
    }
  }

  @Test
  void anObjectOfManyPagesMoves_allOfItArrives() {
    Name board = Name.fresh("board");
    String shape = "x".repeat(300_000);
    for (int i = 0; i < 10; i++) {
      String arguments = Json.object().put("id", "s" + i).put("shape", shape + i).toString();
      edge.insist(board.post("put", arguments).withKey("put-" + i)).value();
    }
    Reply before = edge.insist(board.get("snapshot"));

    move(board, "c");

    assertThat(edge.insist(board.get("snapshot")).body()).isEqualTo(before.body());
  }

  @Test
  void aGeneratedNameMoves_anEdgeThatHasNeverSeenItFindsIt() {
    Name counter =
        new Name("counter", edge.send(Call.of("POST", "/v1/names")).value().get("name").asString());

    move(counter, "b");
    otherEdge.insist(add(counter, 5).withKey("add")).value();

    assertThat(totalOf(counter, CLUSTER.edge("c"))).isEqualTo(5);
    assertThat(edge.insist(Call.of("GET", counter.adminPath() + "/state")).value().path("entries"))
        .isNotEmpty();
  }

  @Test
  void theRegionIsUnknownOrMissing_theRequestIsRefused() {
    Call move = Call.of("POST", Name.fresh("counter").adminPath() + "/move");
    for (String body : List.of("{\"home\": \"z\"}", "{}", "{\"home\": 1}", "[", "")) {
      assertThat(edge.send(move.withBody(body)).status()).as(body).isEqualTo(400);
    }
  }

  private void move(Name object, String region) {
    Call move = Call.of("POST", object.adminPath() + "/move");
    Reply reply = edge.send(move.withBody(Json.object().put("home", region).toString()));
    assertThat(reply.value().path("home").asString()).isEqualTo(region);
    assertThat(CLUSTER.admin().placementOf(object).home()).isEqualTo(region);
  }
}
