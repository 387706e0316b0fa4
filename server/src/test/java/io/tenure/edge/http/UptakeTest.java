package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.tenure.net.Sockets;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UptakeTest {
  private final EventLoopGroup loop = Sockets.newLoops("uptake", 1);
  private final CompletableFuture<Channel> served = new CompletableFuture<>();

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void clientReadsWhatOnlyTheKernelHolds_thatShows() throws Exception {
    assumeTrue(Epoll.isAvailable());
    var keeper =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            served.complete(channel);
          }
        };
    Channel listener =
        Sockets.bind(
            new ServerBootstrap().group(loop).childHandler(keeper), Sockets.parse("127.0.0.1:0"));
    try (var client = new Socket()) {
      client.setReceiveBufferSize(16 << 10);
      client.setSoTimeout(30_000);
      client.connect(listener.localAddress());
      Channel channel = served.join();
      // The loop stays in this task, and so hands the kernel nothing more while the client reads.
      long[] marks =
          loop.submit(
                  () -> {
                    channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));
                    long before = Uptake.markOf(channel);
                    long handedOver = channel.unsafe().outboundBuffer().currentProgress();
                    client.getInputStream().skipNBytes(handedOver);
                    return new long[] {before, Uptake.markOf(channel)};
                  })
              .get();

      assertThat(marks[1]).isNotEqualTo(marks[0]);
    }
  }
}
