package io.tenure.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/**
 * A port by which a process connects to itself. It is on loopback, the kernel picks its number, and
 * it closes once it has accepted the expected connections. If another process takes one of those,
 * the last of our own is refused, so the intrusion does not go unnoticed.
 */
public final class PrivatePort {
  private PrivatePort() {}

  /** Blocks until the port is open, so it must not be called on the loop. */
  public static InetSocketAddress open(EventLoop loop, int connections, ChannelHandler handler) {
    var counting =
        new ChannelInitializer<>() {
          private int left = connections;

          @Override
          protected void initChannel(Channel channel) {
            if (--left < 0) {
              channel.close();
              return;
            }
            channel.pipeline().addLast(handler);
            if (left == 0) {
              loop.execute(channel.parent()::close);
            }
          }
        };
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress().getHostAddress(), 0);
    Channel listener =
        Sockets.bind(new ServerBootstrap().group(loop).childHandler(counting), anyPort);
    return (InetSocketAddress) listener.localAddress();
  }

  /** Links two transports of this process, neither of which listens otherwise. */
  public static CompletableFuture<?> link(EventLoop loop, Transport caller, Transport callee) {
    InetSocketAddress port = open(loop, 1, callee.pipeline(null));
    return caller.meet(port.getHostString() + ":" + port.getPort());
  }
}
