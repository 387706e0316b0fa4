package io.tenure.system.contract;

import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.post;
import static io.tenure.system.Quillroom.textArguments;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Socket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SocketsTest extends OnSharedCluster {
  private static final int EVENTS_KEPT = 4_096;

  @Test
  void socketsJoinAtEveryEdge_eachGetsWhatFollowsItsHelloInOrder() {
    Name chat = Name.fresh("chat");
    edge.send(post(chat, "1")).value();
    List<Socket> sockets =
        CLUSTER.edges().stream()
            .flatMap(each -> Stream.of(each.open(chat), each.open(chat)))
            .toList();
    sockets.forEach(socket -> assertHello(socket, 1));

    for (int seq = 2; seq <= 20; seq++) {
      CLUSTER.edges().get(seq % 3).send(post(chat, Integer.toString(seq))).value();
    }

    for (Socket socket : sockets) {
      assertNumberedPosts(socket, 2, 20);
      socket.close();
    }
  }

  @Test
  void pingFrameIsSent_aPongFrameAnswersIt() {
    try (Socket socket = edge.open(Name.fresh("chat"))) {
      assertHello(socket, 0);

      socket.send("{\"t\":\"ping\"}");

      assertThat(socket.nextInFeed().toString()).isEqualTo("{\"t\":\"pong\"}");
    }
  }

  @Test
  void socketJoinsJustAfterAWrite_itsHelloIncludesThatWrite() {
    Name chat = Name.fresh("chat");
    try (Socket first = otherEdge.open(chat)) {
      assertHello(first, 0);
      for (int seq = 1; seq <= 20; seq++) {
        edge.send(post(chat, "news")).value();
        try (Socket late = otherEdge.open(chat)) {
          assertHello(late, seq);
        }
      }
    }
  }

  @Test
  void socketAsksForEventsAfterANumber_getsTheOldOnesAndThenTheNew() {
    Name chat = Name.fresh("chat");
    postNumbered(chat, 1, 10);

    try (Socket socket = otherEdge.openAfter(chat, 4)) {
      postNumbered(chat, 11, 15);

      assertHello(socket, 4);
      assertNumberedPosts(socket, 5, 15);
    }
  }

  @Test
  void socketAsksForEventsThatAreNoLongerKept_isToldToReload() {
    Name chat = Name.fresh("chat");
    int last = EVENTS_KEPT + 500;
    postNumbered(chat, 1, last);

    try (Socket recent = otherEdge.openAfter(chat, last - 1_000);
        Socket tooOld = otherEdge.openAfter(chat, 1)) {
      assertHello(recent, last - 1_000);
      assertNumberedPosts(recent, last - 999, last);

      assertHello(tooOld, 1);
      JsonNode reset = tooOld.nextInFeed();
      assertThat(reset.get("t").stringValue()).isEqualTo("reset");
      postNumbered(chat, last + 1, last + 1);
      assertNumberedPosts(tooOld, reset.get("seq").intValue() + 1, last + 1);
    }
  }

  @Test
  void callsArePipelinedOnANewObject_applyInTheOrderSent() {
    Name counter = Name.fresh("counter");
    try (Socket socket = edge.open(counter)) {
      for (int id = 1; id <= 200; id++) {
        switch (id % 3) {
          case 0 -> socket.call(id, "add", "{\"by\": 1}");
          case 1 -> socket.call(id, "add", "{\"by\": 1}", Keys.timed());
          default -> socket.call(id, "add", "{\"by\": 1}", Keys.opaque());
        }
      }
      socket.call(201, "get", "{}");

      for (int i = 1; i <= 201; i++) {
        JsonNode answer = socket.nextAnswer();
        assertThat(answer.path("value").asInt(-1))
            .as("%s", answer)
            .isEqualTo(Math.min(answer.get("id").intValue(), 200));
      }
    }
  }

  @Test
  void socketIsTheFirstUse_settlesTheObjectInItsRegion() {
    Name chat = Name.fresh("chat");
    try (Socket socket = otherEdge.open(chat)) {
      assertHello(socket, 0);

      edge.send(post(chat, "hi")).value();

      assertThat(CLUSTER.admin().placementOf(chat).home()).isEqualTo("b");
    }
  }

  @Test
  void socketReadsTooSlowly_isClosedWith1013AndDelaysNobody() {
    Name chat = Name.fresh("chat");
    String large = "x".repeat(256 << 10);
    try (Socket slow = edge.open(chat);
        Socket quick = edge.open(chat)) {
      assertHello(slow, 0);
      assertHello(quick, 0);
      slow.stall();

      // 32 MiB: more than the kernel's buffers and the edge's allowance together.
      for (int seq = 1; seq <= 128; seq++) {
        edge.insist(post(chat, large).withKey(Keys.timed())).value();
        assertEvent(quick, seq);
      }
      slow.resume();

      assertThat(slow.awaitCloseCode()).isEqualTo(1013);
    }
  }

  /** Posts each number as its own text, a hundred at a time. */
  private void postNumbered(Name chat, int first, int last) {
    try (Socket socket = edge.open(chat)) {
      for (int start = first; start <= last; start += 100) {
        int end = Math.min(start + 99, last);
        for (int seq = start; seq <= end; seq++) {
          socket.call(seq, "post", textArguments(Integer.toString(seq)));
        }
        for (int seq = start; seq <= end; seq++) {
          JsonNode answer = socket.nextAnswer();
          assertThat(answer.has("value")).as("%s", answer).isTrue();
        }
      }
    }
  }

  private static void assertNumberedPosts(Socket socket, int first, int last) {
    for (int seq = first; seq <= last; seq++) {
      assertThat(assertEvent(socket, seq).get("text").asInt()).isEqualTo(seq);
    }
  }
}
