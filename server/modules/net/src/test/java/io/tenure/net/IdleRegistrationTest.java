package io.tenure.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client has closed its side and is not read, so for a while its loop waits for nothing. */
@Timeout(60)
class IdleRegistrationTest {
  private static final int ANSWER_BYTES = 8 << 20;

  private final EventLoopGroup loop = Sockets.newLoops("test", 1);
  private final Socket client = new Socket();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private Channel served;

  @BeforeEach
  void connectAndHalfClose() throws IOException {
    var idle = new CompletableFuture<Channel>();
    var handler =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
              context.channel().config().setAutoRead(false);
              context.executor().execute(() -> idle.complete(context.channel()));
            }
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failure.complete(cause);
            context.close();
          }
        };
    var server =
        new ServerBootstrap()
            .group(loop)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.SO_SNDBUF, 64 << 10)
            .childHandler(handler);
    Channel listener = Sockets.bind(server, Sockets.parse("127.0.0.1:0"));
    client.connect((InetSocketAddress) listener.localAddress());
    client.shutdownOutput();
    served = idle.join();
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    loop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void readingIsResumed_theConnectionStaysOpen() {
    loop.submit(() -> served.config().setAutoRead(true)).syncUninterruptibly();
    loop.submit(() -> {}).syncUninterruptibly();

    assertThat(failure).isNotDone();
    assertThat(served.isOpen()).isTrue();
  }

  @Test
  void anAnswerIsLargerThanTheSocketsBuffer_allOfItArrives() throws IOException {
    served
        .writeAndFlush(Unpooled.wrappedBuffer(new byte[ANSWER_BYTES]))
        .addListener(ChannelFutureListener.CLOSE);
    loop.submit(() -> {}).syncUninterruptibly();

    client.setSoTimeout(30_000);
    assertThat(client.getInputStream().readAllBytes().length).isEqualTo(ANSWER_BYTES);
  }
}
