package io.tenure.bench.drive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/** The memory that all of a lane's links read and write through, so that it stays in the cache. */
final class Scratch {
  static final int BYTES = 1 << 16;

  /** What was last read. */
  final byte[] heap = new byte[BYTES];

  /** What the kernel reads or writes. */
  final ByteBuffer direct = ByteBuffer.allocateDirect(BYTES);

  private final ByteBuf out = Unpooled.buffer(BYTES);

  /** An empty buffer for a request, which is good until the next call. */
  ByteBuf out() {
    return out.clear();
  }
}
