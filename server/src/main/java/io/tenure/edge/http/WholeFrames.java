package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.tenure.net.DirectSocket;

/**
 * Recognises the reads of a {@link DirectSocket} that are exactly one message of a WebSocket, in
 * one frame with no extension (RFC 6455, section 5.2). All else, and so every breach of the
 * protocol, is left to the {@link FrameDecoder}.
 */
final class WholeFrames {
  // The first byte of a frame that is a whole message.
  private static final int TEXT = 0x81;
  private static final int BINARY = 0x82;

  /** The bit of the second byte which says that a mask follows. The rest is the length. */
  private static final int MASKED = 0x80;

  /** This length says that the real one follows in two bytes, and is at least as large. */
  private static final int EXTENDED = 126;

  private static final int SHORTEST_FRAME_BYTES = 2 + Integer.BYTES;

  private WholeFrames() {}

  /** Returns null if the bytes are anything else. The frame's content is that very buffer. */
  static WebSocketFrame parse(ByteBuf bytes) {
    if (bytes.readableBytes() < SHORTEST_FRAME_BYTES) {
      return null;
    }
    int kind = bytes.readUnsignedByte();
    int shortLength = bytes.readUnsignedByte() - MASKED;
    int length = shortLength == EXTENDED ? bytes.readUnsignedShort() : shortLength;
    if ((kind != TEXT && kind != BINARY)
        || length < 0
        || shortLength != Math.min(length, EXTENDED)
        || bytes.readableBytes() != Integer.BYTES + length) {
      return null;
    }
    unmask(bytes, bytes.readInt());
    return kind == TEXT ? new TextWebSocketFrame(bytes) : new BinaryWebSocketFrame(bytes);
  }

  private static void unmask(ByteBuf payload, int mask) {
    long twice = (long) mask << Integer.SIZE | Integer.toUnsignedLong(mask);
    int index = payload.readerIndex();
    for (; index + Long.BYTES <= payload.writerIndex(); index += Long.BYTES) {
      payload.setLong(index, payload.getLong(index) ^ twice);
    }
    for (; index < payload.writerIndex(); index++) {
      twice = Long.rotateLeft(twice, Byte.SIZE);
      payload.setByte(index, payload.getByte(index) ^ (int) twice);
    }
  }
}
