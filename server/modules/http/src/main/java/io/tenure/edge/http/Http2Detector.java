package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.tenure.edge.metering.Handlers;
import java.util.List;

/**
 * Looks at a connection's first bytes, and has the handlers for HTTP/1.1 replaced if those are the
 * preface of HTTP/2. That serves both a client that chose HTTP/2 during the TLS handshake, and a
 * proxy that speaks it in plain text.
 */
final class Http2Detector extends ByteToMessageDecoder implements Handlers.AtStart {
  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

  private final Runnable installHttp2;

  Http2Detector(Runnable installHttp2) {
    this.installHttp2 = installHttp2;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    ChannelPipeline pipeline = context.pipeline();
    int length = Math.min(in.readableBytes(), PREFACE.readableBytes());
    if (!ByteBufUtil.equals(PREFACE, PREFACE.readerIndex(), in, in.readerIndex(), length)) {
      pipeline.remove(this);
    } else if (length == PREFACE.readableBytes()) {
      installHttp2.run();
      pipeline.remove(this);
    }
  }
}
