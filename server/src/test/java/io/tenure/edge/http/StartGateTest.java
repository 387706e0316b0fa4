package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StartGateTest {
  private static final String PING = (char) 0x89 + "" + (char) 0x80 + "\0\0\0\0";
  private static final String PONG = RawClient.frame(0x8a, "");
  private static final String EDGES_PING = RawClient.bytes(0x89, 0);

  private final OneNode node = new OneNode();
  private final Wire wire = new Wire();

  @AfterEach
  void hangUp() {
    wire.hangUp();
  }

  @Test
  void clientAsksTheEdgeToWait_nothingFollowsTheUpgradeUntilItsFirstFrame() {
    assertThat(upgrade("Tenure-Start: after-first-frame\r\n"))
        .startsWith("HTTP/1.1 101")
        .endsWith("\r\n\r\n");

    assertThat(send(PING)).contains("\"hello\"");
  }

  @Test
  void clientDoesNotAsk_itIsGreetedAtOnce() {
    assertThat(upgrade("")).contains("\"hello\"");
  }

  @Test
  void aPlainJdkClient_getsOnlyPingsUntilItHasAnsweredOne() {
    assertThat(upgrade("User-Agent: Java-http-client/25\r\n")).endsWith("\r\n\r\n" + EDGES_PING);

    assertThat(after(30)).endsWith(EDGES_PING + EDGES_PING).doesNotContain("hello");
    assertThat(send(PONG)).contains("\"hello\"");
    assertThat(after(30))
        .as("a minute's two heartbeats, and no more of the gate's pings")
        .endsWith("}" + EDGES_PING + EDGES_PING);
  }

  @Test
  void anUnknownClientNeverAnswers_itIsGreetedAfterSomeSeconds() {
    assertThat(upgrade("User-Agent: mine\r\n")).endsWith("\r\n\r\n" + EDGES_PING);

    assertThat(after(6)).contains("\"hello\"");
  }

  @Test
  void aBrowser_isGreetedAtOnce() {
    String browser = "User-Agent: Mozilla/5.0\r\nSec-WebSocket-Extensions: permessage-deflate\r\n";

    assertThat(upgrade(browser)).contains("\"hello\"").doesNotContain(EDGES_PING);
  }

  private String after(int seconds) {
    for (int i = 0; i < seconds; i++) {
      wire.channel.advanceTimeBy(1, SECONDS);
      wire.settle();
    }
    return new String(wire.received(), ISO_8859_1);
  }

  private String upgrade(String furtherHeader) {
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    return send(
        """
        GET /v1/objects/counter/c HTTP/1.1\r
        Connection: Upgrade\r
        Upgrade: websocket\r
        Sec-WebSocket-Version: 13\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        """
            + furtherHeader
            + "\r\n");
  }

  /** Returns all that has come back. */
  private String send(String bytes) {
    wire.send(bytes.getBytes(ISO_8859_1));
    node.loop.runFor(1100);
    wire.settle();
    return new String(wire.received(), ISO_8859_1);
  }
}
