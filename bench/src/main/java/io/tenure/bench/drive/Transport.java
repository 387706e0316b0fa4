package io.tenure.bench.drive;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Netty's set-up: epoll where there is one, whose timers are finer than a millisecond. */
public final class Transport {
  /** A snapshot of a board full of the largest shapes still fits. */
  static final int LARGEST_ANSWER_BYTES = 64 << 20;

  static final int KEEP_ALIVE_SECONDS = 15;
  static final int CONNECT_MILLIS = 5000;

  /** Tens of thousands of ports left in TIME_WAIT would starve the next run. */
  static final int LINGER_SECONDS = 0;

  private static final int LOOPBACK_SOURCES = 4;

  private Transport() {}

  public static EventLoopGroup newLoops(int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory("lane", true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Opens a WebSocket, whose messages go to {@code receiver}. */
  public static ChannelFuture connectSocket(
      EventLoop loop, URI edge, String path, String home, ChannelHandler receiver) {
    HttpHeaders headers = new DefaultHttpHeaders().set("Tenure-Home", home);
    Credentials.current()
        .socketAuthorization()
        .ifPresent(value -> headers.set("Authorization", value));
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://" + edge.getAuthority() + path)
            .customHeaders(headers)
            .generateOriginHeader(false)
            .maxFramePayloadLength(LARGEST_ANSWER_BYTES)
            .withUTF8Validator(false)
            .build();
    return connect(
        loop,
        edge,
        new HttpClientCodec(),
        new HttpObjectAggregator(1 << 16),
        new WebSocketClientProtocolHandler(config),
        new WebSocketFrameAggregator(LARGEST_ANSWER_BYTES),
        receiver);
  }

  /**
   * Tunnels and firewalls forget a path that has been silent, and are slow to find it again. That
   * would count against the cluster when a lost region's clients turn to their spare connections.
   */
  static void keepPathOpen(Channel channel) {
    if (channel instanceof EpollSocketChannel epoll && channel.isActive()) {
      epoll
          .config()
          .setKeepAlive(true)
          .setTcpKeepIdle(KEEP_ALIVE_SECONDS)
          .setTcpKeepIntvl(KEEP_ALIVE_SECONDS);
    }
  }

  /**
   * Once half of the ephemeral ports between two addresses are taken, each connect keeps Linux
   * searching for 0.4 ms. A dead edge's clients would then make the generator late as they move. So
   * connections to an edge on this machine come from several loopback addresses.
   */
  static Optional<InetSocketAddress> sourceFor(URI edge) {
    if (!Epoll.isAvailable() || !edge.getHost().equals("127.0.0.1")) {
      return Optional.empty();
    }
    int last = 1 + ThreadLocalRandom.current().nextInt(LOOPBACK_SOURCES);
    return Optional.of(new InetSocketAddress("127.0.0." + last, 0));
  }

  private static Bootstrap bootstrapFor(URI edge) {
    var bootstrap = new Bootstrap();
    sourceFor(edge)
        .ifPresent(
            it ->
                bootstrap
                    .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
                    .localAddress(it));
    return bootstrap;
  }

  static boolean usesTls(URI edge) {
    return edge.getScheme().equals("https");
  }

  static int portOf(URI edge) {
    return edge.getPort() >= 0 ? edge.getPort() : usesTls(edge) ? 443 : 80;
  }

  public static ChannelFuture connect(EventLoop loop, URI edge, ChannelHandler... handlers) {
    int port = portOf(edge);
    return bootstrapFor(edge)
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
        .option(ChannelOption.SO_LINGER, LINGER_SECONDS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) throws IOException {
                if (usesTls(edge)) {
                  channel
                      .pipeline()
                      .addLast(Credentials.current().newTlsHandler(channel.alloc(), edge, port));
                }
                channel.pipeline().addLast(handlers);
              }
            })
        .connect(edge.getHost(), port);
  }
}
