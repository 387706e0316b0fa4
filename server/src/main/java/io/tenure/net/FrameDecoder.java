package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/**
 * Cuts a connection's bytes into frames. Whoever dials first sends one line of text with the
 * protocol's version and its own name, so that a stranger or another version fails plainly.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  static final String PREFACE = "TENURE/1 ";

  private static final int MAX_PREFACE_BYTES = 256;
  private static final int MAX_HELLO_BYTES = 4096;

  private boolean awaitsPreface;
  private int maxBodyBytes = MAX_HELLO_BYTES;

  FrameDecoder(boolean awaitsPreface) {
    this.awaitsPreface = awaitsPreface;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (awaitsPreface) {
      readPreface(in);
      return;
    }
    Frame frame = Frame.readFrom(in, maxBodyBytes);
    if (frame != null) {
      maxBodyBytes = Frame.MAX_BODY_BYTES;
      out.add(frame);
    }
  }

  private void readPreface(ByteBuf in) {
    int length = in.bytesBefore((byte) '\n');
    if (length < 0 && in.readableBytes() <= MAX_PREFACE_BYTES) {
      return;
    }
    if (length < 0 || !in.readCharSequence(length + 1, US_ASCII).toString().startsWith(PREFACE)) {
      in.skipBytes(in.readableBytes());
      throw new CorruptedFrameException("the caller does not speak " + PREFACE.trim());
    }
    awaitsPreface = false;
  }
}
