package io.tenure.kv;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Says how large the {@link WriteBuffer}s of a node's tables may grow.
 *
 * <p>A buffer that is about as large as a memtable can be written as a {@link SortedRun}. So the
 * tables that fill their buffers share a part of the heap equally, and all others keep small ones.
 * See journal/sorted-runs.md.
 */
final class BufferBudget {
  private static final int KIB = 1024;
  private static final int MIB = 1024 * KIB;

  /** A busy table has a small buffer too, just after it has sealed a large one. */
  private static final int LOOKS_UNTIL_QUIET = 3;

  /** One table's part. One thread at a time may change it, and any may read it. */
  final class Share {
    private volatile boolean isBusy;
    private int quietLooks;

    /** The table has two buffers of this size. */
    int bufferBytes() {
      long fairBytes = isBusy ? sharedBytes / (2L * Math.max(1, busyTables.get())) : 0;
      return Math.clamp(fairBytes, smallBufferBytes, largestBufferBytes);
    }

    boolean isSmall(long bytes) {
      return bytes < smallBufferBytes;
    }

    /** Smaller files than a flush would make are more to merge, and to search. */
    boolean isWorthFiles(long bytes, boolean willFlush) {
      return bytes >= (willFlush ? smallBufferBytes : leastRunBytes);
    }

    void bufferEnded(long bytes) {
      if (!isSmall(bytes)) {
        quietLooks = 0;
        setBusy(true);
      }
    }

    /** To be called a few times a minute, if the buffer that fills is small then. */
    void looksQuiet() {
      if (++quietLooks == LOOKS_UNTIL_QUIET) {
        setBusy(false);
      }
    }

    void close() {
      setBusy(false);
    }

    private void setBusy(boolean isBusyNow) {
      if (isBusy != isBusyNow) {
        isBusy = isBusyNow;
        busyTables.addAndGet(isBusyNow ? 1 : -1);
      }
    }
  }

  private final int smallBufferBytes;
  private final int largestBufferBytes;
  private final int leastRunBytes;
  private final long sharedBytes;
  private final AtomicInteger busyTables = new AtomicInteger();

  BufferBudget(long cacheBytes, int memtableBytes, long heapBytes) {
    smallBufferBytes = Math.clamp(Math.min(cacheBytes / 128, heapBytes / 512), 64 * KIB, 4 * MIB);
    largestBufferBytes = Math.min(2 * memtableBytes, 128 * MIB);
    leastRunBytes = memtableBytes / 4;
    sharedBytes = heapBytes / 12;
  }

  Share newShare() {
    return new Share();
  }
}
