package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import io.tenure.wire.Address;
import io.tenure.wire.Carried;
import io.tenure.wire.Echo;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class LinkTest {
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(40);
  private static final int MESSAGES = 1000;

  private record Arrival(long sentNanos, long arrivedNanos) {}

  private final EventLoopGroup loops = Sockets.newLoops("test", 2);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 1, SECONDS);
  }

  @Test
  void overAPretendedDistance_everyMessageArrivesInOrderAndNoneEarly() throws Exception {
    NodeInfo far = node("far");
    var receiver = new Transport(far, loops.next(), _ -> DELAY_NANOS);
    BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    receiver.register(
        Address.host("far"),
        (_, echo) -> arrivals.add(new Arrival(((Echo) echo).getSentNanos(), System.nanoTime())));
    receiver.listen(Sockets.parse(far.getAddress()));
    var sender = new Transport(node("near"), loops.next(), _ -> DELAY_NANOS);
    sender.locate(far);
    Outbox outbox = sender.outbox(Address.host("near"));

    var sentNanos = new long[MESSAGES];
    for (int i = 0; i < MESSAGES; i++) {
      sentNanos[i] = System.nanoTime();
      outbox.send(Address.host("far"), Echo.newBuilder().setSentNanos(sentNanos[i]).build());
      LockSupport.parkNanos(200_000);
    }

    for (long sent : sentNanos) {
      Arrival arrival = arrivals.take();
      assertThat(arrival.sentNanos()).isEqualTo(sent);
      assertThat(arrival.arrivedNanos() - sent).isGreaterThanOrEqualTo(DELAY_NANOS);
    }
  }

  @Test
  void framesForAGatewayComeSingly_theyKeepTheirOrder() throws Exception {
    NodeInfo far = node("far");
    var receiver = new Transport(far, loops.next(), _ -> 0);
    BlockingQueue<Object> arrivals = new LinkedBlockingQueue<>();
    receiver.register(Address.gateway("far"), (_, message) -> arrivals.add(message));
    receiver.listen(Sockets.parse(far.getAddress()));
    var sender = new Transport(node("near"), loops.next(), _ -> 0);
    sender.locate(far);
    Outbox outbox = sender.outbox(Address.edgeLane("near", 0));

    for (int i = 0; i < MESSAGES; i++) {
      outbox.send(Address.gateway("far"), carried(i));
      LockSupport.parkNanos(200_000);
    }

    for (int i = 0; i < MESSAGES; i++) {
      assertThat(arrivals.take()).isEqualTo(carried(i));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FROM_SITE", "TO_HOST", "FROM_HOST", "TO_SITE"})
  void bundlesFollowEachOtherAtOnce_noneWaitsForATimer(Carried.Leg leg) throws IOException {
    var home = new EmbeddedChannel();
    home.freezeTime();
    var sender = new Transport(node("near"), home.eventLoop(), _ -> 0);
    Hello hello = Hello.newBuilder().setStartedMillis(1).setNode(node("far")).build();
    new EmbeddedChannel(new Connection(sender, null)).writeInbound(Frame.of(hello));
    long writes = sender.tally.writes.get();

    for (int i = 1; i <= MESSAGES; i++) {
      sender
          .outbox(Address.gateway("near"))
          .send(Address.gateway("far"), Carried.newBuilder().setLeg(leg).build());
      home.runPendingTasks();

      assertThat(sender.tally.writes.get() - writes).isEqualTo(i);
    }
  }

  private static Carried carried(int number) {
    ByteString items = ByteString.copyFromUtf8(Integer.toString(number));
    return Carried.newBuilder().setLeg(Carried.Leg.FROM_SITE).setItems(items).build();
  }

  @Test
  void aPeerIsToBeKeptWarm_itIsDialledThoughNothingIsSent() throws Exception {
    try (var standby = new ServerSocket(0)) {
      EventLoop loop = loops.next();
      var transport = new Transport(node("edge"), loop, _ -> 0);
      String address = "127.0.0.1:" + standby.getLocalPort();
      transport.locate(NodeInfo.newBuilder().setId("standby").setAddress(address).build());

      loop.execute(() -> transport.keepWarm(Set.of("standby")));

      standby.setSoTimeout(30_000);
      try (Socket dialled = standby.accept()) {
        assertThat(dialled.getInputStream().readNBytes("TENURE/".length()))
            .asString(US_ASCII)
            .isEqualTo("TENURE/");
      }
    }
  }

  @Test
  void anUnusedLinkCloses_eitherEndOpensItAgainAndNothingIsLost() throws Exception {
    List<NodeInfo> nodes = List.of(node("one"), node("other"));
    BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    List<Transport> ends = nodes.stream().map(node -> quickToPart(node, nodes, heard)).toList();

    for (int round = 0; round < 3; round++) {
      Echo message = Echo.newBuilder().setSentNanos(round).build();
      ends.get(round % 2)
          .outbox(Address.host(nodes.get(round % 2).getId()))
          .send(Address.host(nodes.get(1 - round % 2).getId()), message);

      assertThat(heard.take()).isEqualTo(message);
      await()
          .atMost(15, SECONDS)
          .until(() -> ends.stream().allMatch(end -> end.tally.connections.get() == 0));
    }
    assertThat(heard).isEmpty();
  }

  @Test
  void whateverTheSystemPrefers_neitherEndOfALinkEverUsesBbr() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Channel dialling = Sockets.newChannel();
    loops.register(dialling).sync();
    var accepted = new CompletableFuture<String>();
    var noting =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            accepted.complete(congestionControlOf(channel));
          }
        };
    Channel listener =
        Sockets.bindForLinks(
            new ServerBootstrap().group(loops).childHandler(noting), Sockets.parse("127.0.0.1:0"));

    assertThat(congestionControlOf(dialling)).isIn("cubi", "reno");
    dialling.connect(listener.localAddress()).sync();
    assertThat(accepted.get()).isIn("cubi", "reno");
  }

  private static String congestionControlOf(Channel channel) {
    ByteBuffer name = channel.config().getOption(new RawUnixChannelOption("name", 6, 13, 4));
    return US_ASCII.decode(name.clear()).toString();
  }

  /** A node of a large cluster, which lets a link go after a second or two. */
  private Transport quickToPart(NodeInfo self, List<NodeInfo> peers, Queue<Object> heard) {
    var transport = new Transport(self, loops.next(), _ -> 0, /* ticksWhenUnused= */ 2);
    peers.forEach(transport::locate);
    for (int i = 0; i < Transport.LINKS_ALWAYS_KEPT; i++) {
      transport.locate(self.toBuilder().setId("stranger-" + i).build());
    }
    transport.register(
        Address.host(self.getId()),
        new Receiver() {
          @Override
          public void receive(Address from, Message message) {
            heard.add(message);
          }

          @Override
          public void linkLost(String node) {
            heard.add("lost " + node);
          }
        });
    transport.listen(Sockets.parse(self.getAddress()));
    return transport;
  }

  private static NodeInfo node(String id) throws IOException {
    String address = "127.0.0.1:" + FreePorts.next();
    return NodeInfo.newBuilder().setId(id).setRegion(id).setAddress(address).build();
  }
}
