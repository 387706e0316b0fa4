package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void socketsCloseWhileTheOwnerIsSilent_theyKeepTheirRoomUntilTheLaneLetsGo(boolean isSeated) {
    String upgrade =
        "GET /v1/objects/counter/c%d HTTP/1.1\r\n" + RawClient.UPGRADE_HEADERS + "\r\n";
    String call = RawClient.frame(0x81, "{\"t\":\"call\",\"id\":1,\"method\":\"get\"}");
    List<Wire> sockets =
        IntStream.range(0, 40).mapToObj(i -> connect(upgrade.formatted(i))).toList();
    if (isSeated) {
      node.loop.runFor(2000);
      sockets.forEach(Wire::settle);
    }
    node.heldReplies = new ArrayList<>();
    if (isSeated) {
      sockets.forEach(socket -> socket.send(call.getBytes(ISO_8859_1)));
    }
    node.loop.runFor(100);
    sockets.forEach(Wire::hangUp);

    List<Wire> others = connectMany("");
    assertThat(others).hasSize(11);

    others.forEach(Wire::hangUp);
    node.loop.runFor(11_000);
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
      var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
      HttpServer.install(wire.channel, routes);
      guard.protect(wire.channel, routes);
      wire.send(opening.getBytes(ISO_8859_1));
    } else {
      wire.hangUp();
    }
    return wire;
  }
}
