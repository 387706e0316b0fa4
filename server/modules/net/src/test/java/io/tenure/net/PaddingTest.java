package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PaddingTest {
  private final EventLoopGroup loops = Sockets.newLoops("test", 1);
  private final EventLoopGroup nioLoops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
    nioLoops.shutdownGracefully();
  }

  /** Loopback allows packets of 64 KiB, and stands here for a network with jumbo frames. */
  @Test
  void theNetworkAllowsLargerPackets_neitherEndSendsOneThatAHelloWouldNotFill() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var accepted = new CompletableFuture<Channel>();

    Channel dialled = dial(loops, Sockets::newChannel, listenWithoutLimit(accepted));

    List.of(dialled, accepted.get()).forEach(PaddingTest::assertSendsNoJumboFrames);
  }

  @Test
  void aProxyDialsANodeAndSetsNoLimit_itStillSendsNoJumboFrames() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.next());
    new Transport(NodeInfo.newBuilder().setId("a").build(), loops.next(), _ -> 0).listen(address);

    assertSendsNoJumboFrames(dial(loops, EpollSocketChannel::new, address));
  }

  /** Expected to fail: see journal/bugs/route-that-drops-only-jumbo-frames.md. */
  @Test
  void aNodeWithoutEpollDialsAProxy_noJumboFramesAreSentToIt_expectedToFail() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Channel unlimited =
        dial(loops, EpollSocketChannel::new, listenWithoutLimit(new CompletableFuture<>()));
    assumeTrue(segmentBytesOf(unlimited) > Padding.BYTES.size(), "loopback has jumbo frames");
    var accepted = new CompletableFuture<Channel>();

    dial(
        nioLoops, () -> Sockets.limitPackets(new NioSocketChannel()), listenWithoutLimit(accepted));

    Channel proxy = accepted.get();
    assertThat(segmentBytesOf(proxy)).isGreaterThan(Padding.BYTES.size());
  }

  private SocketAddress listenWithoutLimit(CompletableFuture<Channel> accepted) {
    var acceptor =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            accepted.complete(channel);
          }
        };
    var server = new ServerBootstrap().group(loops).childHandler(acceptor);
    return Sockets.bind(server, Sockets.parse("127.0.0.1:0")).localAddress();
  }

  private static Channel dial(
      EventLoopGroup group, ChannelFactory<Channel> channels, SocketAddress address)
      throws InterruptedException {
    var client = new Bootstrap().group(group).channelFactory(channels);
    return client.handler(new ChannelInboundHandlerAdapter()).connect(address).sync().channel();
  }

  private static void assertSendsNoJumboFrames(Channel end) {
    assertThat(segmentBytesOf(end)).isBetween(1L, (long) Padding.BYTES.size());
  }

  private static long segmentBytesOf(Channel end) {
    return ((EpollSocketChannel) end).tcpInfo().sndMss();
  }

  @Test
  void aNodeHasTheLongestNamesAndEveryRole_itsPaddedHelloIsWithinTheLimit() {
    NodeInfo node =
        NodeInfo.newBuilder()
            .setId("i".repeat(63))
            .setRegion("r".repeat(63))
            .setAddress("h".repeat(253) + ":65535")
            .addAllRoles(List.of(Role.EDGE, Role.HOST, Role.STORE, Role.COORDINATOR))
            .setCores(1024)
            .build();
    var transport = new Transport(node, loops.next(), _ -> 0);
    transport.belongTo(UUID.randomUUID().toString());

    Hello hello = transport.hello().toBuilder().setPadding(Padding.BYTES).build();

    int roomForFlagsAndFraming = 100;
    assertThat(hello.getSerializedSize() + roomForFlagsAndFraming)
        .isLessThan(FrameDecoder.MAX_HELLO_BYTES);
  }
}
