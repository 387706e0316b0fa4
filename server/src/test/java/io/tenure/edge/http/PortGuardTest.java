package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortGuardTest {
  private static final String HTTP2 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";

  private final OneNode node = new OneNode();
  private final PortGuard guard = new PortGuard(HttpSecurity.OPEN, 1 << 20);

  @Test
  void theHeapIsSmall_fewerConnectionsOfHttp2FitAndTheirRoomComesBack() {
    List<Wire> http2 = connectMany(HTTP2);
    assertThat(http2).hasSize(12);

    http2.forEach(Wire::hangUp);

    assertThat(connectMany("")).hasSize(51);
  }

  /** Returns those that stay open. */
  private List<Wire> connectMany(String opening) {
    return Stream.generate(() -> connect(opening))
        .limit(100)
        .filter(wire -> wire.channel.isOpen())
        .toList();
  }

  private Wire connect(String opening) {
    var wire = new Wire();
    if (guard.admits(wire.channel)) {
      var routes = new Routes(node, node.lane, wire.channel.eventLoop(), Budgets.ofHeap());
      HttpServer.install(wire.channel, routes, () -> routes);
      guard.protect(wire.channel, routes);
      wire.send(opening.getBytes(ISO_8859_1));
    } else {
      wire.hangUp();
    }
    return wire;
  }
}
