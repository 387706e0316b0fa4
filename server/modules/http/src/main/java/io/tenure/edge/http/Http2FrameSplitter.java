package io.tenure.edge.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.tenure.edge.metering.Holding;
import java.util.List;

/**
 * Passes on one whole frame of HTTP/2 at a time, as far as the {@link ReadThrottle} allows. It also
 * counts a block of headers that comes in several frames, which Netty gathers out of sight, before
 * there is a stream to charge.
 */
final class Http2FrameSplitter extends ByteToMessageDecoder {
  private static final int PREFACE_BYTES = Http2CodecUtil.connectionPrefaceBuf().readableBytes();

  // A frame begins with three bytes of length.
  private static final int TYPE_OFFSET = 3;
  private static final int FLAGS_OFFSET = 4;

  /** Clients send a handful. Thousands fit in a frame, and Netty puts each into a map. */
  private static final int MOST_SETTINGS_BYTES = 64 * Http2CodecUtil.SETTING_ENTRY_LENGTH;

  private final Holding holding;
  private boolean hasPassedPreface;
  private boolean hasSeenSettings;
  private boolean isRefused;

  Http2FrameSplitter(Holding holding) {
    this.holding = holding;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    // A turn of the backlog has no such event of its own.
    context.fireChannelReadComplete();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (!hasPassedPreface) {
      // The detector has seen all of it.
      hasPassedPreface = true;
      in.skipBytes(PREFACE_BYTES);
      return;
    }
    if (isRefused) {
      in.skipBytes(in.readableBytes());
    }
    if (in.readableBytes() < FRAME_HEADER_LENGTH) {
      return;
    }
    int start = in.readerIndex();
    // The connection ends at the head of a frame that is too long.
    int payloadBytes = Math.min(in.getUnsignedMedium(start), DEFAULT_MAX_FRAME_SIZE);
    byte type = in.getByte(start + TYPE_OFFSET);
    boolean isSettings = type == Http2FrameTypes.SETTINGS;
    hasSeenSettings |= isSettings;
    if (!hasSeenSettings || (isSettings && payloadBytes > MOST_SETTINGS_BYTES)) {
      isRefused = true;
      in.skipBytes(in.readableBytes());
      context.close();
      return;
    }
    boolean opensStream = type == Http2FrameTypes.HEADERS;
    if (in.readableBytes() < FRAME_HEADER_LENGTH + payloadBytes
        || !holding.throttle.mayDecode(opensStream)) {
      return;
    }
    if (opensStream
        || type == Http2FrameTypes.CONTINUATION
        || type == Http2FrameTypes.PUSH_PROMISE) {
      if ((in.getByte(start + FLAGS_OFFSET) & Http2Flags.END_HEADERS) == 0) {
        holding.gather(payloadBytes);
      } else {
        holding.taken();
      }
    }
    out.add(in.readRetainedSlice(FRAME_HEADER_LENGTH + payloadBytes));
  }
}
