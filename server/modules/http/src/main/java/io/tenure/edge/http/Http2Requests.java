package io.tenure.edge.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.HttpConversionUtil;

/**
 * Translates a stream's frames for the handlers of HTTP/1.1. Netty has a codec for that, but it
 * leaks a buffer for each request whose method is malformed.
 */
final class Http2Requests extends ChannelInboundHandlerAdapter {
  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    if (frame instanceof Http2DataFrame data) {
      context.fireChannelRead(
          data.isEndStream()
              ? new DefaultLastHttpContent(data.content())
              : new DefaultHttpContent(data.content()));
    } else {
      readHead(context, (Http2HeadersFrame) frame);
    }
  }

  /** A malformed request resets its stream. */
  private static void readHead(ChannelHandlerContext context, Http2HeadersFrame head) {
    if (head.headers().size() > HttpServer.MAX_HEADERS) {
      context.close();
      return;
    }
    HttpRequest request;
    try {
      request = HttpConversionUtil.toHttpRequest(/* streamId= */ 1, head.headers(), true);
    } catch (Http2Exception | RuntimeException _) {
      context.close();
      return;
    }
    context.fireChannelRead(request);
    if (head.isEndStream()) {
      context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }
}
