package io.tenure.edge.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2FrameStreamException;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.ReferenceCountUtil;
import io.tenure.edge.Client;
import io.tenure.edge.metering.BacklogQueue.Line;
import io.tenure.edge.metering.Holding;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * One HTTP/2 connection. Each stream is served as an HTTP/1.1 connection with one request would be,
 * by the same handlers, so the two protocols cannot differ in their routes, checks or limits.
 */
final class Http2Connection extends ChannelInboundHandlerAdapter {
  private static final int MOST_STREAMS = 256;

  /** A stream's channel, its handlers and Netty's records of it. */
  private static final int STREAM_BYTES = 6 << 10;

  /**
   * A call goes on when its stream is cancelled. Beyond so many of those, new streams are refused.
   * That bounds the work of a "rapid reset" attack, and spares the other calls on the connection.
   */
  private static final int MOST_ABANDONED_CALLS = 4 * MOST_STREAMS;

  /** Netty closes a connection beyond this. Callers that merely time out do not come near it. */
  private static final int MOST_RESETS_PER_SECOND = 10_000;

  private final Routes routes;
  private final Holding holding;
  private final ConnectionTimeouts timeouts;
  private final ConnectionTimeouts.Guard idleness;

  /**
   * Admission remembers how busy a client has been. A new stream takes over that memory from one
   * that has ended, so a flood fares as it would over as many HTTP/1.1 connections.
   */
  private final ArrayDeque<Client> freeShares = new ArrayDeque<>();

  private final Set<HttpConnection> streams = new LinkedHashSet<>();

  /** A stream whose answer had not left when the last read ended, or null. */
  private Holding unread;

  private boolean isFlushDue;
  private int bells;
  private boolean wasIdleAtLastBell;
  private int openStreams;
  private int abandonedCalls;

  private Http2Connection(Routes routes, Holding holding, ConnectionTimeouts timeouts) {
    this.routes = routes;
    this.holding = holding;
    this.timeouts = timeouts;
    this.idleness =
        timeouts.new Guard() {
          // Each stream has a deadline of its own.
          @Override
          void expire() {
            if (openStreams > 0) {
              used();
            } else {
              super.expire();
            }
          }
        };
  }

  /** Replaces the handlers for HTTP/1.1. The {@link Holding} stays, for what no stream holds. */
  static void install(Channel channel, Routes routes, ConnectionTimeouts timeouts) {
    ChannelPipeline pipeline = channel.pipeline();
    Holding holding = pipeline.get(Holding.class);
    while (pipeline.last() != holding) {
      pipeline.removeLast();
    }
    pipeline.remove(ConnectionTimeouts.Guard.class);
    var connection = new Http2Connection(routes, holding, timeouts);
    holding.throttle.chooseLineBy(
        () -> connection.leavesAnswersUnread() ? Line.NOT_READING : Line.MULTIPLEXING);
    Http2Settings settings =
        new Http2Settings()
            .maxConcurrentStreams(MOST_STREAMS)
            .maxHeaderListSize(HttpServer.MAX_LINE_BYTES + HttpServer.MAX_HEADER_BYTES);
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            connection.serve(stream);
          }
        };
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    Http2FrameCodec codec =
        Http2FrameCodecBuilder.forServer()
            .initialSettings(settings)
            // The client chooses the size of the table for compression, so nothing goes into it.
            .headerSensitivityDetector(Http2HeadersEncoder.ALWAYS_SENSITIVE)
            .decoderEnforceMaxRstFramesPerWindow(MOST_RESETS_PER_SECOND, 1)
            .encoderEnforceMaxRstFramesPerWindow(MOST_RESETS_PER_SECOND, 1)
            .build();
    pipeline.addLast(
        holding.metered(new Http2FrameSplitter(holding)),
        codec,
        new Http2Flushes(routes.holdings),
        new Http2MultiplexHandler(initializer),
        connection.idleness,
        connection);
  }

  private void serve(Channel stream) {
    idleness.used();
    if (bells > HttpConnection.BELLS_BEFORE_CLOSING || !hasRoomForStream()) {
      // This tells the client that nothing has been done, and that it may try again.
      stream.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.REFUSED_STREAM));
      holding.throttle.yieldTurn();
      return;
    }
    stream.config().setAllocator(stream.parent().alloc());
    Client share = freeShares.isEmpty() ? new Client() : freeShares.pop();
    var own = new Holding(routes.holdings, STREAM_BYTES);
    var requests = new HttpConnection(routes, own, share);
    openStreams++;
    streams.add(requests);
    stream.pipeline().addLast(own, new Http2StreamCodec(), new BodyAggregator(), requests);
    stream.closeFuture().addListener(_ -> ended(requests, (Http2StreamChannel) stream));
    timeouts.watch(stream);
  }

  /** However full the node is, a connection may have one request, as over HTTP/1.1. */
  private boolean hasRoomForStream() {
    return abandonedCalls < MOST_ABANDONED_CALLS && (openStreams == 0 || hasRoomForFurtherStream());
  }

  /** The room that dawdlers can be made to give up is kept for clients that read their answers. */
  private boolean hasRoomForFurtherStream() {
    return leavesAnswersUnread()
        ? routes.holdings.hasRoomFor(STREAM_BYTES)
        : routes.holdings.makeRoomFor(STREAM_BYTES);
  }

  private boolean leavesAnswersUnread() {
    return unread != null && unread.hasUnsentBytes();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!leavesAnswersUnread()) {
      unread = firstWithUnsentBytes();
    }
  }

  private Holding firstWithUnsentBytes() {
    for (HttpConnection stream : streams) {
      if (stream.holding.hasUnsentBytes()) {
        return stream.holding;
      }
    }
    return null;
  }

  private void ended(HttpConnection requests, Http2StreamChannel stream) {
    Channel connection = stream.parent();
    idleness.used();
    streams.remove(requests);
    if (requests.holding.hasUnsentBytes() && connection.isActive()) {
      resetIfOpen(connection, stream.stream());
    }
    // Netty takes a closed stream apart in a later task, and a busy loop can pile up thousands.
    routes.holdings.addUnowned(STREAM_BYTES);
    connection.eventLoop().execute(this::streamIsGone);
    freeShares.push(requests.share);
    if (requests.abandonCall(() -> abandonedCalls--)) {
      abandonedCalls++;
    }
    // Netty keeps a stream and its response until the frame that resets it has left.
    ChannelHandlerContext wire = connection.pipeline().context(Http2FrameSplitter.class);
    if (holding.hasUnsentBytes() && wire != null) {
      long leftBytes = STREAM_BYTES + requests.holding.unsentBytes();
      holding.addUnsent(leftBytes);
      wire.write(Unpooled.EMPTY_BUFFER).addListener(_ -> holding.addUnsent(-leftBytes));
      if (!isFlushDue) {
        isFlushDue = true;
        wire.executor().execute(() -> flush(wire));
      }
    }
  }

  /** Netty resets no stream whose whole response is written, though that still waits for room. */
  private static void resetIfOpen(Channel connection, Http2FrameStream stream) {
    ChannelHandlerContext context = connection.pipeline().context(Http2FrameCodec.class);
    if (context != null && stream.state() != Http2Stream.State.CLOSED) {
      ((Http2FrameCodec) context.handler())
          .resetStream(context, stream.id(), Http2Error.CANCEL.code(), context.newPromise());
    }
  }

  private void streamIsGone() {
    openStreams--;
    routes.holdings.addUnowned(-STREAM_BYTES);
  }

  private void flush(ChannelHandlerContext wire) {
    isFlushDue = false;
    wire.flush();
    holding.report();
  }

  /** Settings, pings and the like, which Netty has dealt with. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    ReferenceCountUtil.release(frame);
  }

  /**
   * A stopping node first sends a GOAWAY that rules out no stream, as RFC 9113 advises. Streams
   * that cross it are served for a moment, and then refused. It closes once all answers have left.
   */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ConnectionDrainer.Bell) {
      if (++bells == 1) {
        context.writeAndFlush(
            new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR).setExtraStreamIds(Integer.MAX_VALUE));
      } else if (bells > HttpConnection.BELLS_BEFORE_CLOSING
          && wasIdleAtLastBell
          && openStreams == 0) {
        context.close();
      }
      wasIdleAtLastBell = openStreams == 0;
      streams.forEach(HttpConnection::drainStream);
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
