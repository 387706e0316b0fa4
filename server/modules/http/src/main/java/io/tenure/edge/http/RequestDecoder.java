package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import io.tenure.edge.metering.Holding;
import java.util.List;

/**
 * Decodes HTTP/1.1 with Netty's parser, as far as the {@link ReadThrottle} allows, and counts what
 * that builds in the connection's {@link Holding}.
 */
final class RequestDecoder extends ByteToMessageDecoder {
  /** A parser keeps room for its longest line, so it is replaced after a larger request. */
  private static final int MOST_BYTES_FOR_REUSE = 2 << 10;

  /**
   * A body is parsed 8 KiB at a time. A larger step in one is a chunk's extensions, or trailers.
   */
  private static final int MOST_BYTES_OF_CHEAP_STEP = 12 << 10;

  private final Holding holding;
  private RequestParser parser = new RequestParser();
  private long requestBytes;
  private boolean isInBody;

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
    int headersBefore = parser.headerCount();
    parser.step(context, in, out);
    holding.gather((parser.headerCount() - headersBefore) * Holding.HEADER_OVERHEAD_BYTES);
    int parsedBytes = in.readerIndex() - start;
    if (isInBody && parsedBytes > MOST_BYTES_OF_CHEAP_STEP) {
      holding.throttle.yieldTurn();
    }
    isInBody = out.isEmpty() ? isInBody : !(out.getLast() instanceof LastHttpContent);
    requestBytes += parsedBytes;
    holding.gather(parsedBytes + out.size() * Holding.PART_OVERHEAD_BYTES);
    if (!out.isEmpty() && endsSoundRequest((HttpObject) out.getLast())) {
      parser = requestBytes > MOST_BYTES_FOR_REUSE ? new RequestParser() : parser;
      requestBytes = 0;
      parser.endRequest();
    }
  }

  boolean isBetweenRequests() {
    return requestBytes == 0 && actualReadableBytes() == 0;
  }

  /** After a malformed request the parser must stay, since it skips all that follows. */
  private static boolean endsSoundRequest(HttpObject part) {
    return part instanceof LastHttpContent && part.decoderResult().isSuccess();
  }

  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (!holding.throttle.hasBacklog()) {
      parser.endInput(context, in, out);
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
}
