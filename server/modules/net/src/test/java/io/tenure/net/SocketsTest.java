package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.tenure.net.detour.PacketCounts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SocketsTest {
  private static final int CLIENTS = 40;

  @Test
  void clientsConnectWhileTheLoopIsBusy_allAreAcceptedInItsNextPass() throws IOException {
    EventLoopGroup loop = Sockets.newLoops("test", 1);
    var acceptedInFirstPass = new CompletableFuture<Integer>();
    var counter =
        new ChannelInboundHandlerAdapter() {
          private int accepted;

          @Override
          public void channelRead(ChannelHandlerContext context, Object client) {
            accepted++;
            context.fireChannelRead(client);
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            acceptedInFirstPass.complete(accepted);
          }
        };
    var server = new ServerBootstrap().group(loop).handler(counter);
    Channel listener =
        Sockets.bind(server.childHandler(new Ignorer()), Sockets.parse("127.0.0.1:0"));
    var address = (InetSocketAddress) listener.localAddress();
    var busy = new CompletableFuture<Void>();
    var freed = new CompletableFuture<Void>();
    try {
      loop.execute(
          () -> {
            busy.complete(null);
            freed.join();
          });
      busy.join();
      for (int i = 0; i < CLIENTS; i++) {
        new Socket(address.getAddress(), address.getPort()).close();
      }
      freed.complete(null);

      assertThat(acceptedInFirstPass.join()).isEqualTo(CLIENTS);
    } finally {
      freed.complete(null);
      loop.shutdownGracefully();
    }
  }

  @Test
  void bytesHaveCrossedLoopback_theKernelCountsTheirPacketsAsDelivered() throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup loop = Sockets.newLoops("test", 1);
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var client = new Bootstrap().group(loop).channelFactory(Sockets::newChannel);
      Channel channel =
          client.handler(new Ignorer()).connect(listener.getLocalSocketAddress()).sync().channel();
      PacketCounts before = Sockets.packetCounts(channel);

      channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[100])).sync();

      await().until(() -> Sockets.packetCounts(channel).since(before).delivered() > 0);
      assertThat(Sockets.packetCounts(channel).since(before).delivered()).isLessThan(10);
    } finally {
      loop.shutdownGracefully();
    }
  }

  @Sharable
  private static final class Ignorer extends ChannelInboundHandlerAdapter {}
}
