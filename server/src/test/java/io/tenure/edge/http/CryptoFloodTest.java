package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.metering.CryptoQueue;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.TlsMeter;
import io.tenure.fuzz.Wire;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import io.tenure.wire.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Strangers ask one loop for handshakes and checks of tokens, and each answer takes it 2 ms. */
class CryptoFloodTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final int STRANGERS = 100;

  private final OneNode node = new OneNode();
  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<Wire> all = new ArrayList<>();

  @TempDir Path folder;
  private Routes routes;
  private TokenIssuer issuer;
  private String forged;

  @BeforeEach
  void demandTokens() throws Exception {
    loop.freezeTime();
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    SigningKeys keys = SigningKeys.inSecretFile(secret);
    var tokens = Optional.of(new TokenVerifier(() -> keys, null, null));
    var access = new AccessControl(tokens, Optional.empty(), ClientLimits.DEFAULTS);
    node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    routes = node.routes(loop.eventLoop(), Budgets.ofHeap());
    issuer = new TokenIssuer(secret, null, null);
    Path other = Files.writeString(folder.resolve("other"), "o".repeat(64));
    forged = new TokenIssuer(other, null, null).issue("eve", List.of("write:*/*"), DAY);
  }

  @AfterEach
  void hangUp() {
    all.forEach(wire -> wire.channel.pipeline().fireExceptionCaught(new IOException()));
    all.forEach(wire -> wire.channel.releaseOutbound());
  }

  @Test
  void forgedTokensComeAllAtOnce_aKnownTokenIsServedBeforeThemAndEachIsRefused() throws Exception {
    String known = tokenOf("ann");
    connect().send(request(known));
    runSlices(1);
    List<Wire> strangers = Stream.generate(this::connect).limit(STRANGERS).toList();

    strangers.forEach(stranger -> stranger.send(request(forged)));
    Wire honest = connect();
    honest.send(request(known));

    assertThat(heardBy(honest)).startsWith("HTTP/1.1 200");
    assertThat(answered(strangers)).isLessThan(5);
    runSlices(STRANGERS);
    assertThat(strangers).allMatch(stranger -> heardBy(stranger).startsWith("HTTP/1.1 401"));
  }

  @Test
  void forgersGoOn_aNewTokenFromTheirAddressDoesNotWaitForThemAll() throws Exception {
    List<Wire> strangers = Stream.generate(this::connect).limit(STRANGERS).toList();
    strangers.forEach(stranger -> stranger.send(request(forged)));
    runSlices(STRANGERS);
    strangers.forEach(stranger -> stranger.send(request(forged)));

    Wire honest = connect();
    honest.send(request(tokenOf("bob")));
    runSlices(2);

    assertThat(heardBy(honest)).startsWith("HTTP/1.1 200");
  }

  @Test
  void socketsSendForgedTokens_theyWaitAndEachSocketsNextFrameWaitsBehindItsOwn() throws Exception {
    byte[] upgrade = upgrade(tokenOf("ann"));
    List<Wire> sockets = Stream.generate(this::connect).limit(STRANGERS).toList();
    sockets.forEach(socket -> socket.send(upgrade));
    runSlices(STRANGERS);
    String frames =
        RawClient.frame(0x81, "{\"t\":\"auth\",\"id\":1,\"token\":\"" + forged + "\"}")
            + RawClient.frame(0x81, "{\"t\":\"ping\"}");

    sockets.forEach(socket -> socket.send(frames.getBytes(ISO_8859_1)));

    assertThat(sockets).filteredOn(this::isUnread).hasSizeGreaterThan(STRANGERS - 5);
    runSlices(4 * STRANGERS);
    assertThat(sockets).allMatch(it -> heardBy(it).matches("(?s).*unauthenticated.*pong.*"));
  }

  @Test
  void aLargeTokenWaitsForItsCheck_itIsCountedUntilItIsRefused() throws Exception {
    Wire socket = connect();
    socket.send(upgrade(tokenOf("ann")));
    runSlices(2);
    assertThat(routes.crypto.tryNow()).isTrue();
    String auth = "{\"t\":\"auth\",\"id\":1,\"token\":\"" + "x".repeat(500_000) + "\"}";

    socket.send(RawClient.frame(0x81, auth).getBytes(ISO_8859_1));

    assertThat(routes.holdings.bytes()).isGreaterThan(500_000);
    runSlices(2);
    assertThat(heardBy(socket)).contains("unauthenticated");
    assertThat(routes.holdings.bytes()).isZero();
  }

  @Test
  void forgersFillTheirShareOfTheQueue_theirNextIsRefusedAndANewTokenIsServed() throws Exception {
    assertThat(routes.crypto.tryNow()).isTrue();
    List<Wire> strangers =
        Stream.generate(this::connect).limit(CryptoQueue.SHARED_JOBS + 1).toList();
    strangers.forEach(stranger -> CryptoQueue.noteBadToken(stranger.channel));

    strangers.forEach(stranger -> stranger.send(request(forged)));
    Wire honest = connect();
    honest.send(request(tokenOf("bob")));

    assertThat(answered(strangers)).isOne();
    assertThat(heardBy(strangers.getLast())).startsWith("HTTP/1.1 429");
    runSlices(2);
    assertThat(heardBy(honest)).startsWith("HTTP/1.1 200");
  }

  @Test
  void forgersFillTheirShareOfTheQueue_anotherAddressThatShowedABadTokenIsSoonServed()
      throws Exception {
    Wire honest = connect(new Wire(new InetSocketAddress("192.0.2.1", 1)));
    honest.send(request(forged));
    List<Wire> strangers = Stream.generate(this::connect).limit(CryptoQueue.SHARED_JOBS).toList();
    strangers.forEach(stranger -> CryptoQueue.noteBadToken(stranger.channel));
    strangers.forEach(stranger -> stranger.send(request(forged)));

    honest.send(request(tokenOf("bob")));
    runSlices(2);

    assertThat(heardBy(honest)).containsSubsequence("HTTP/1.1 401", "HTTP/1.1 200");
  }

  @Test
  void forgersHaveManyAddresses_theyStillShareOneTurn() throws Exception {
    assertThat(routes.crypto.tryNow()).isTrue();
    for (int i = 0; i < STRANGERS; i++) {
      Wire stranger = connect(new Wire(new InetSocketAddress("192.0.2." + i, 1)));
      CryptoQueue.noteBadToken(stranger.channel);
      stranger.send(request(forged));
    }

    Wire honest = connect();
    honest.send(request(tokenOf("bob")));
    runSlices(2);

    assertThat(heardBy(honest)).startsWith("HTTP/1.1 200");
  }

  @Test
  void aRequestWaitsForTheCheckOfItsToken_itIsNotSparedAsOneThatIsBeingServed() {
    Wire stranger = connect();
    assertThat(routes.crypto.tryNow()).isTrue();

    stranger.send(request(forged));

    Holding holding = stranger.channel.pipeline().get(Holding.class);
    assertThat(routes.holdings.bytesOf(holding)).isPositive();
    assertThat(holding.awaitsAnswer()).isFalse();
    holding.shed();
    assertThat(stranger.channel.isOpen()).isFalse();
    runSlices(2);
    assertThat(routes.holdings.bytes()).isZero();
  }

  @Test
  void handshakesComeAllAtOnce_theyAreAnsweredInSlices() throws Exception {
    Path own = folder.resolve("own");
    CertificateAuthority.create(folder.resolve("ca"), DAY)
        .issue(new NodeIdentity("edge", "a", Set.of(Role.EDGE)), List.of(), DAY, own);
    ServerCertificate certificate = ServerCertificate.in(own).get();
    List<Wire> strangers = Stream.generate(this::connect).limit(STRANGERS).toList();
    byte[] hello = clientHello();

    for (Wire stranger : strangers) {
      EmbeddedChannel channel = stranger.channel;
      TlsMeter.install(channel, certificate.newHandler(channel.alloc()), routes.crypto);
      channel.writeInbound(channel.alloc().buffer().writeBytes(hello));
    }

    assertThat(answered(strangers)).isLessThan(5);
    runSlices(STRANGERS);
    assertThat(answered(strangers)).isEqualTo(STRANGERS);
  }

  private static byte[] clientHello() throws Exception {
    var client = new EmbeddedChannel();
    var tls = SslContextBuilder.forClient().sslProvider(SslProvider.JDK).build();
    client.pipeline().addLast(tls.newHandler(client.alloc()));
    ByteBuf hello = client.readOutbound();
    byte[] bytes = ByteBufUtil.getBytes(hello);
    hello.release();
    return bytes;
  }

  private Wire connect() {
    return connect(new Wire());
  }

  private Wire connect(Wire wire) {
    HttpServer.install(wire.channel, routes);
    wire.channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                loop.advanceTimeBy(2, MILLISECONDS);
                context.flush();
              }
            });
    all.add(wire);
    return wire;
  }

  private void runSlices(int count) {
    for (int i = 0; i < count; i++) {
      loop.runPendingTasks();
      node.loop.runFor(20);
      all.forEach(Wire::settle);
    }
  }

  private boolean isUnread(Wire wire) {
    return !wire.channel.config().isAutoRead();
  }

  private String tokenOf(String subject) throws Exception {
    return issuer.issue(subject, List.of("write:*/*"), DAY);
  }

  private static byte[] upgrade(String token) {
    return "GET /v1/objects/counter/c?access_token=%s HTTP/1.1\r\n%s\r\n"
        .formatted(token, RawClient.UPGRADE_HEADERS)
        .getBytes(ISO_8859_1);
  }

  private static byte[] request(String token) {
    return ("POST /v1/names HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n\r\n")
        .getBytes(ISO_8859_1);
  }

  private static long answered(List<Wire> wires) {
    return wires.stream().filter(wire -> !heardBy(wire).isEmpty()).count();
  }

  private static String heardBy(Wire wire) {
    wire.settle();
    return new String(wire.received(), ISO_8859_1);
  }
}
