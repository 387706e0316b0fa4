package io.tenure.edge.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStreamException;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import io.tenure.edge.Client;
import java.util.ArrayDeque;
import java.util.Map;

/**
 * One HTTP/2 connection. Each stream is served as an HTTP/1.1 connection with one request would be,
 * by the same handlers, so the two protocols cannot differ in their routes, checks or limits.
 */
final class Http2Connection extends ChannelInboundHandlerAdapter {
  private static final int MOST_STREAMS = 256;

  /** What RFC 9113 counts for each header, beyond its name and value. */
  private static final int HEADER_OVERHEAD_BYTES = 32;

  private final Routes routes;
  private final ConnectionTimeouts timeouts;
  private final ConnectionTimeouts.Guard idleness;

  /**
   * Admission remembers how busy a client has been. A new stream takes over that memory from one
   * that has ended, so a flood fares as it would over as many HTTP/1.1 connections.
   */
  private final ArrayDeque<Client> freeShares = new ArrayDeque<>();

  private boolean isGoingAway;

  private Http2Connection(Routes routes, ConnectionTimeouts timeouts) {
    this.routes = routes;
    this.timeouts = timeouts;
    this.idleness = timeouts.new Guard();
  }

  static void install(Channel channel, Routes routes, ConnectionTimeouts timeouts) {
    var connection = new Http2Connection(routes, timeouts);
    Http2Settings settings =
        new Http2Settings()
            .maxConcurrentStreams(MOST_STREAMS)
            .maxHeaderListSize(HttpServer.MAX_LINE_BYTES + HttpServer.MAX_HEADER_BYTES);
    var streams =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            connection.serve(stream);
          }
        };
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    channel
        .pipeline()
        .addLast(
            Http2FrameCodecBuilder.forServer().initialSettings(settings).build(),
            new Http2MultiplexHandler(streams),
            connection.idleness,
            connection);
  }

  /** Roughly what a stream's frame takes in memory. Compressed, it may have been far smaller. */
  static int sizeOf(Object frame) {
    int bytes = frame instanceof Http2DataFrame data ? data.content().readableBytes() : 0;
    if (frame instanceof Http2HeadersFrame head) {
      for (Map.Entry<CharSequence, CharSequence> header : head.headers()) {
        bytes += header.getKey().length() + header.getValue().length() + HEADER_OVERHEAD_BYTES;
      }
    }
    return bytes;
  }

  private void serve(Channel stream) {
    idleness.used();
    stream.config().setAllocator(stream.parent().alloc());
    Client share = freeShares.isEmpty() ? new Client() : freeShares.pop();
    stream.closeFuture().addListener(_ -> freeShares.push(share));
    var holding = new Holding(routes.holdings);
    stream
        .pipeline()
        .addLast(
            holding,
            new Http2StreamCodec(),
            new BodyAggregator(),
            new HttpConnection(routes, () -> routes, holding, share));
    timeouts.watch(stream);
  }

  /** Settings, pings and the like, which Netty has dealt with. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    ReferenceCountUtil.release(frame);
  }

  /** Closing tells the client which streams will still be answered, and waits for those. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ConnectionDrainer.Bell && !isGoingAway) {
      isGoingAway = true;
      context.close();
    }
    ReferenceCountUtil.release(event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Netty answers a breach of the protocol itself, by ending the stream or the connection.
    if (!(cause instanceof Http2Exception || cause instanceof Http2FrameStreamException)) {
      HttpConnection.close(context, cause);
    }
  }
}
