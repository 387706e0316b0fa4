package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tenure.edge.admission.Budgets;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TLS 1.3 lets a client end its own side with close_notify, and go on reading. */
class TlsHalfCloseTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final OneNode node = new OneNode();
  private final EmbeddedChannel server = new EmbeddedChannel();
  private final EmbeddedChannel client = new EmbeddedChannel();

  @BeforeEach
  void connectAndCall(@TempDir Path folder) throws Exception {
    Path own = folder.resolve("own");
    CertificateAuthority.create(folder.resolve("ca"), DAY)
        .issue(new NodeIdentity("edge", "a", Set.of(Role.EDGE)), List.of(), DAY, own);
    server.freezeTime();
    client.freezeTime();
    var routes = new Routes(node, node.lane, server.eventLoop(), Budgets.ofHeap());
    HttpServer.install(server, routes, () -> routes);
    TlsMeter.install(server, ServerCertificate.in(own).get().newHandler(server.alloc()));
    client
        .pipeline()
        .addLast(
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build()
                .newHandler(client.alloc()));
    carry();
    String request = "GET /v1/objects/counter/x/get HTTP/1.1\r\nHost: localhost\r\n\r\n";
    client.writeOutbound(Unpooled.copiedBuffer(request, ISO_8859_1));
  }

  @AfterEach
  void close() {
    server.pipeline().firstContext().close();
    server.releaseOutbound();
    client.releaseInbound();
  }

  @Test
  void theClientKeepsItsSideOpen_itGetsItsAnswer() {
    assertThat(answer()).startsWith("HTTP/1.1 200");
  }

  /** Expected to fail: see journal/close-notify-loses-answers.md. */
  @Test
  void theClientEndsItsSide_itGetsItsAnswer_expectedToFail() {
    client.pipeline().get(SslHandler.class).closeOutbound();

    String answer = answer();

    assertThatThrownBy(() -> assertThat(answer).startsWith("HTTP/1.1 200"))
        .isInstanceOf(AssertionError.class);
  }

  private String answer() {
    for (int i = 0; i < 20; i++) {
      carry();
      node.loop.runFor(100);
    }
    ByteBuf first = (ByteBuf) client.inboundMessages().peek();
    return first == null ? "" : first.toString(ISO_8859_1);
  }

  private void carry() {
    for (int i = 0; i < 4; i++) {
      carry(client, server);
      carry(server, client);
    }
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    from.runPendingTasks();
    while (!from.outboundMessages().isEmpty() && to.isOpen()) {
      to.writeInbound((Object) from.readOutbound());
    }
  }
}
