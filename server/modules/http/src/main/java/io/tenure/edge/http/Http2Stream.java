package io.tenure.edge.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.STREAM_CLOSED;
import static io.netty.handler.codec.http2.Http2Exception.streamError;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * One request and its response. The request goes to a {@link StreamChannel}, and what that writes
 * becomes frames, as far as the windows allow.
 *
 * <p>A head always comes whole in one write, and the body may follow in others. One that the head
 * calls chunked comes without that framing, and ends with an empty write.
 */
final class Http2Stream {
  private static final long NO_LENGTH = -1;

  final int id;
  final StreamChannel channel;
  final Http2Window window;

  private final Http2Streams streams;
  private final boolean wantsBody;
  private final long declaredBytes;
  private long receivedBytes;
  private boolean hasInputEnded;
  private boolean isInBody;
  private long bodyBytesLeft;
  private boolean hasOutputEnded;

  Http2Stream(
      int id, Http2Headers head, long declaredBytes, Http2Streams streams, StreamChannel channel) {
    this.id = id;
    this.streams = streams;
    this.channel = channel;
    this.declaredBytes = declaredBytes;
    this.window = new Http2Window(id, streams.firstWindowBytes());
    this.wantsBody = !HttpMethod.HEAD.asciiName().contentEquals(head.method());
  }

  /** A tunnel needs no scheme or path, but no route serves one. */
  static void requireTarget(Http2Headers head, int id) throws Http2Exception {
    if (head.method() == null || head.scheme() == null || head.path() == null) {
      throw streamError(id, PROTOCOL_ERROR, "the method, scheme or path is missing");
    }
  }

  /** How long the head says that its body is, or a negative number. */
  static long declaredBytesIn(Http2Headers head, int id) throws Http2Exception {
    try {
      return head.contains(HttpHeaderNames.CONTENT_LENGTH)
          ? HttpUtil.normalizeAndGetContentLength(
              head.getAll(HttpHeaderNames.CONTENT_LENGTH), false, false)
          : NO_LENGTH;
    } catch (IllegalArgumentException _) {
      throw streamError(id, PROTOCOL_ERROR, "the length is malformed");
    }
  }

  boolean hasOutputEnded() {
    return hasOutputEnded;
  }

  boolean isDone() {
    return hasInputEnded && hasOutputEnded;
  }

  void readHead(Http2Headers head, boolean isLast) throws Http2Exception {
    count(0, isLast);
    channel.pipeline().fireChannelRead(new DefaultHttp2HeadersFrame(head, isLast));
  }

  void readData(ByteBuf bytes, boolean isLast) throws Http2Exception {
    count(bytes.readableBytes(), isLast);
    if (isLast || bytes.isReadable()) {
      channel.pipeline().fireChannelRead(new DefaultHttp2DataFrame(bytes.retain(), isLast));
    }
    streams.endIfDone(this);
  }

  private void count(int bytes, boolean isLast) throws Http2Exception {
    if (hasInputEnded) {
      throw streamError(id, STREAM_CLOSED, "the request has ended");
    }
    receivedBytes += bytes;
    if (declaredBytes >= 0
        && (isLast ? receivedBytes != declaredBytes : receivedBytes > declaredBytes)) {
      throw streamError(id, PROTOCOL_ERROR, "the body has another length than was declared");
    }
    hasInputEnded = isLast;
  }

  /** Returns false if some has to wait for the client. The channel may close meanwhile. */
  boolean send(ChannelOutboundBuffer writes) {
    for (var bytes = (ByteBuf) writes.current();
        bytes != null && channel.isOpen();
        bytes = (ByteBuf) writes.current()) {
      if (hasOutputEnded) {
        writes.remove();
        continue;
      }
      int before = bytes.readableBytes();
      if (!streams.output.hasRoom() || !sendFrame(bytes)) {
        return false;
      }
      writes.progress(before - bytes.readableBytes());
      if (!bytes.isReadable()) {
        writes.remove();
      }
      streams.output.flushIfMuch();
    }
    return true;
  }

  private boolean sendFrame(ByteBuf bytes) {
    if (!isInBody) {
      var head = new Http2Head(bytes);
      isInBody = !head.isInterim;
      bodyBytesLeft = wantsBody ? head.bodyBytes() : 0;
      hasOutputEnded = isInBody && bodyBytesLeft == 0;
      streams.output.head(id, head, hasOutputEnded);
      return true;
    }
    int allowed = Math.min(window.bytes(), streams.window.bytes());
    int length = Math.clamp(allowed, 0, Math.min(bytes.readableBytes(), DEFAULT_MAX_FRAME_SIZE));
    if (length == 0 && bytes.isReadable()) {
      return false;
    }
    window.use(length);
    streams.window.use(length);
    bodyBytesLeft -= length;
    hasOutputEnded = length == 0 || bodyBytesLeft == 0;
    streams.output.data(id, bytes, length, hasOutputEnded);
    return true;
  }
}
