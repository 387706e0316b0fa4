package io.tenure.raft.log;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Buffers outside the heap, which begin at a block. Any thread may use it. */
final class BufferPool {
  private final int bufferBytes;
  private final Queue<ByteBuffer> idle;

  BufferPool(int bufferBytes, int mostIdle) {
    this.bufferBytes = bufferBytes;
    this.idle = new ArrayBlockingQueue<>(mostIdle);
  }

  /** It is empty, but has earlier users' bytes behind its position. */
  ByteBuffer take() {
    ByteBuffer buffer = idle.poll();
    return buffer != null
        ? buffer
        : ByteBuffer.allocateDirect(bufferBytes + BlockWriter.BLOCK_BYTES)
            .alignedSlice(BlockWriter.BLOCK_BYTES);
  }

  void giveBack(ByteBuffer buffer) {
    idle.offer(buffer.clear());
  }
}
