package io.tenure.edge.http;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import io.tenure.net.DirectSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes what a {@link DirectSocket} has read, as far as that is whole messages of a WebSocket,
 * each in one frame that is not compressed. As with {@link WholeRequests}, all sockets of a thread
 * share one instance of the pipeline's decoder, which is replaced after anything else.
 */
final class WholeFrames {
  private static final WebSocketDecoderConfig SETTINGS =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(Integer.MAX_VALUE)
          .allowExtensions(true)
          .closeOnProtocolViolation(false)
          .build();

  private static final FastThreadLocal<WholeFrames> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected WholeFrames initialValue() {
          return new WholeFrames();
        }
      };

  /** The decoder asks it for an allocator. A socket's own would not be in the cache. */
  private final ChannelHandlerContext context;

  private final List<Object> frames = new ArrayList<>(1);
  private Decoder decoder = new Decoder();

  private WholeFrames() {
    var channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    channel.config().setAllocator(new OneBuffer());
    context = channel.pipeline().firstContext();
  }

  /**
   * Takes the next message. If anything else comes next, it returns null and takes nothing. The
   * caller has to {@link #release} the frame before it asks for another.
   */
  static WebSocketFrame parse(ByteBuf bytes) {
    WholeFrames shared = OF_THREAD.get();
    int start = bytes.readerIndex();
    WebSocketFrame frame = shared.firstFrameIn(bytes);
    if ((frame instanceof TextWebSocketFrame || frame instanceof BinaryWebSocketFrame)
        && frame.isFinalFragment()
        && frame.rsv() == 0) {
      return frame;
    }
    ReferenceCountUtil.release(frame);
    shared.decoder = new Decoder();
    bytes.readerIndex(start);
    return null;
  }

  static void release(WebSocketFrame frame) {
    assert DirectSocket.poison(frame.content());
    frame.release();
  }

  private WebSocketFrame firstFrameIn(ByteBuf bytes) {
    try {
      decoder.step(context, bytes, frames);
      return frames.isEmpty() ? null : (WebSocketFrame) frames.removeLast();
    } catch (CorruptedWebSocketFrameException _) {
      // The socket's own decoder will find the same, and close it.
      return null;
    } catch (Exception e) {
      decoder = new Decoder();
      throw new DecoderException(e);
    }
  }

  /** Every payload is unmasked in the same array, and Jackson reads it there. */
  private static final class OneBuffer extends AbstractByteBufAllocator {
    private final ByteBuf payload = Unpooled.buffer();

    @Override
    protected ByteBuf newHeapBuffer(int initialBytes, int mostBytes) {
      // Netty fills the buffer to its capacity.
      return payload.ensureWritable(initialBytes).retainedSlice(0, initialBytes).clear();
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialBytes, int mostBytes) {
      return Unpooled.directBuffer(initialBytes, mostBytes);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }

  private static final class Decoder extends WebSocket13FrameDecoder {
    Decoder() {
      super(SETTINGS);
    }

    void step(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
      decode(context, in, out);
    }
  }
}
