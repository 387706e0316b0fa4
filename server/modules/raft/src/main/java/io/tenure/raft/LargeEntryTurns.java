package io.tenure.raft;

import java.util.concurrent.Semaphore;

/**
 * Limits the bytes of the large entries that a node's groups apply at once, since applying makes
 * several copies of each. Any thread may use it.
 */
public final class LargeEntryTurns {
  private static final int MIB = 1 << 20;

  /** Batches of ordinary commits stay below this. */
  private static final int LARGE_BYTES = 2 * MIB;

  /** Its rows are taken out of it, and then packed into the table's buffer. */
  private static final int COPIES = 2;

  private final int mostMib;
  private final Semaphore freeMib;

  LargeEntryTurns(long mostBytes) {
    this.mostMib = Math.clamp(mostBytes / MIB, 1, Integer.MAX_VALUE);
    this.freeMib = new Semaphore(mostMib, /* fair= */ true);
  }

  long heldBytes() {
    return (long) (mostMib - freeMib.availablePermits()) * MIB * COPIES;
  }

  /** Does the work for an entry of this size, once there is room. */
  void run(int entryBytes, Runnable work) {
    if (entryBytes < LARGE_BYTES) {
      work.run();
      return;
    }
    int mib = Math.min(entryBytes / MIB, mostMib);
    freeMib.acquireUninterruptibly(mib);
    try {
      work.run();
    } finally {
      freeMib.release(mib);
    }
  }
}
