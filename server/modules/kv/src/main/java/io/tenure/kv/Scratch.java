package io.tenure.kv;

import java.nio.ByteBuffer;

/**
 * A buffer that each thread uses again and again, for bytes that it has passed on before the next
 * use.
 */
public final class Scratch {
  @SuppressWarnings("ThreadLocalUsage") // Every scratch is a constant.
  private final ThreadLocal<byte[]> kept = ThreadLocal.withInitial(() -> new byte[0]);

  private final int mostKeptBytes;

  public Scratch(int mostKeptBytes) {
    this.mostKeptBytes = mostKeptBytes;
  }

  /** An empty big-endian buffer with at least so much room. It may hold old bytes. */
  public ByteBuffer take(int bytes) {
    if (bytes > mostKeptBytes) {
      return ByteBuffer.allocate(bytes);
    }
    if (kept.get().length < bytes) {
      kept.set(new byte[Math.min(bytes + bytes / 4, mostKeptBytes)]);
    }
    return ByteBuffer.wrap(kept.get());
  }
}
