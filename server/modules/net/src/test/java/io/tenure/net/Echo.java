package io.tenure.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tenure.loop.LoopPool;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** A loop of a pool that serves one connection, and sends back what it reads there. */
public final class Echo implements AutoCloseable {
  public final NettyLoop loop;

  private final Channel listener;
  private final Socket client;

  public Echo(LoopPool pool) throws IOException {
    loop = NettyLoop.of(Sockets.newLoops(1, () -> pool).next());
    var echo =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            context.writeAndFlush(bytes);
          }
        };
    listener =
        Sockets.bind(
            new ServerBootstrap().group(loop.events()).childHandler(echo),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    client = new Socket(InetAddress.getLoopbackAddress(), port);
    client.setSoTimeout(30_000);
  }

  public int exchange(int oneByte) throws IOException {
    client.getOutputStream().write(oneByte);
    return client.getInputStream().read();
  }

  @Override
  public void close() throws IOException {
    client.close();
    listener.close().syncUninterruptibly();
    loop.close();
  }
}
