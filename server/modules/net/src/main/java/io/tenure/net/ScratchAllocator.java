package io.tenure.net;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Gives a thread the same buffer again and again, as long as it is free.
 *
 * <p>Nearly every buffer lives for one read or one write. Netty's pool hands out its memory in
 * rotation, so that each buffer is cold, and the kernel and then we wait for it to be fetched. This
 * one stays in the processor's cache. It has one reference of the allocator's own, so it is free
 * exactly when it has no other, and users release it as they would any buffer.
 */
public final class ScratchAllocator extends AbstractByteBufAllocator {
  public static final ScratchAllocator INSTANCE = new ScratchAllocator(ByteBufAllocator.DEFAULT);

  /** Netty reads no more at a time. Only the part that is used takes room in the cache. */
  static final int SCRATCH_BYTES = 64 << 10;

  /**
   * A buffer that stays taken, as for a client that is slow to read, is left to its holder after so
   * many requests. That bounds how much more memory such holders keep than they asked for.
   */
  static final int MISSES_BEFORE_REPLACING = 512;

  private static final class Scratch {
    ByteBuf buffer;
    int misses;
  }

  private final ByteBufAllocator pool;
  private final FastThreadLocal<Scratch> scratches =
      new FastThreadLocal<>() {
        @Override
        protected Scratch initialValue() {
          var scratch = new Scratch();
          scratch.buffer = pool.directBuffer(SCRATCH_BYTES);
          return scratch;
        }

        @Override
        protected void onRemoval(Scratch scratch) {
          scratch.buffer.release();
        }
      };

  ScratchAllocator(ByteBufAllocator pool) {
    super(/* preferDirect= */ true);
    this.pool = pool;
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialBytes, int mostBytes) {
    if (initialBytes > SCRATCH_BYTES || mostBytes != Integer.MAX_VALUE) {
      return pool.directBuffer(initialBytes, mostBytes);
    }
    Scratch scratch = scratches.get();
    boolean isFree = scratch.buffer.refCnt() == 1;
    if (!isFree && ++scratch.misses < MISSES_BEFORE_REPLACING) {
      return pool.directBuffer(initialBytes);
    }
    if (!isFree || scratch.buffer.clear().maxFastWritableBytes() > 2 * SCRATCH_BYTES) {
      ByteBuf old = scratch.buffer;
      scratch.buffer = pool.directBuffer(SCRATCH_BYTES);
      old.release();
    }
    scratch.misses = 0;
    // Netty fills some buffers to their capacity, so that must be exactly what was asked for. With
    // its default pool, this only changes a field.
    return scratch.buffer.capacity(initialBytes).retain();
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialBytes, int mostBytes) {
    return pool.heapBuffer(initialBytes, mostBytes);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return pool.isDirectBufferPooled();
  }
}
