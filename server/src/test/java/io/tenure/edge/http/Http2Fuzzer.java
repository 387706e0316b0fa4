package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Logged;
import io.tenure.fuzz.Piece;
import io.tenure.fuzz.Wire;
import java.util.List;

/**
 * Any bytes after the preface of HTTP/2, into a whole node. Nothing is thrown, logged or leaked,
 * and once the client has gone, nothing is counted against the edge's memory.
 */
public final class Http2Fuzzer {
  private static final byte[] PREFACE_AND_SETTINGS =
      "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(US_ASCII);

  private Http2Fuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    assertThat(Logged.complaintsDuring(() -> visit(Piece.of(input)))).isEmpty();
  }

  private static void visit(List<Piece> pieces) {
    var node = new OneNode();
    var wire = new Wire();
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    new PortGuard(HttpSecurity.OPEN).protect(wire.channel, routes);
    wire.send(PREFACE_AND_SETTINGS);
    for (Piece piece : pieces) {
      wire.send(piece.bytes());
      if (piece.thenWait()) {
        node.loop.runFor(1100);
        wire.settle();
      }
    }
    // The socket is lost. An ordinary close would wait for the streams that are open.
    wire.channel.unsafe().close(wire.channel.voidPromise());
    node.loop.runFor(1100);
    wire.hangUp();
    assertThat(routes.holdings.bytes()).isZero();
  }
}
