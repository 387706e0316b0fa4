package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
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
import io.tenure.net.ScratchAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes the reads of a {@link DirectSocket} that are exactly one message of a WebSocket, in one
 * frame that is not compressed. As with {@link WholeRequests}, all sockets of a thread share one
 * instance of the pipeline's decoder, which is replaced after anything else.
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
    channel.config().setAllocator(ScratchAllocator.INSTANCE);
    context = channel.pipeline().firstContext();
  }

  /** Returns null if the bytes are anything else. The caller has to release the frame. */
  static WebSocketFrame parse(ByteBuf bytes) {
    WholeFrames shared = OF_THREAD.get();
    WebSocketFrame frame = shared.firstFrameIn(bytes);
    if ((frame instanceof TextWebSocketFrame || frame instanceof BinaryWebSocketFrame)
        && frame.isFinalFragment()
        && frame.rsv() == 0
        && !bytes.isReadable()) {
      return frame;
    }
    ReferenceCountUtil.release(frame);
    shared.decoder = new Decoder();
    return null;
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

  private static final class Decoder extends WebSocket13FrameDecoder {
    Decoder() {
      super(SETTINGS);
    }

    void step(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
      decode(context, in, out);
    }
  }
}
