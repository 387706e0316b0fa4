package io.tenure.edge.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import io.tenure.edge.metering.Holding;

/**
 * The frames that a connection of HTTP/2 sends. Those of one pass leave in one buffer, which counts
 * toward the edge's memory until it has.
 */
final class Http2Output {
  /** With more it does not wait for the end of the pass. */
  private static final int MOST_GATHERED_BYTES = 64 << 10;

  private static final int FIRST_BYTES = 512;

  /** In HPACK: the table for compression is empty from here on. */
  private static final int NO_TABLE = 0x20;

  private final ChannelHandlerContext context;
  private final Holding holding;
  private final Runnable flushing = this::flushAtEndOfPass;

  /** Null if nothing waits. */
  private ByteBuf gathered;

  /** These count for more than their bytes, so that a client cannot pile up many unread. */
  private int controlFrames;

  private boolean isFlushDue;
  private boolean owesTableSize;

  Http2Output(ChannelHandlerContext context, Holding holding) {
    this.context = context;
    this.holding = holding;
  }

  /** Whether the client keeps up, so that more of a response may be copied here. */
  boolean hasRoom() {
    return context.channel().isWritable();
  }

  /** The client has set the size of its table, and may insist on hearing how much of it is used. */
  void confirmTableSize() {
    owesTableSize = true;
  }

  void head(int stream, Http2Head head, boolean endsStream) {
    byte type = Http2FrameTypes.HEADERS;
    int flags = endsStream ? Http2Flags.END_STREAM : 0;
    for (int at = 0; at < head.blockBytes(); type = Http2FrameTypes.CONTINUATION, flags = 0) {
      int before = owesTableSize ? 1 : 0;
      int length = Math.min(head.blockBytes() - at, DEFAULT_MAX_FRAME_SIZE - before);
      flags |= at + length == head.blockBytes() ? Http2Flags.END_HEADERS : 0;
      ByteBuf out = begin(type, flags, stream, before + length);
      if (owesTableSize) {
        out.writeByte(NO_TABLE);
        owesTableSize = false;
      }
      out.writeBytes(head.block(), at, length);
      at += length;
    }
  }

  /** Takes so many of the bytes, which must fit into one frame. */
  void data(int stream, ByteBuf bytes, int length, boolean endsStream) {
    int flags = endsStream ? Http2Flags.END_STREAM : 0;
    begin(Http2FrameTypes.DATA, flags, stream, length).writeBytes(bytes, length);
  }

  void settings(Http2Settings settings) {
    ByteBuf out = control(Http2FrameTypes.SETTINGS, 0, 0, SETTING_ENTRY_LENGTH * settings.size());
    settings.forEach((key, value) -> out.writeChar(key).writeInt(value.intValue()));
  }

  void confirmSettings() {
    control(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
  }

  void answerPing(long content) {
    control(Http2FrameTypes.PING, Http2Flags.ACK, 0, Long.BYTES).writeLong(content);
  }

  void widenWindow(int stream, int bytes) {
    control(Http2FrameTypes.WINDOW_UPDATE, 0, stream, Integer.BYTES).writeInt(bytes);
  }

  void reset(int stream, Http2Error why) {
    control(Http2FrameTypes.RST_STREAM, 0, stream, Integer.BYTES).writeInt((int) why.code());
  }

  void goAway(int lastStream, Http2Error why) {
    control(Http2FrameTypes.GO_AWAY, 0, 0, 2 * Integer.BYTES)
        .writeInt(lastStream)
        .writeInt((int) why.code());
  }

  private ByteBuf control(byte type, int flags, int stream, int length) {
    controlFrames++;
    return begin(type, flags, stream, length);
  }

  private ByteBuf begin(byte type, int flags, int stream, int length) {
    if (!isFlushDue) {
      isFlushDue = true;
      context.executor().execute(flushing);
    }
    if (gathered == null) {
      gathered = context.alloc().ioBuffer(Math.max(FIRST_BYTES, FRAME_HEADER_LENGTH + length));
    }
    return gathered.writeMedium(length).writeByte(type).writeByte(flags).writeInt(stream);
  }

  private void flushAtEndOfPass() {
    isFlushDue = false;
    flush();
  }

  /** Like {@link #flush}, this may close any stream or connection. */
  void flushIfMuch() {
    if (gathered != null && gathered.readableBytes() >= MOST_GATHERED_BYTES) {
      flush();
    }
  }

  void flush() {
    ByteBuf leaving = gathered;
    if (leaving == null) {
      return;
    }
    long bytes = leaving.readableBytes() + (long) controlFrames * Holding.PART_OVERHEAD_BYTES;
    gathered = null;
    controlFrames = 0;
    holding.addUnsent(bytes);
    context.writeAndFlush(leaving).addListener(_ -> holding.addUnsent(-bytes));
    holding.report();
  }
}
