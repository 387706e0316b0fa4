package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PaddingTest {
  private final EventLoopGroup loops = Sockets.newLoops("test", 1);

  @AfterEach
  void stop() {
    loops.shutdownGracefully();
  }

  /** Loopback allows packets of 64 KiB, and stands here for a network with jumbo frames. */
  @Test
  void theNetworkAllowsLargerPackets_neitherEndSendsOneThatAHelloWouldNotFill() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var accepted = new CompletableFuture<Channel>();
    var acceptor =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            accepted.complete(channel);
          }
        };
    var server = new ServerBootstrap().group(loops).childHandler(acceptor);
    Channel listener = Sockets.bind(server, Sockets.parse("127.0.0.1:0"));
    var client = new Bootstrap().group(loops).channelFactory(Sockets::newChannel);
    client.handler(new ChannelInboundHandlerAdapter());

    Channel dialled = client.connect(listener.localAddress()).sync().channel();

    for (Channel end : List.of(dialled, accepted.get())) {
      assertThat(((EpollSocketChannel) end).tcpInfo().sndMss())
          .isBetween(1L, (long) Padding.BYTES.size());
    }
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
