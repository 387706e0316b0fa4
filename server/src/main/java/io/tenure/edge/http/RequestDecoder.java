package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Decodes HTTP/1.1 with Netty's parser, as far as the {@link ReadThrottle} allows, and counts what
 * that builds in the connection's {@link Holding}.
 */
final class RequestDecoder extends ByteToMessageDecoder {
  private static final HttpDecoderConfig LIMITS =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(HttpServer.MAX_LINE_BYTES)
          .setMaxHeaderSize(HttpServer.MAX_HEADER_BYTES);

  /** A parser keeps room for its longest line, so it is replaced after a larger request. */
  private static final int MOST_BYTES_FOR_REUSE = 2 << 10;

  /**
   * A body is parsed 8 KiB at a time. A larger step in one is a chunk's extensions, or trailers.
   */
  private static final int MOST_BYTES_OF_CHEAP_STEP = 12 << 10;

  private final Holding holding;
  private Parser parser = new Parser();
  private long requestBytes;
  private int headers;
  private boolean isInBody;

  /** What is being parsed. It is null between steps. */
  private ByteBuf input;

  /** The last line that was parsed was a header or a trailer. */
  private boolean followsHeader;

  RequestDecoder(Holding holding) {
    this.holding = holding;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (!holding.throttle.mayDecode(/* beginsRequest= */ requestBytes == 0)) {
      return;
    }
    int start = in.readerIndex();
    parse(context, in, out);
    int parsedBytes = in.readerIndex() - start;
    if (isInBody && parsedBytes > MOST_BYTES_OF_CHEAP_STEP) {
      holding.throttle.yieldTurn();
    }
    isInBody = out.isEmpty() ? isInBody : !(out.getLast() instanceof LastHttpContent);
    requestBytes += parsedBytes;
    holding.gather(parsedBytes + out.size() * Holding.PART_OVERHEAD_BYTES);
    if (!out.isEmpty() && endsSoundRequest((HttpObject) out.getLast())) {
      parser = requestBytes > MOST_BYTES_FOR_REUSE ? new Parser() : parser;
      requestBytes = 0;
      headers = 0;
    }
  }

  /**
   * Netty copies a folded header's whole value for each of its lines, and has no hook for those. So
   * a fold is refused with the header before it. If that came in an earlier read, the parser is
   * given another header to fail on.
   */
  private void parse(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
    input = in;
    try {
      if (followsHeader && isAtFold()) {
        parser.decode(context, Unpooled.wrappedBuffer("Folded:\r\n".getBytes(US_ASCII)), out);
        in.skipBytes(in.readableBytes());
      } else {
        parser.decode(context, in, out);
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

  /** After a malformed request the parser must stay, since it skips all that follows. */
  private static boolean endsSoundRequest(HttpObject part) {
    return part instanceof LastHttpContent && part.decoderResult().isSuccess();
  }

  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (!holding.throttle.hasBacklog()) {
      parser.decodeLast(context, in, out);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    super.userEventTriggered(context, event);
    if (event instanceof Holding.Shed && !context.isRemoved()) {
      // The connection lingers after its refusal, and must not keep half a request meanwhile.
      context.pipeline().remove(this);
    }
  }

  /** It is in no pipeline. Its methods are repeated only so that they can be called from here. */
  private final class Parser extends HttpRequestDecoder {
    Parser() {
      super(LIMITS);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
        throws Exception {
      super.decode(context, in, out);
    }

    @Override
    protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out)
        throws Exception {
      super.decodeLast(context, in, out);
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
      holding.gather(Holding.HEADER_OVERHEAD_BYTES);
      return super.splitHeaderName(line, start, length);
    }
  }
}
