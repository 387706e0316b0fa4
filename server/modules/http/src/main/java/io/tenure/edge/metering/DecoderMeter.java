package io.tenure.edge.metering;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.ReferenceCountUtil;

/**
 * Measures the buffer in which a decoder keeps what it has not decoded yet. One byte that is left
 * over keeps the whole buffer, which may have grown to megabytes for the message before it.
 *
 * <p>It also frees that buffer as soon as the connection closes, since it is no longer counted
 * then. Netty would free it in a task, after it has read all the other sockets that are ready.
 */
final class DecoderMeter implements ByteToMessageDecoder.Cumulator {
  /** Retained until the read is over, so that the pool cannot give it to somebody else. */
  private ByteBuf latest;

  private int keptBytes;
  private int readsUnderWay;
  private boolean isClosed;
  private boolean hasDiscarded;

  @Override
  public ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf gathered, ByteBuf read) {
    if (hasDiscarded) {
      gathered.release();
      return read;
    }
    endRead();
    latest = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, gathered, read).retain();
    return latest;
  }

  /** Passes a read on toward the decoder. Returns the size of the buffer that the decoder keeps. */
  int read(ChannelHandlerContext context, Object message) {
    if (hasDiscarded) {
      // After a gap, the middle of a body could be taken for a request.
      ReferenceCountUtil.release(message);
      return 0;
    }
    readsUnderWay++;
    context.fireChannelRead(message);
    readsUnderWay--;
    keptBytes = endRead();
    discardIfClosed(context);
    return keptBytes;
  }

  void connectionClosed(ChannelHandlerContext context) {
    isClosed = true;
    discardIfClosed(context);
  }

  /** A decoder gives up its buffer only in a read, and must not lose it in the middle of one. */
  private void discardIfClosed(ChannelHandlerContext context) {
    if (isClosed && keptBytes > 0 && readsUnderWay == 0) {
      hasDiscarded = true;
      keptBytes = 0;
      context.fireChannelRead(Unpooled.EMPTY_BUFFER);
    }
  }

  private int endRead() {
    if (latest == null) {
      return 0;
    }
    int bytes = latest.isReadable() && latest.refCnt() > 1 ? latest.capacity() : 0;
    latest.release();
    latest = null;
    return bytes;
  }
}
