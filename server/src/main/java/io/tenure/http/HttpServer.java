package io.tenure.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.tenure.edge.Lane;
import io.tenure.net.Sockets;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;

/** A node's HTTP port. */
public final class HttpServer {
  private static final int MAX_LINE_BYTES = 64 << 10;
  private static final int MAX_HEADER_BYTES = 32 << 10;

  private HttpServer() {}

  /** An edge has a lane for each of the loops, and any other node has none. */
  public static void start(
      InetSocketAddress address,
      EventLoopGroup loops,
      Map<EventLoop, Lane> lanes,
      NodeControls node) {
    Map<Executor, Routes> routes = new HashMap<>();
    loops.forEach(
        loop ->
            routes.put(
                loop,
                new Routes(node, lanes.get((EventLoop) loop), new SocketWriter.Flusher(loop))));
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            install(channel, routes.get(channel.eventLoop()));
          }
        };
    Sockets.bind(new ServerBootstrap().group(loops).childHandler(initializer), address);
  }

  static void install(Channel channel, Routes routes) {
    var limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES);
    channel
        .pipeline()
        .addLast(new HttpServerCodec(limits), new BodyAggregator(), new HttpConnection(routes));
  }
}
