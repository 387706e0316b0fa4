package io.tenure.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Cuts a connection's bytes into frames. The first is a hello, and must be small. */
final class FrameDecoder extends ByteToMessageDecoder {
  static final int MAX_HELLO_BYTES = 4096;

  private int maxBodyBytes = MAX_HELLO_BYTES;

  /** The size of the buffer that it keeps for a frame which has not fully arrived. */
  int heldBytes() {
    return internalBuffer().capacity();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    Frame frame = Frame.readFrom(in, maxBodyBytes);
    if (frame != null) {
      maxBodyBytes = Frame.MAX_BODY_BYTES;
      out.add(frame);
    }
  }
}
