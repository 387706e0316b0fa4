package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.tenure.edge.Code;
import io.tenure.edge.metering.Handlers;
import io.tenure.edge.metering.Holding;

/**
 * Gathers a request's body. One that is too large is skipped, and passed on as a failed request, so
 * that its refusal has the usual form and takes its turn among the connection's responses.
 */
final class BodyAggregator extends HttpObjectAggregator implements Handlers.OfBody {
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);

  BodyAggregator() {
    super(Inputs.MAX_BODY_BYTES);
  }

  /** A part is copied, since the smallest slice would keep the whole buffer that it was read in. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (message instanceof HttpContent part && part.content().isReadable()) {
      int size = part.content().readableBytes();
      HttpContent copy;
      try {
        copy = part.replace(context.alloc().buffer(size, size).writeBytes(part.content()));
      } finally {
        part.release();
      }
      super.channelRead(context, copy);
    } else {
      super.channelRead(context, message);
    }
  }

  @Override
  public void drop() {
    releaseCurrentMessage();
  }

  @Override
  protected Object newContinueResponse(HttpMessage start, int limit, ChannelPipeline pipeline) {
    // Any other expectation is ignored. Netty would refuse it ahead of the responses still owed.
    if (!HttpUtil.is100ContinueExpected(start) || HttpUtil.getContentLength(start, -1L) > limit) {
      return null;
    }
    HttpUtil.set100ContinueExpected(start, false);
    return Unpooled.wrappedBuffer(CONTINUE);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    // A client that waits to be asked for its body will not send it, and we would be out of step.
    refuse(
        context,
        (HttpRequest) oversized,
        HttpUtil.isKeepAlive(oversized) && !HttpUtil.is100ContinueExpected(oversized),
        new Refusal(Code.TOO_LARGE, "a body is at most 1 MiB"));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof Holding.Shed) {
      releaseCurrentMessage();
      var refusal = new Refusal(Code.OVERLOADED, "this edge has no room for the request");
      var unread = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
      refuse(context, unread, /* keepAlive= */ false, refusal);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  private static void refuse(
      ChannelHandlerContext context, HttpRequest request, boolean keepAlive, Refusal why) {
    var failed = new DefaultFullHttpRequest(request.protocolVersion(), request.method(), "/");
    // A page may read the refusal only if that names its origin.
    failed.headers().set(HttpHeaderNames.ORIGIN, request.headers().getAll(HttpHeaderNames.ORIGIN));
    HttpUtil.setKeepAlive(failed, keepAlive);
    failed.setDecoderResult(DecoderResult.failure(why));
    context.fireChannelRead(failed);
  }
}
