package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tenure.admin.ClusterControls;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.yjs.YjsProtocol;
import io.tenure.net.FreePorts;
import io.tenure.net.NettyLoop;
import io.tenure.net.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** On real sockets, since moving one between two polling threads is the whole point. */
@Timeout(60)
class MovingConnectionTest {
  private static final String REQUEST = "GET /metrics HTTP/1.1\r\n\r\n";
  private static final int REQUESTS = 2000;

  private final EventLoopGroup loops = Sockets.newLoops("test", 2);
  private final List<Routes> routes = List.of(routesOn(loops.next()), routesOn(loops.next()));
  private final Queue<EventLoop> servedBy = new ConcurrentLinkedQueue<>();
  private final AtomicInteger served = new AtomicInteger();

  @BeforeEach
  void allowPauses() {
    routes.forEach(it -> NettyLoop.of(it.loop).allowPauses(() -> Long.MAX_VALUE, true));
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void whileAConnectionKeepsMoving_eachRequestIsAnsweredOnceInOrderOnItsLoop() throws IOException {
    var answers = new StringBuilder();
    try (var client = new java.net.Socket(InetAddress.getLoopbackAddress(), listen())) {
      client.setTcpNoDelay(true);
      byte[] requests = REQUEST.repeat(REQUESTS).getBytes(US_ASCII);
      var random = new Random(1);
      // Pieces of any length, so that a move finds requests half read, and others waiting.
      for (int sent = 0, length; sent < requests.length; sent += length) {
        length = Math.min(random.nextInt(1, 2 * REQUEST.length()), requests.length - sent);
        client.getOutputStream().write(requests, sent, length);
        while (served.get() < (sent + length) / REQUEST.length()) {
          LockSupport.parkNanos(1);
        }
      }
      client.shutdownOutput();
      answers.append(new String(client.getInputStream().readAllBytes(), US_ASCII));
    }

    assertThat(Pattern.compile("<.*?>").matcher(answers).results().map(MatchResult::group))
        .isEqualTo(IntStream.range(0, REQUESTS).mapToObj(i -> "<" + i + " true>").toList());
    assertThat(routes).allMatch(each -> servedBy.contains(each.loop));
    stop();
    assertThat(routes).allMatch(each -> each.holdings.bytes() == 0);
  }

  @Test
  void whenAConnectionMovesWithARequestHalfRead_itsNewLoopCountsThoseBytes() throws IOException {
    try (var client = new java.net.Socket(InetAddress.getLoopbackAddress(), listen())) {
      // It takes a second read, which comes after the last answer and before the move.
      String halfRead = "POST /metrics HTTP/1.1\r\nContent-Length: 9000\r\n\r\n" + "x".repeat(8000);
      client.getOutputStream().write((REQUEST.repeat(5) + halfRead).getBytes(US_ASCII));

      EventLoop next = routes.getLast().loop;
      while (next.submit(routes.getLast().holdings::bytes).syncUninterruptibly().getNow() == 0) {
        assertThat(Thread.interrupted()).as("time is up, and nothing was counted").isFalse();
      }
    }
  }

  private int listen() throws IOException {
    int port = FreePorts.next();
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            HttpServer.install(channel, routes.getFirst(), () -> routes.get(served.get() % 2));
          }
        };
    Sockets.bind(
        new ServerBootstrap()
            .group(routes.getFirst().loop)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(initializer),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return port;
  }

  private Routes routesOn(EventLoop loop) {
    var node =
        new NodeControls() {
          @Override
          public String metrics() {
            servedBy.add(loop);
            return "<" + served.getAndIncrement() + " " + loop.inEventLoop() + ">";
          }

          @Override
          public OriginPolicy originPolicy() {
            return new OriginPolicy(List.of(), HostNames.LOOPBACK);
          }

          @Override
          public List<String> obstacles() {
            return List.of();
          }

          @Override
          public Optional<ClusterControls> cluster() {
            return Optional.empty();
          }

          @Override
          public List<Integer> vouch(Set<String> givenUp) {
            return List.of();
          }
        };
    return new Routes(node, null, loop, Budgets.ofHeap(), YjsProtocol::new);
  }
}
