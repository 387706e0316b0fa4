package io.tenure.edge.http;

import static io.netty.handler.codec.http.websocketx.WebSocketCloseStatus.INVALID_PAYLOAD_DATA;
import static io.netty.handler.codec.http.websocketx.WebSocketCloseStatus.PROTOCOL_ERROR;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tenure.edge.metering.ReadThrottle;
import java.util.zip.DataFormatException;

/** Inflates a client's compressed messages, to no more than it could have sent uncompressed. */
final class FrameInflater extends SimpleChannelInboundHandler<WebSocketFrame> {
  /** One small read may hold many large messages, so other clients get a turn after each. */
  private static final int MOST_BYTES_OF_CHEAP_MESSAGE = 8 << 10;

  private final int maxBytes;
  private final ReadThrottle throttle;
  private boolean hasFailed;

  FrameInflater(int maxBytes, ReadThrottle throttle) {
    super(WebSocketFrame.class);
    this.maxBytes = maxBytes;
    this.throttle = throttle;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame.rsv() == 0) {
      context.fireChannelRead(frame.retain());
    } else if (!hasFailed) {
      // It stays so if this throws. The socket is then closing, and further messages mean nothing.
      hasFailed = true;
      WebSocketFrame inflated = inflate(frame);
      hasFailed = false;
      context.fireChannelRead(inflated);
    }
  }

  private WebSocketFrame inflate(WebSocketFrame frame) {
    boolean isText = frame instanceof TextWebSocketFrame;
    if (frame.rsv() != Deflate.RESERVED_BIT || !(isText || frame instanceof BinaryWebSocketFrame)) {
      throw new CorruptedWebSocketFrameException(PROTOCOL_ERROR, "a reserved bit is set");
    }
    byte[] plain;
    try {
      plain = Deflate.ofThisThread().inflate(ByteBufUtil.getBytes(frame.content()), maxBytes);
    } catch (DataFormatException e) {
      throw new CorruptedWebSocketFrameException(INVALID_PAYLOAD_DATA, e);
    }
    if (plain == null) {
      throw new TooLongFrameException();
    } else if (plain.length > MOST_BYTES_OF_CHEAP_MESSAGE) {
      throttle.yieldTurn();
    }
    ByteBuf content = Unpooled.wrappedBuffer(plain);
    return isText ? new TextWebSocketFrame(content) : new BinaryWebSocketFrame(content);
  }
}
