package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.edge.admission.Budgets;
import io.tenure.flow.ByteBudget;
import io.tenure.fuzz.Wire;

/** A client that sends any bytes to a {@link OneNode}, and can stop reading. A char is a byte. */
final class RawClient {
  static final String UPGRADE_HEADERS = Conversation.UPGRADE.replace("\n", "\r\n") + "\r\n";

  final Wire wire = new Wire();
  final EmbeddedChannel channel = wire.channel;
  final Routes routes;

  private final OneNode node;
  private boolean isReading = true;

  /** The node's connections may hold so many bytes together. */
  RawClient(OneNode node, long budgetBytes) {
    this.node = node;
    Budgets usual = Budgets.ofHeap();
    var connections = new ByteBudget(0, budgetBytes, budgetBytes);
    var budgets =
        new Budgets(usual.queued(), usual.calls(), usual.events(), usual.fetches(), connections);
    routes = node.routes(channel.eventLoop(), budgets);
    install();
  }

  /** A further connection, which shares the other's budget and its line for decoding. */
  RawClient(RawClient other) {
    node = other.node;
    routes = other.routes;
    install();
  }

  private void install() {
    HttpServer.install(channel, routes);
    new PortGuard(HttpSecurity.OPEN).protect(channel, routes);
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                if (isReading) {
                  context.flush();
                }
              }
            });
  }

  void stopReading() {
    isReading = false;
  }

  void resumeReading() {
    isReading = true;
    channel.flush();
  }

  /** Gives the node one read, and runs none of its tasks. Returns the buffer of that read. */
  ByteBuf sendOnly(String bytes) {
    ByteBuf read = channel.alloc().buffer(bytes.length()).writeBytes(bytes.getBytes(ISO_8859_1));
    channel.pipeline().fireChannelRead(read).fireChannelReadComplete();
    return read;
  }

  /** Returns all that has come back so far. */
  String send(String bytes) {
    sendOnly(bytes);
    return hear();
  }

  /** Lets time pass until nothing more comes, and returns all that has come back so far. */
  String hear() {
    int heardBytes;
    do {
      heardBytes = wire.received().length;
      for (int i = 0; i < 10; i++) {
        node.loop.runFor(20);
        wire.settle();
      }
    } while (wire.received().length > heardBytes);
    return new String(wire.received(), ISO_8859_1);
  }

  String openSocket(String target, String furtherHeaders) {
    return send("GET " + target + " HTTP/1.1\r\n" + UPGRADE_HEADERS + furtherHeaders + "\r\n");
  }

  long countedBytes() {
    return routes.holdings.bytes();
  }

  /** A WebSocket frame. A mask of zeros leaves the payload as it is. */
  static String frame(int firstByte, String payload) {
    int size = payload.length();
    String length =
        size < 126
            ? bytes(0x80 | size)
            : size <= 0xffff
                ? bytes(0xfe, size >> 8, size)
                : bytes(0xff, 0, 0, 0, 0, size >> 24, size >> 16, size >> 8, size);
    return bytes(firstByte) + length + "\0\0\0\0" + payload;
  }

  static String bytes(int... values) {
    var text = new StringBuilder();
    for (int value : values) {
      text.append((char) (value & 0xff));
    }
    return text.toString();
  }
}
