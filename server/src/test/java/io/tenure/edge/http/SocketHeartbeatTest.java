package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SocketHeartbeatTest {
  private static final String PING = "\u0089\0";
  private static final byte[] PONG = {(byte) 0x8a, (byte) 0x80, 0, 0, 0, 0};

  private final OneNode node = new OneNode();
  private final Conversation viewer = join();

  @Test
  void clientOnlyAnswersPings_itGetsOneEveryHalfMinuteAndStays() {
    for (int i = 0; i < 20; i++) {
      pass(29);
      assertThat(viewer.hear()).contains(PING);
      viewer.wire.send(PONG);
    }

    assertThat(viewer.wire.channel.isOpen()).isTrue();
  }

  @Test
  void proxyTakesEveryEventAndTheClientAnswersNothing_itLeavesTheRoomWithinTwoMinutes() {
    Conversation other = join();

    for (int i = 0; i < 11; i++) {
      new Conversation(node).send("POST /v1/objects/chat/x/post", "{'text':'hi'}").hear();
      pass(10);
    }

    assertThat(viewer.wire.channel.isOpen()).isFalse();
    assertThat(viewer.hear()).contains("no ping was answered");
    assertThat(other.hear()).contains("'presence','count':1");
  }

  @Test
  void edgeWasFrozen_itDoesNotBlameTheClient() {
    viewer.wire.channel.advanceTimeBy(600, SECONDS);
    pass(30);

    assertThat(viewer.wire.channel.isOpen()).isTrue();
  }

  @Test
  void edgeIsNotReadingTheSocket_itDoesNotBlameTheClient() {
    viewer.wire.channel.pipeline().get(Socket.class).pauseInput(true);
    pass(600);

    assertThat(viewer.wire.channel.isOpen()).isTrue();
  }

  private Conversation join() {
    Conversation socket =
        new Conversation(node).send("GET /v1/objects/chat/x?presence", "", UPGRADE);
    assertThat(socket.hear()).contains("'hello'");
    return socket;
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      viewer.wire.channel.advanceTimeBy(1, SECONDS);
      viewer.wire.settle();
    }
  }
}
