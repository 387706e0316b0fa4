package io.tenure.edge.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.ENHANCE_YOUR_CALM;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.STREAM_CLOSED;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static io.netty.handler.codec.http2.Http2Exception.streamError;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import io.tenure.edge.metering.BacklogQueue.Line;
import io.tenure.edge.metering.Holding;
import java.util.concurrent.Semaphore;

/**
 * One HTTP/2 connection. Netty parses and checks its frames and their headers, and this does what
 * RFC 9113 asks for each. Priorities are ignored, as that allows. See journal/http2.md.
 */
final class Http2Connection extends ChannelDuplexHandler {
  private static final int MOST_HEAD_BYTES =
      HttpServer.MAX_LINE_BYTES + HttpServer.MAX_HEADER_BYTES;

  /** Beyond this the connection is closed. Callers that merely time out do not come near it. */
  private static final int MOST_RESETS_PER_SECOND = 10_000;

  private static final byte[] HEAD_TOO_LARGE = "HTTP/1.1 431 \r\n\r\n".getBytes(US_ASCII);

  private final DefaultHttp2FrameReader reader =
      new DefaultHttp2FrameReader(new DefaultHttp2HeadersDecoder(true, MOST_HEAD_BYTES));
  private final Listener listener = new Listener();
  private final Holding holding;
  private Http2Output output;
  private Http2Streams streams;

  /** The highest that the client has begun. */
  private int lastId;

  private int resets;
  private long resetsSinceNanos;
  private int bells;
  private boolean wasIdleAtLastBell;
  private boolean isClosing;

  private Http2Connection(Holding holding) {
    this.holding = holding;
  }

  /**
   * Replaces the handlers for HTTP/1.1. The {@link Holding} stays, for what no stream holds.
   *
   * @param sparePermits one for each channel that the node's connections may keep without a stream
   */
  static void install(
      Channel channel, Routes routes, ConnectionTimeouts timeouts, Semaphore sparePermits) {
    ChannelPipeline pipeline = channel.pipeline();
    Holding holding = pipeline.get(Holding.class);
    while (pipeline.last() != holding) {
      pipeline.removeLast();
    }
    pipeline.remove(ConnectionTimeouts.Guard.class);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    var connection = new Http2Connection(holding);
    pipeline.addLast(holding.metered(new Http2FrameSplitter(holding)), connection);
    var output = new Http2Output(pipeline.context(connection), holding);
    var streams = new Http2Streams(channel, output, routes, timeouts, sparePermits);
    connection.output = output;
    connection.streams = streams;
    pipeline.addLast(streams.idleness());
    holding.throttle.chooseLineBy(
        () -> streams.leavesAnswersUnread() ? Line.NOT_READING : Line.MULTIPLEXING);
    output.settings(
        new Http2Settings()
            .maxConcurrentStreams(Http2Streams.MOST_OPEN)
            .initialWindowSize(Http2Window.RECEIVING_BYTES)
            .maxHeaderListSize(MOST_HEAD_BYTES));
    output.widenWindow(0, Http2Window.RECEIVING_BYTES - DEFAULT_WINDOW_SIZE);
  }

  /** Takes one whole frame. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    try {
      if (!isClosing && context.channel().isActive()) {
        read(context, (ByteBuf) frame);
      }
    } catch (Http2Exception e) {
      goAway(e.error());
      context.close();
    } finally {
      ReferenceCountUtil.release(frame);
    }
  }

  private void read(ChannelHandlerContext context, ByteBuf frame) throws Http2Exception {
    try {
      reader.readFrame(context, frame, listener);
    } catch (Http2Exception.StreamException e) {
      int id = e.streamId();
      boolean isNew = id > lastId && id % 2 == 1;
      Http2Stream stream = isNew ? null : streamOrNull(id);
      // A frame that the reader has not taken whole would put it out of step.
      if (frame.isReadable()) {
        throw connectionError(e.error(), e, "a frame is malformed");
      }
      countReset(context);
      lastId = Math.max(lastId, id);
      if (isNew && e instanceof Http2Exception.HeaderListSizeException) {
        output.head(id, new Http2Head(Unpooled.wrappedBuffer(HEAD_TOO_LARGE)), true);
      }
      output.reset(id, e.error());
      if (stream != null) {
        streams.drop(stream);
      }
    }
  }

  /** Null if it has been closed. */
  private Http2Stream streamOrNull(int id) throws Http2Exception {
    if (id > lastId || id % 2 == 0) {
      throw connectionError(PROTOCOL_ERROR, "the stream has not been opened");
    }
    return streams.get(id);
  }

  private void countReset(ChannelHandlerContext context) throws Http2Exception {
    long nowNanos = context.executor().ticker().nanoTime();
    if (resets == 0 || nowNanos - resetsSinceNanos >= SECONDS.toNanos(1)) {
      resets = 0;
      resetsSinceNanos = nowNanos;
    }
    if (++resets > MOST_RESETS_PER_SECOND) {
      throw connectionError(ENHANCE_YOUR_CALM, "too many streams are reset");
    }
  }

  /** Answers that can leave must not be held against the connection. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    output.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      // This is called in the middle of a flush.
      context.executor().execute(streams::resume);
    }
  }

  /**
   * A stopping node first sends a GOAWAY that rules out no stream, as RFC 9113 advises. Streams
   * that cross it are served for a moment, and then refused. It closes once all answers have left.
   */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ConnectionDrainer.Bell) {
      if (++bells == 1) {
        output.goAway(Integer.MAX_VALUE, Http2Error.NO_ERROR);
      }
      output.flush();
      if (bells > HttpConnection.BELLS_BEFORE_CLOSING && wasIdleAtLastBell && streams.isIdle()) {
        context.channel().close();
      }
      wasIdleAtLastBell = streams.isIdle();
      streams.drain();
    }
    ReferenceCountUtil.release(event);
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    UnfinishedBodies.breakOffOn(context.channel());
    goAway(Http2Error.NO_ERROR);
    context.close(promise);
  }

  private void goAway(Http2Error why) {
    if (!isClosing) {
      isClosing = true;
      output.goAway(lastId, why);
      output.flush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isClosing = true;
    streams.dropAll();
    reader.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    isClosing = true;
    HttpConnection.close(context, cause);
  }

  private final class Listener extends Http2FrameAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext context, int id, Http2Headers head, int padding, boolean isLast)
        throws Http2Exception {
      if (id > lastId && id % 2 == 1) {
        lastId = id;
        begin(context, id, head, isLast);
        return;
      }
      // A second set of headers is a trailer, which means nothing here.
      Http2Stream stream = streamOrNull(id);
      if (stream == null || !isLast) {
        throw streamError(id, stream == null ? STREAM_CLOSED : PROTOCOL_ERROR, "a second head");
      }
      stream.readData(Unpooled.EMPTY_BUFFER, /* isLast= */ true);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers head,
        int dependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isLast)
        throws Http2Exception {
      onHeadersRead(context, id, head, padding, isLast);
    }

    private void begin(ChannelHandlerContext context, int id, Http2Headers head, boolean isLast)
        throws Http2Exception {
      // Making room may have shed this very connection.
      if (bells <= HttpConnection.BELLS_BEFORE_CLOSING
          && streams.hasRoom()
          && context.channel().isActive()) {
        streams.begin(id, head, isLast);
      } else {
        countReset(context);
        // This tells the client that nothing has been done, and that it may try again.
        output.reset(id, Http2Error.REFUSED_STREAM);
        holding.throttle.yieldTurn();
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf bytes, int padding, boolean isLast)
        throws Http2Exception {
      int length = bytes.readableBytes() + padding;
      streams.window.received(length, output);
      // It may have been on its way when its stream was reset.
      Http2Stream stream = streamOrNull(id);
      if (stream != null) {
        if (!isLast) {
          stream.window.received(length, output);
        }
        stream.readData(bytes, isLast);
      }
      return length;
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int id, long code)
        throws Http2Exception {
      countReset(context);
      Http2Stream stream = streamOrNull(id);
      if (stream != null) {
        streams.drop(stream);
      }
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int id, int moreBytes)
        throws Http2Exception {
      Http2Stream stream = id == 0 ? null : streamOrNull(id);
      if (id == 0) {
        boolean wasShut = streams.window.bytes() <= 0;
        streams.window.widen(moreBytes);
        if (wasShut) {
          streams.resume();
        }
      } else if (stream != null) {
        stream.window.widen(moreBytes);
        stream.channel.resume();
      }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      output.confirmSettings();
      if (settings.headerTableSize() != null) {
        output.confirmTableSize();
      }
      if (settings.initialWindowSize() != null) {
        streams.setFirstWindow(settings.initialWindowSize());
      }
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long content) {
      output.answerPing(content);
    }

    @Override
    public void onPushPromiseRead(
        ChannelHandlerContext context, int id, int promised, Http2Headers head, int padding)
        throws Http2Exception {
      throw connectionError(PROTOCOL_ERROR, "a client cannot push");
    }
  }
}
