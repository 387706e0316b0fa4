package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/** Netty's parser of HTTP/1.1, with the node's limits. It is in no pipeline. */
final class RequestParser extends HttpRequestDecoder {
  private static final HttpDecoderConfig LIMITS =
      new HttpDecoderConfig()
          .setHeadersFactory(RequestHeaders.FACTORY)
          .setTrailersFactory(RequestHeaders.FACTORY)
          .setMaxInitialLineLength(HttpServer.MAX_LINE_BYTES)
          .setMaxHeaderSize(HttpServer.MAX_HEADER_BYTES);

  private int headers;

  /** What is being parsed. It is null between steps. */
  private ByteBuf input;

  /** The last line that was parsed was a header or a trailer. */
  private boolean followsHeader;

  RequestParser() {
    super(LIMITS);
  }

  /** How many headers and trailers the present request has had so far. */
  int headerCount() {
    return headers;
  }

  void endRequest() {
    headers = 0;
  }

  /**
   * Parses a head or a part of a body, as far as it has come.
   *
   * <p>Netty copies a folded header's whole value for each of its lines, and has no hook for those.
   * So a fold is refused with the header before it. If that came in an earlier read, the parser is
   * given another header to fail on.
   */
  void step(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
    input = in;
    try {
      if (followsHeader && isAtFold()) {
        decode(context, Unpooled.wrappedBuffer("Folded:\r\n".getBytes(US_ASCII)), out);
        in.skipBytes(in.readableBytes());
      } else {
        decode(context, in, out);
      }
    } finally {
      input = null;
    }
    followsHeader &= out.isEmpty();
  }

  private boolean isAtFold() {
    if (input == null || !input.isReadable()) {
      return false;
    }
    byte first = input.getByte(input.readerIndex());
    return first == ' ' || first == '\t';
  }

  void endInput(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
    decodeLast(context, in, out);
  }

  /**
   * Only a length or chunks announce a body. Netty also expects one after the headers of an old
   * draft of WebSocket, which no proxy does. And it would take "gzip, chunked" for plain chunks.
   */
  @Override
  protected boolean isContentAlwaysEmpty(HttpMessage head) {
    HttpHeaders all = head.headers();
    if (!all.contains(TRANSFER_ENCODING)) {
      return !all.contains(CONTENT_LENGTH);
    } else if (!String.join(",", all.getAll(TRANSFER_ENCODING)).equalsIgnoreCase("chunked")) {
      throw new IllegalArgumentException("the only Transfer-Encoding is chunked");
    }
    return false;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > HttpServer.MAX_HEADERS) {
      throw new TooLongHttpHeaderException("over " + HttpServer.MAX_HEADERS + " headers");
    }
    if (isAtFold()) {
      throw new IllegalArgumentException("a header is folded over several lines");
    }
    followsHeader = true;
    return super.splitHeaderName(line, start, length);
  }
}
