package io.tenure.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection. Its requests are served one at a time, in the order sent. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger log = LoggerFactory.getLogger(HttpConnection.class);

  private final Routes routes;
  private final ArrayDeque<FullHttpRequest> waiting = new ArrayDeque<>(1);
  private ChannelHandlerContext context;
  private boolean busy;
  private boolean serving;
  private boolean keepAlive;
  private HttpVersion version;

  HttpConnection(Routes routes) {
    super(false);
    this.routes = routes;
  }

  ChannelHandlerContext context() {
    return context;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    waiting.add(request);
    serveWaiting();
  }

  private void serveWaiting() {
    if (serving) {
      return;
    }
    serving = true;
    while (!busy && !waiting.isEmpty() && context.channel().isWritable()) {
      serve(waiting.remove());
    }
    serving = false;
    // A client that sends ahead, or does not read, is slowed down rather than buffered.
    context.channel().config().setAutoRead(waiting.isEmpty());
  }

  private void serve(FullHttpRequest request) {
    busy = true;
    keepAlive = HttpUtil.isKeepAlive(request);
    version = request.protocolVersion();
    try {
      if (request.decoderResult().cause() instanceof Refusal refusal) {
        throw refusal;
      }
      if (request.decoderResult().isFailure()) {
        keepAlive = false;
        throw Refusal.badRequest("malformed HTTP: " + request.decoderResult().cause().getMessage());
      }
      routes.serve(request, this);
    } catch (Refusal refusal) {
      respond(Responses.of(refusal.result()));
    } finally {
      request.release();
    }
  }

  void respond(FullHttpResponse response) {
    HttpUtil.setKeepAlive(
        response.headers(), keepAlive ? version : HttpVersion.HTTP_1_1, keepAlive);
    if (keepAlive) {
      context.writeAndFlush(response, context.voidPromise());
      busy = false;
      serveWaiting();
    } else {
      context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    serveWaiting();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    waiting.forEach(FullHttpRequest::release);
    waiting.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(context, cause);
  }

  /** A client that goes away or talks nonsense is not news. */
  static void close(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException
        || cause instanceof DecoderException
        || cause instanceof PrematureChannelClosureException)) {
      log.error("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }
}
