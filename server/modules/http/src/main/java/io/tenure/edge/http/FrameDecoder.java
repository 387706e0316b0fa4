package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.tenure.edge.metering.ReadThrottle;
import java.util.List;

/** Decodes a WebSocket's frames, as far as the {@link ReadThrottle} allows. */
final class FrameDecoder extends WebSocket13FrameDecoder {
  private final ReadThrottle throttle;
  private boolean isInFrame;

  FrameDecoder(WebSocketDecoderConfig config, ReadThrottle throttle) {
    super(config);
    this.throttle = throttle;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    if (throttle.mayDecode(/* beginsRequest= */ true)) {
      // It stays so if the frame is corrupt, for Netty's decoder then skips all that follows.
      isInFrame = true;
      super.decode(context, in, out);
      isInFrame = out.isEmpty();
    }
  }

  boolean isBetweenFrames() {
    return !isInFrame && actualReadableBytes() == 0;
  }
}
