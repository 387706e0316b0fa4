package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tenure.edge.admission.Budgets;
import io.tenure.net.Sockets;
import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Role;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * On real sockets, since no others bypass their pipelines. Most cases keep changing between the two
 * ways, and demand that nothing is lost, repeated or reordered.
 */
@Timeout(120)
@ParameterizedClass
@ValueSource(strings = {"plain", "TLSv1.2", "TLSv1.3"})
class DirectSocketTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final int TEXT = 0x81;

  @Parameter String protocol;

  private final OneNode node = new OneNode();
  private final EventLoopGroup loops = Sockets.newLoops("test", 1);
  private final Routes routes = node.routes(loops.next(), Budgets.ofHeap());
  private final AtomicInteger usesOfPipelines = new AtomicInteger();
  private final Random random = new Random(1);
  private PortGuard guard;
  private InetSocketAddress address;

  @BeforeEach
  void listen(@TempDir Path folder) throws Exception {
    Path own = folder.resolve("own");
    CertificateAuthority.create(folder.resolve("ca"), DAY)
        .issue(new NodeIdentity("edge", "a", Set.of(Role.EDGE)), List.of(), DAY, own);
    guard =
        new PortGuard(
            new HttpSecurity(
                protocol.equals("plain")
                    ? Optional.empty()
                    : Optional.of(ServerCertificate.in(own)),
                HttpSecurity.OPEN.access(),
                ClientLimits.DEFAULTS));
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            HttpServer.install(channel, routes);
            guard.protect(channel, routes);
            channel.pipeline().addFirst(new UseCounter());
          }
        };
    ServerBootstrap server =
        new ServerBootstrap()
            .group(loops)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.SO_SNDBUF, 32 << 10)
            .childHandler(initializer);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    address = (InetSocketAddress) Sockets.bind(server, anyPort).localAddress();
    routes.loop.scheduleWithFixedDelay(() -> node.loop.runFor(10), 0, 1, MILLISECONDS);
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    assertThat(routes.holdings.bytes()).isZero();
  }

  @Test
  void eachCallComesWhole_noPipelineIsUsed() throws Exception {
    assumeTrue(Epoll.isAvailable() && OpenSsl.isAvailable());
    try (var http = new Peer();
        var socket = new Peer().upgrade("chat/c")) {
      http.send(add(0));
      assertThat(http.response()).isEqualTo("0");
      int usesBefore = routes.loop.submit(usesOfPipelines::get).get();

      for (int i = 1; i <= 20; i++) {
        http.send(add(1));
        assertThat(http.response()).isEqualTo("" + i);
        socket.send(frame(TEXT, post(i, 20 * i)));
        socket.expectPost(i);
      }

      assertThat(usesOfPipelines).hasValue(usesBefore);
    }
  }

  @Test
  void requestsAreWholeOrCutOrSentAhead_eachIsAppliedOnceInOrder() throws Exception {
    try (var http = new Peer()) {
      for (int total = 0; total < 300; ) {
        int count = random.nextInt(3) == 0 ? 3 : 1;
        http.sendInPieces(add(1).repeat(count));
        for (int i = 0; i < count; i++) {
          assertThat(http.response()).isEqualTo("" + ++total);
        }
      }
    }
  }

  @Test
  void aRequestThatWasSentAheadMeetsABug_onlyItsConnectionSuffers() throws Exception {
    node.metrics =
        () -> {
          throw new IllegalStateException("a planted bug");
        };
    try (var unlucky = new Peer();
        var other = new Peer()) {
      unlucky.send(add(1) + "GET /metrics HTTP/1.1\r\n\r\n");
      assertThat(unlucky.response()).isEqualTo("1");

      other.send(add(1));

      assertThat(other.response()).isEqualTo("2");
      assertThat(unlucky.in.read()).isNegative();
    }
  }

  @Test
  void aBodyComesByItselfAndLooksLikeARequest_itIsNotServedAsOne() throws Exception {
    try (var http = new Peer()) {
      http.send(add(1));
      assertThat(http.response()).isEqualTo("1");

      http.send("GET /healthz HTTP/1.1\r\nContent-Length: " + add(50).length() + "\r\n\r\n");
      awaitHeldBytes();
      http.send(add(50));

      assertThat(http.response()).isEqualTo("ok\n");
      http.send(add(1));
      assertThat(http.response()).isEqualTo("2");
    }
  }

  @Test
  void theRestOfAFrameComesByItselfAndLooksLikeOne_itIsNotServedAsOne() throws Exception {
    try (var socket = new Peer().upgrade("chat/c")) {
      String inner = frame(TEXT, post(7, 5));
      String outer = RawClient.frame(0x82, inner);

      // The call before it leaves no sign of that head but in the decoder itself.
      socket.send(frame(TEXT, post(1, 5)) + outer.substring(0, outer.length() - inner.length()));
      socket.expectPost(1);
      socket.send(inner);

      assertThat(socket.message()).contains("bad_request");
    }
  }

  @Test
  void framesAreWholeOrCutOrFragmented_eachIsAppliedOnceInOrder() throws Exception {
    try (var socket = new Peer().upgrade("chat/c")) {
      for (int i = 1; i <= 200; i++) {
        String call = post(i, 1 + random.nextInt(1 << random.nextInt(16)));
        socket.sendInPieces(
            random.nextInt(4) > 0
                ? frame(TEXT, call)
                : frame(0x01, call.substring(0, 9)) + frame(0x80, call.substring(9)));
        socket.expectPost(i);
      }
    }
  }

  @Test
  void aReadHasManyFramesAndHalfOfOne_eachIsAppliedOnceInOrder() throws Exception {
    try (var socket = new Peer().upgrade("chat/c")) {
      for (int count = 1, posted = 0; count <= 20; count++) {
        var frames = new StringBuilder();
        for (int i = 1; i <= count; i++) {
          frames.append(frame(TEXT, post(posted + i, 5)));
        }
        socket.sendInPieces(frames.toString());
        socket.expectPosts(posted + 1, posted + count);
        posted += count;
      }
    }
  }

  @Test
  void morePeersAndBytesAreReadyThanABatchHolds_eachGetsItsOwnAnswer() throws Exception {
    List<Peer> peers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      peers.add(new Peer());
      peers.get(i).send(add("c" + i, 0, 0));
      assertThat(peers.get(i).response()).isEqualTo("0");
    }
    var allSent = new Semaphore(0);
    routes.loop.execute(allSent::acquireUninterruptibly);

    for (int i = 0; i < peers.size(); i++) {
      peers.get(i).send(add("c" + i, i, i % 5 == 0 ? 7000 : 0));
    }
    allSent.release();

    for (int i = 0; i < peers.size(); i++) {
      assertThat(peers.get(i).response()).isEqualTo("" + i);
      peers.get(i).close();
    }
  }

  @Test
  void aListenerStopsReadingNowAndThen_itGetsEveryEventWholeAndInOrder() throws Exception {
    try (var listener = new Peer().upgrade("chat/c");
        var writer = new Peer().upgrade("chat/c")) {
      for (int round = 0, posted = 0, heard = 0; round < 3; round++) {
        for (int i = 0; i < 100; i++) {
          writer.send(frame(TEXT, post(++posted, 5000)));
          writer.expectPost(posted);
        }
        awaitHeldBytes();
        while (heard < posted) {
          listener.expectEvent(++heard);
        }
      }
    }
  }

  @Test
  void theClientClosesItsSideAfterARequest_itStillGetsTheAnswer() throws Exception {
    assumeTrue(!protocol.equals("TLSv1.2"), "that version cannot close one side");
    try (var http = new Peer()) {
      http.send(add(1));
      assertThat(http.response()).isEqualTo("1");
      http.send(add(1));
      http.socket.shutdownOutput();

      assertThat(http.response()).isEqualTo("2");
    }
  }

  @Test
  void theClientRenewsItsKeysBetweenRequests_allAreAnswered() throws Exception {
    assumeTrue(protocol.equals("TLSv1.3"));
    try (var http = new Peer()) {
      for (int i = 1; i <= 20; i++) {
        http.send(add(1));
        assertThat(http.response()).isEqualTo("" + i);
        ((SSLSocket) http.socket).startHandshake();
        pause();
      }
    }
  }

  @Test
  void requestsKeepComing_theConnectionIsClosedOnlyOnceItIsIdle() throws Exception {
    long idleSweeps = ClientLimits.DEFAULTS.idleTimeout().toSeconds();
    try (var http = new Peer()) {
      for (int i = 1; i <= 4; i++) {
        http.send(add(1));
        assertThat(http.response()).isEqualTo("" + i);
        sweep(idleSweeps - 1);
      }
      sweep(2);

      assertThat(http.in.read()).isNegative();
    }
  }

  private void sweep(long times) {
    for (long i = 0; i < times; i++) {
      routes.loop.submit(guard.timeouts::sweep).syncUninterruptibly();
    }
  }

  private void awaitHeldBytes() throws Exception {
    while (routes.loop.submit(routes.holdings::bytes).get() == 0) {
      pause();
    }
  }

  private static void pause() {
    LockSupport.parkNanos(MILLISECONDS.toNanos(1));
  }

  private static String add(int by) {
    return add("c", by, 0);
  }

  private static String add(String name, int by, int blanks) {
    String body = "{\"by\":" + by + " ".repeat(blanks) + "}";
    return "POST /v1/objects/counter/%s/add HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(name, body.length(), body);
  }

  private static String post(int id, int length) {
    return "{\"t\":\"call\",\"id\":%d,\"method\":\"post\",\"args\":{\"text\":\"%d%s\"}}"
        .formatted(id, id, "x".repeat(length));
  }

  private String frame(int firstByte, String payload) {
    char[] frame = RawClient.frame(firstByte, payload).toCharArray();
    int mask = frame.length - payload.length() - 4;
    for (int i = 0; mask + i < frame.length; i++) {
      frame[mask + i] ^= i < 4 ? (char) random.nextInt(256) : frame[mask + i % 4];
    }
    return new String(frame);
  }

  private final class Peer implements AutoCloseable {
    final java.net.Socket socket;
    final DataInputStream in;

    Peer() throws Exception {
      if (protocol.equals("plain")) {
        socket = new java.net.Socket();
      } else {
        SSLContext tls = SSLContext.getInstance(protocol);
        tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        socket = tls.getSocketFactory().createSocket();
      }
      socket.setTcpNoDelay(true);
      socket.setReceiveBufferSize(64 << 10);
      socket.setSoTimeout(60_000);
      socket.connect(address);
      in = new DataInputStream(socket.getInputStream());
    }

    Peer upgrade(String object) throws IOException {
      send("GET /v1/objects/" + object + " HTTP/1.1\r\n" + RawClient.UPGRADE_HEADERS + "\r\n");
      assertThat(head()).startsWith("HTTP/1.1 101");
      assertThat(message()).contains("hello");
      return this;
    }

    void send(String bytes) throws IOException {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    }

    /** Half of the time, that is one piece. */
    void sendInPieces(String bytes) throws IOException {
      int cut = random.nextBoolean() ? bytes.length() : 1 + random.nextInt(bytes.length());
      send(bytes.substring(0, cut));
      if (cut < bytes.length()) {
        pause();
        sendInPieces(bytes.substring(cut));
      }
    }

    private String head() throws IOException {
      var head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append((char) in.readUnsignedByte());
      }
      return head.toString();
    }

    String response() throws IOException {
      String head = head();
      assertThat(head).startsWith("HTTP/1.1 200");
      return read(Integer.parseInt(head.replaceAll("(?s).*content-length: (\\d+).*", "$1")));
    }

    String message() throws IOException {
      assertThat(in.readUnsignedByte()).isEqualTo(TEXT);
      int length = in.readUnsignedByte();
      return read(length == 126 ? in.readUnsignedShort() : length);
    }

    void expectEvent(int number) throws IOException {
      assertThat(message())
          .startsWith("{\"t\":\"event\",\"seq\":" + number + ",")
          .containsPattern("\"text\":\"" + number + "x+\"")
          .endsWith("}}");
    }

    /** Its event and its result. */
    void expectPost(int number) throws IOException {
      expectEvent(number);
      assertThat(message())
          .isEqualTo(
              "{\"t\":\"result\",\"id\":%d,\"value\":{\"seq\":%d}}".formatted(number, number));
    }

    /** Their events and their results, each kind in order. */
    void expectPosts(int first, int last) throws IOException {
      for (int event = first, result = first; event <= last || result <= last; ) {
        String message = message();
        if (message.startsWith("{\"t\":\"event\"")) {
          assertThat(message).contains("\"seq\":" + event + ",", "\"text\":\"" + event++ + "x");
        } else {
          assertThat(message).contains("\"id\":" + result + ",", "{\"seq\":" + result++ + "}");
        }
      }
    }

    private String read(int length) throws IOException {
      return new String(in.readNBytes(length), ISO_8859_1);
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  private final class UseCounter extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      usesOfPipelines.incrementAndGet();
      context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      usesOfPipelines.incrementAndGet();
      context.write(bytes, promise);
    }
  }
}
