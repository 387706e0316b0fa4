package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.FastThreadLocal;
import io.tenure.net.DirectSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Parses the reads of a {@link DirectSocket} that are exactly one sound request.
 *
 * <p>It uses the same parser as the pipeline does, so the two cannot read a request differently.
 * All connections of a thread share one instance of it. That is replaced after anything but a whole
 * request, so nothing of one client's bytes is left in it for the next.
 */
final class WholeRequests {
  private static final FastThreadLocal<WholeRequests> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected WholeRequests initialValue() {
          return new WholeRequests();
        }
      };

  private final List<Object> parts = new ArrayList<>(2);
  private RequestParser parser = new RequestParser();

  private WholeRequests() {}

  /** Returns null if the bytes are anything else. The request's body is a part of them. */
  static FullHttpRequest parse(ChannelHandlerContext context, ByteBuf bytes) {
    WholeRequests shared = OF_THREAD.get();
    FullHttpRequest request = null;
    try {
      request = shared.parseAll(context, bytes);
      return request;
    } catch (Exception e) {
      throw new DecoderException(e);
    } finally {
      for (int i = 0; i < shared.parts.size(); i++) {
        if (shared.parts.get(i) instanceof HttpContent part) {
          part.release();
        }
      }
      shared.parts.clear();
      shared.parser.endRequest();
      if (request == null) {
        shared.parser = new RequestParser();
      }
    }
  }

  private FullHttpRequest parseAll(ChannelHandlerContext context, ByteBuf bytes) throws Exception {
    parser.step(context, bytes, parts);
    if (parts.isEmpty() || !(parts.getFirst() instanceof HttpRequest head) || !isPlain(head)) {
      return null;
    }
    if (parts.size() == 1 && bytes.isReadable()) {
      parser.step(context, bytes, parts);
    }
    if (bytes.isReadable()
        || parts.size() != 2
        || !(parts.getLast() instanceof LastHttpContent body)
        || body.decoderResult().isFailure()) {
      return null;
    }
    HttpHeaders headers = head.headers();
    if (!headers.contains(CONTENT_LENGTH)) {
      // The pipeline's aggregator does the same.
      headers.add(CONTENT_LENGTH, "0");
    }
    return new DefaultFullHttpRequest(
        head.protocolVersion(),
        head.method(),
        head.uri(),
        body.content().retain(),
        headers,
        EmptyHttpHeaders.INSTANCE,
        /* validateRequestLine= */ false);
  }

  private static boolean isPlain(HttpRequest head) {
    return head.decoderResult().isSuccess()
        && !head.headers().contains(EXPECT)
        && !head.headers().contains(TRANSFER_ENCODING);
  }
}
