package io.tenure.edge.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The streamed bodies of one connection whose clients would take its ordinary end for theirs. That
 * is the rule in HTTP/1.0, and Node does it in HTTP/2. While there is one, the connection can end
 * only with a reset, even if it is the kernel that closes it for a process that has died.
 */
final class UnfinishedBodies extends ChannelOutboundHandlerAdapter {
  private static final int RESET_AT_CLOSE = 0;
  private static final int ORDINARY_CLOSE = -1;

  private final Channel connection;

  /** Each is the connection itself, or one of its streams. */
  private final Set<Channel> carriers = new HashSet<>();

  private UnfinishedBodies(Channel connection) {
    this.connection = connection;
  }

  static void begin(Channel carrier) {
    Channel connection = connectionOf(carrier);
    ChannelPipeline pipeline = connection.pipeline();
    UnfinishedBodies bodies = pipeline.get(UnfinishedBodies.class);
    if (bodies == null) {
      bodies = new UnfinishedBodies(connection);
      ChannelHandlerContext tls = pipeline.context(SslHandler.class);
      var _ = tls == null ? pipeline.addLast(bodies) : pipeline.addAfter(tls.name(), null, bodies);
    }
    if (bodies.carriers.add(carrier) && bodies.carriers.size() == 1) {
      bodies.setLinger(RESET_AT_CLOSE);
    }
  }

  /** The body has left whole, or its stream has been reset. */
  static void end(Channel carrier) {
    UnfinishedBodies bodies = connectionOf(carrier).pipeline().get(UnfinishedBodies.class);
    if (bodies != null && bodies.carriers.remove(carrier) && bodies.carriers.isEmpty()) {
      bodies.setLinger(ORDINARY_CLOSE);
    }
  }

  /** Once it has had a GOAWAY, Node overlooks the reset of a connection, but not of a stream. */
  static void breakOffOn(Channel connection) {
    UnfinishedBodies bodies = connection.pipeline().get(UnfinishedBodies.class);
    if (bodies != null) {
      List.copyOf(bodies.carriers).stream()
          .filter(StreamChannel.class::isInstance)
          .forEach(Channel::close);
    }
  }

  private static Channel connectionOf(Channel carrier) {
    return carrier instanceof StreamChannel ? carrier.parent() : carrier;
  }

  private void setLinger(int seconds) {
    if (connection.isOpen()) {
      connection.config().setOption(ChannelOption.SO_LINGER, seconds);
    }
  }

  /** It passes TLS by, whose closing notice would say that all has been sent. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
    (tls == null || carriers.isEmpty() ? context : tls).close(promise);
  }
}
