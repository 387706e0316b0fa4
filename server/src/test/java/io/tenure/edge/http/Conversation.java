package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;

/** One client's connection to a {@link OneNode}, written and read as text. */
final class Conversation {
  static final String UPGRADE =
      """
      Connection: Upgrade
      Upgrade: websocket
      Sec-WebSocket-Version: 13
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==""";

  private final OneNode node;
  final Wire wire = new Wire();
  private int heardBytes;

  Conversation(OneNode node) {
    this.node = node;
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
  }

  /** Sends a request, such as {@code GET /path}, and lets no time pass. */
  Conversation send(String request, String body, String... headers) {
    var head = new StringBuilder(request + " HTTP/1.1\n");
    for (String header : headers) {
      head.append(header).append('\n');
    }
    head.append("Content-Length: ").append(body.length()).append("\n\n");
    wire.send(
        (head.toString().replace("\n", "\r\n") + body.replace('\'', '"')).getBytes(ISO_8859_1));
    wire.settle();
    return this;
  }

  /** Sends a short text frame, which is written with single quotes. */
  Conversation say(String json) {
    String header = "\u0081" + (char) (0x80 | json.length()) + "\0\0\0\0";
    wire.send((header + json.replace('\'', '"')).getBytes(ISO_8859_1));
    wire.settle();
    return this;
  }

  /** Lets time pass, and returns what has come since the last time, with single quotes. */
  String hear() {
    for (int i = 0; i < 2; i++) {
      node.loop.runFor(1100);
      wire.settle();
    }
    String all = new String(wire.received(), ISO_8859_1);
    String fresh = all.substring(heardBytes);
    heardBytes = all.length();
    return fresh.replace('"', '\'');
  }
}
