package io.tenure.edge.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;

/**
 * Measures the buffer in which a decoder keeps what it has not decoded yet. One byte that is left
 * over keeps the whole buffer, which may have grown to megabytes for the message before it.
 */
final class DecoderMeter implements ByteToMessageDecoder.Cumulator {
  /** Retained until the read is over, so that the pool cannot give it to somebody else. */
  private ByteBuf latest;

  @Override
  public ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf gathered, ByteBuf read) {
    endRead();
    latest = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, gathered, read).retain();
    return latest;
  }

  /** Must be called after each read. Returns the size of the buffer that the decoder has kept. */
  int endRead() {
    if (latest == null) {
      return 0;
    }
    int keptBytes = latest.isReadable() && latest.refCnt() > 1 ? latest.capacity() : 0;
    latest.release();
    latest = null;
    return keptBytes;
  }
}
