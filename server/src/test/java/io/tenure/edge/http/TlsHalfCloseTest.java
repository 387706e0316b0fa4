package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.metering.TlsMeter;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TLS 1.3 lets a client end its own side with close_notify, and go on reading. */
class TlsHalfCloseTest {
  private static final String REQUEST =
      "GET /v1/objects/counter/x/get HTTP/1.1\r\nHost: localhost\r\n\r\n";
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
    var routes = node.routes(server.eventLoop(), Budgets.ofHeap());
    HttpServer.install(server, routes);
    TlsMeter.install(
        server, ServerCertificate.in(own).get().newHandler(server.alloc()), routes.crypto);
    client
        .pipeline()
        .addLast(
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build()
                .newHandler(client.alloc()));
    carry();
    client.writeOutbound(Unpooled.copiedBuffer(REQUEST, ISO_8859_1));
  }

  @AfterEach
  void close() {
    if (server.isOpen()) {
      server.pipeline().firstContext().close();
    }
    server.releaseOutbound();
    client.releaseInbound();
  }

  @Test
  void theClientKeepsItsSideOpen_itGetsItsAnswer() {
    assertThat(answer()).startsWith("HTTP/1.1 200");
  }

  @Test
  void theClientEndsItsSide_itGetsItsAnswer() {
    client.pipeline().get(SslHandler.class).closeOutbound();

    assertThat(answer()).startsWith("HTTP/1.1 200");
  }

  @Test
  void manyRequestsAndTheEndComeInOneRead_allAreAnsweredAndThenTheConnectionCloses() {
    client.writeOutbound(Unpooled.copiedBuffer(REQUEST.repeat(199), ISO_8859_1));
    client.pipeline().get(SslHandler.class).closeOutbound();

    server.writeInbound(allThatWasSent());
    server.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    assertThat(RequestMemoryTest.count("HTTP/1.1 200", answer())).isEqualTo(200);
    assertThat(server.isOpen()).isFalse();
  }

  @Test
  void aRequestIsSentAheadInARecordOfItsOwn_itIsAnsweredToo() {
    client.writeOutbound(Unpooled.copiedBuffer(REQUEST, ISO_8859_1));

    assertThat(RequestMemoryTest.count("HTTP/1.1 200", answer())).isEqualTo(2);
  }

  @Test
  void oneReadBringsThousandsOfTinyRecordsAndTheEnd_theyAreDecryptedInTurnsAndAllAnswered() {
    sendInRecordsOfOneByte(REQUEST.repeat(50));
    client.pipeline().get(SslHandler.class).closeOutbound();
    var decrypted = new AtomicInteger();
    var counter =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            decrypted.addAndGet(((ByteBuf) bytes).readableBytes());
            context.fireChannelRead(bytes);
          }
        };
    server.pipeline().addAfter(server.pipeline().context(SslHandler.class).name(), null, counter);

    server.pipeline().fireChannelRead(allThatWasSent()).fireChannelReadComplete();
    server.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    assertThat(decrypted).hasValueLessThan(REQUEST.length() + 64);
    assertThat(RequestMemoryTest.count("HTTP/1.1 200", answer())).isEqualTo(51);
    assertThat(server.isOpen()).isFalse();
  }

  @Test
  void oneReadBringsAnUploadInRecordsThatFitAPacket_noneWaitsToBeDecrypted() {
    answer();
    int records = 200;
    int recordBytes = 1400;
    for (int i = 0; i < records; i++) {
      client.writeOutbound(Unpooled.buffer(recordBytes).writeZero(recordBytes));
    }
    var decrypted = new AtomicInteger();
    var sink =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            decrypted.addAndGet(((ByteBuf) bytes).readableBytes());
            ((ByteBuf) bytes).release();
          }
        };
    server.pipeline().addAfter(server.pipeline().context(SslHandler.class).name(), null, sink);

    server.pipeline().fireChannelRead(allThatWasSent());

    assertThat(decrypted).hasValue(records * recordBytes);
  }

  @Test
  void recordsWaitForTheirTurn_nothingIsReadUntilTheyAreDecrypted() {
    answer();
    sendInRecordsOfOneByte(REQUEST.replace("/get", "/get?" + "&".repeat(200)));

    server.pipeline().fireChannelRead(allThatWasSent()).fireChannelReadComplete();

    assertThat(server.config().isAutoRead()).isFalse();
    assertThat(RequestMemoryTest.count("HTTP/1.1 200", answer())).isEqualTo(2);
    assertThat(server.config().isAutoRead()).isTrue();
  }

  @Test
  void recordsWaitWhenTheConnectionCloses_theyAreFreedBeforeAnyTaskRuns() {
    sendInRecordsOfOneByte(REQUEST.repeat(5));
    ByteBuf read = allThatWasSent();
    server.pipeline().fireChannelRead(read).fireChannelReadComplete();
    var references = new AtomicInteger(-1);
    server.closeFuture().addListener(_ -> references.set(read.refCnt()));

    server.pipeline().firstContext().close();

    assertThat(references).hasValue(0);
  }

  private void sendInRecordsOfOneByte(String text) {
    for (byte each : text.getBytes(ISO_8859_1)) {
      client.writeOutbound(Unpooled.buffer(1).writeByte(each));
    }
  }

  private ByteBuf allThatWasSent() {
    ByteBuf all = Unpooled.buffer();
    while (!client.outboundMessages().isEmpty()) {
      ByteBuf part = client.readOutbound();
      all.writeBytes(part);
      part.release();
    }
    return all;
  }

  private String answer() {
    for (int i = 0; i < 500; i++) {
      carry();
      node.loop.runFor(20);
    }
    return client.inboundMessages().stream()
        .map(part -> ((ByteBuf) part).toString(ISO_8859_1))
        .collect(joining());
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
