package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MissedFrameTest {
  @Test
  void socketMayHaveMissedMessages_itGetsAFrameAndStaysOpen() {
    Conversation client =
        new Conversation(new OneNode()).send("GET /v1/objects/chat/x", "", UPGRADE);
    assertThat(client.hear()).contains("'hello'");

    client.wire.channel.pipeline().get(Socket.class).missedMessages();

    assertThat(client.hear()).endsWith("{'t':'missed'}");
    assertThat(client.say("{'t':'ping'}").hear()).endsWith("{'t':'pong'}");
  }
}
