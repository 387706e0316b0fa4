package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import java.util.List;

/** Decodes a WebSocket's frames, as far as the {@link ReadThrottle} allows. */
final class FrameDecoder extends WebSocket13FrameDecoder {
  private final ReadThrottle throttle;

  FrameDecoder(WebSocketDecoderConfig config, ReadThrottle throttle) {
    super(config);
    this.throttle = throttle;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (throttle.mayDecode(/* beginsRequest= */ true)) {
      super.decode(context, in, out);
    }
  }
}
