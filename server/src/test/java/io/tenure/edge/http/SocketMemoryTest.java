package io.tenure.edge.http;

import static io.tenure.edge.http.RawClient.frame;
import static io.tenure.edge.http.RequestMemoryTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** What the client of a WebSocket can make an edge hold is counted, at its real size. */
class SocketMemoryTest {
  private static final int TEXT = 0x81;
  private static final int BINARY = 0x82;
  private static final String COUNTER = "/v1/objects/counter/c";
  private static final String PING = "{\"t\":\"ping\"}";

  private final OneNode node = new OneNode();
  private final RawClient client = new RawClient(node, 1 << 20);

  @Test
  void oneReadBringsThousandsOfEmptyFrames_fewErrorsAreMadeAtOnceAndThoseAreCounted() {
    client.openSocket(COUNTER, "");
    client.stopReading();
    String frames = frame(BINARY, "").repeat(10_000);

    client.sendOnly(frames);

    assertThat(client.channel.isOpen()).isTrue();
    assertThat(client.countedBytes()).isGreaterThan(frames.length() + 5_000L);
    client.hear();
    assertThat(client.countedBytes()).isLessThanOrEqualTo(1 << 20);
  }

  @Test
  void thousandsOfFramesAndTheEndOfTheInputComeAtOnce_allCallsApply() {
    client.openSocket(COUNTER, "");
    String add = "{\"t\":\"call\",\"id\":1,\"method\":\"add\",\"args\":{\"by\":1}}";

    client.sendOnly(frame(TEXT, add).repeat(2000));
    client.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    client.hear();

    assertThat(client.channel.isOpen()).isFalse();
    assertThat(new RawClient(node, 1 << 20).send("GET " + COUNTER + "/get HTTP/1.1\r\n\r\n"))
        .endsWith("\r\n\r\n2000");
  }

  @Test
  void aClientThatReadsSendsThousandsOfFramesAtOnce_eachIsAnswered() {
    client.openSocket(COUNTER, "");

    assertThat(count("pong", client.send(frame(TEXT, PING).repeat(5000)))).isEqualTo(5000);
    assertThat(client.countedBytes()).isZero();
  }

  @Test
  void pingsComeDuringABacklog_theFirstAndTheLatestAreAnsweredOnceItIsRead() {
    client.openSocket(COUNTER, "");
    client.stopReading();
    client.send(frame(TEXT, PING).repeat(5000));
    assertThat(client.channel.isWritable()).isFalse();

    client.send(frame(0x89, "first") + frame(0x89, "other").repeat(1000) + frame(0x89, "last"));
    client.resumeReading();

    assertThat(client.hear())
        .contains("\u008a\5first")
        .endsWith("\u008a\4last")
        .doesNotContain("other");
  }

  @Test
  void aSocketHasALongUrl_itIsCountedUntilItIsAdmittedAndThenDropped() {
    String target = COUNTER + "?x=" + "%01".repeat(20_000);
    client.sendOnly("GET " + target + " HTTP/1.1\r\n" + RawClient.UPGRADE_HEADERS + "\r\n");

    assertThat(client.countedBytes()).isGreaterThan(180_000);

    assertThat(client.hear()).contains("hello");
    assertThat(client.countedBytes()).isZero();
    assertThat(client.channel.pipeline().get(Socket.class).parameters().size()).isLessThan(10);
  }

  @Test
  void oneByteFollowsALargeFrame_theBufferThatItKeepsIsCounted() {
    client.openSocket(COUNTER, "");

    client.send(frame(TEXT, PING + " ".repeat(500_000)) + frame(TEXT, PING).substring(0, 7));

    assertThat(client.countedBytes()).isGreaterThan(500_000);
  }

  @Test
  void aMessageComesInFragmentsOfOneByte_theirRecordsAreCounted() {
    client.openSocket(COUNTER, "");

    client.send(frame(0x01, " ") + frame(0, " ").repeat(999));

    assertThat(client.countedBytes()).isGreaterThan(200 * 1000);
    assertThat(client.send(frame(0x80, PING))).contains("pong");
    assertThat(client.countedBytes()).isZero();
  }

  @Test
  void manyTinyWritesWaitForAClientThatDoesNotRead_theirRecordsAreCounted() {
    client.openSocket(COUNTER, "");
    client.stopReading();

    for (int i = 0; i < 100; i++) {
      client.sendOnly(frame(TEXT, PING));
      client.wire.settle();
    }

    assertThat(client.countedBytes()).isGreaterThan(200 * 100);
  }

  @Test
  void aCallHasAHugeId_itIsRefusedInsteadOfKept() {
    client.openSocket(COUNTER, "");
    node.heldReplies = new ArrayList<>();
    String call = "{\"t\":\"call\",\"id\":\"%s\",\"method\":\"get\"}".formatted("x".repeat(9000));

    assertThat(client.send(frame(TEXT, call))).contains("bad_request");
  }
}
