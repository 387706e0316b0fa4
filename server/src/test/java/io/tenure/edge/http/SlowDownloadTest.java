package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A connection is not idle while its client is reading a response. */
class SlowDownloadTest {
  private static final String PATH = "/v1/objects/register/x/get";
  private static final int STEP_BYTES = 140_000;

  private final TillNode till = new TillNode();
  private final PortGuard guard = new PortGuard(HttpSecurity.OPEN);
  private final Wire wire = new Wire();

  @BeforeEach
  void connect() {
    till.post("/v1/objects/register/x/set", "{\"value\":\"" + "x".repeat(1_000_000) + "\"}");
    Routes routes = till.node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    guard.protect(wire.channel, routes);
  }

  @Test
  void clientOfHttp1KeepsReading_itIsCutOffOnlyOnceItStops() {
    ChannelOutboundBuffer unsent = wire.channel.unsafe().outboundBuffer();
    wire.channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                unsent.addFlush();
              }
            });
    send(TillNode.request("GET", PATH, ""));

    demandPatienceWhile(() -> unsent.progress(STEP_BYTES));
  }

  @Test
  void clientOfHttp2KeepsReading_itIsCutOffOnlyOnceItStops() {
    send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0");
    String headers = RawClient.bytes(0x82, 0x86, 4, PATH.length()) + PATH + "\1\11localhost";
    send(RawClient.bytes(0, 0, headers.length(), 1, 5, 0, 0, 0, 1) + headers);

    demandPatienceWhile(() -> send(windowUpdate(0) + windowUpdate(1)));
  }

  private void demandPatienceWhile(Runnable readSome) {
    for (int step = 0; step < 5; step++) {
      readSome.run();
      letTimeoutsPass(1);
    }
    assertThat(guard.timeouts.closedIdle).hasValue(0);

    letTimeoutsPass(4);
    assertThat(wire.channel.isOpen()).isFalse();
  }

  private static String windowUpdate(int stream) {
    return RawClient.bytes(
        0, 0, 4, 8, 0, 0, 0, 0, stream, 0, STEP_BYTES >> 16, STEP_BYTES >> 8, STEP_BYTES);
  }

  private void send(String bytes) {
    wire.channel.writeInbound(wire.channel.alloc().buffer().writeBytes(bytes.getBytes(ISO_8859_1)));
    till.node.loop.runFor(200);
    wire.settle();
  }

  private void letTimeoutsPass(int count) {
    for (int sweep = 0; sweep < count * ClientLimits.DEFAULTS.idleTimeout().toSeconds(); sweep++) {
      guard.timeouts.sweep();
      wire.settle();
    }
  }
}
