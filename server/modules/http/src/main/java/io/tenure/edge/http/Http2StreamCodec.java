package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.HttpConversionUtil;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;

/**
 * Translates between one stream's frames and the handlers for HTTP/1.1. Netty has a codec for the
 * requests, but it leaks a buffer for each one whose method is malformed.
 *
 * <p>Responses are prepared as the bytes of HTTP/1.1, which keeps that protocol fast, so this reads
 * a head that the node itself has just written. A head always comes whole in one write, and the
 * body may follow in others. One that the head calls chunked comes without that framing, and ends
 * with an empty write.
 */
final class Http2StreamCodec extends ChannelDuplexHandler {
  private static final int LINE_END_BYTES = 2;
  private static final int STATUS_START = "HTTP/1.1 ".length();
  private static final int STATUS_DIGITS = 3;

  /** A stream counts only whole writes as sent, and its idle timeout has to see progress. */
  private static final int PIECE_BYTES = 128 << 10;

  private static final long UNKNOWN_LENGTH = Long.MAX_VALUE;

  private boolean hasRequest;
  private boolean wantsBody = true;
  private boolean isInBody;
  private long bodyBytesLeft;

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    switch (frame) {
      case Http2HeadersFrame head -> {
        // A second set of headers is a trailer, which means nothing here.
        hasRequest = hasRequest || readRequest(context, head);
        if (hasRequest && head.isEndStream()) {
          context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
        }
      }
      case Http2DataFrame data when hasRequest ->
          context.fireChannelRead(
              data.isEndStream()
                  ? new DefaultLastHttpContent(data.content())
                  : new DefaultHttpContent(data.content()));
      default -> ReferenceCountUtil.release(frame);
    }
  }

  /** A malformed request resets its stream. */
  private boolean readRequest(ChannelHandlerContext context, Http2HeadersFrame head) {
    if (head.headers().size() > HttpServer.MAX_HEADERS) {
      context.close();
      return false;
    }
    HttpRequest request;
    try {
      request = HttpConversionUtil.toHttpRequest(head.stream().id(), head.headers(), true);
    } catch (Http2Exception | RuntimeException _) {
      context.close();
      return false;
    }
    wantsBody = !request.method().equals(HttpMethod.HEAD);
    context.fireChannelRead(request);
    return true;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var bytes = (ByteBuf) message;
    if (!isInBody) {
      Http2Headers head = readHead(bytes);
      isInBody = head.status().charAt(0) != '1';
      boolean isStreamed = head.remove(HttpHeaderNames.TRANSFER_ENCODING);
      long length = isStreamed ? UNKNOWN_LENGTH : head.getLong(HttpHeaderNames.CONTENT_LENGTH, 0);
      bodyBytesLeft = wantsBody ? length : 0;
      var frame = new DefaultHttp2HeadersFrame(head, isInBody && bodyBytesLeft == 0);
      if (!bytes.isReadable()) {
        bytes.release();
        context.write(frame, promise.unvoid());
        return;
      }
      context.write(frame);
    }
    bodyBytesLeft = bytes.isReadable() ? bodyBytesLeft - bytes.readableBytes() : 0;
    while (bytes.readableBytes() > PIECE_BYTES) {
      context.write(new DefaultHttp2DataFrame(bytes.readRetainedSlice(PIECE_BYTES)));
    }
    context.write(new DefaultHttp2DataFrame(bytes, bodyBytesLeft == 0), promise.unvoid());
  }

  private static Http2Headers readHead(ByteBuf bytes) {
    AsciiString status = readLine(bytes);
    Http2Headers head =
        new DefaultHttp2Headers()
            .status(status.subSequence(STATUS_START, STATUS_START + STATUS_DIGITS, false));
    for (AsciiString line = readLine(bytes); !line.isEmpty(); line = readLine(bytes)) {
      int colon = line.indexOf(':', 0);
      AsciiString name = line.subSequence(0, colon, false).toLowerCase();
      if (!HttpHeaderNames.CONNECTION.equals(name)) {
        head.add(name, trimmed(line, colon + 1));
      }
    }
    return head;
  }

  private static AsciiString readLine(ByteBuf bytes) {
    byte[] line = new byte[bytes.bytesBefore((byte) '\n') + 1 - LINE_END_BYTES];
    bytes.readBytes(line).skipBytes(LINE_END_BYTES);
    return new AsciiString(line, /* copy= */ false);
  }

  /** Netty's own trimming would take the bytes of UTF-8 for blanks. */
  private static AsciiString trimmed(AsciiString line, int from) {
    int start = from;
    int end = line.length();
    while (start < end && line.charAt(start) <= ' ') {
      start++;
    }
    while (start < end && line.charAt(end - 1) <= ' ') {
      end--;
    }
    return line.subSequence(start, end, false);
  }

  /** A client that breaks the protocol or resets its stream is not news. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Http2Exception) {
      context.close();
    } else {
      context.fireExceptionCaught(cause);
    }
  }
}
