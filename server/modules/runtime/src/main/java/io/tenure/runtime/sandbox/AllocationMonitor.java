package io.tenure.runtime.sandbox;

import io.tenure.runtime.Limits;

/**
 * Whether a slow turn is filling the heap. A loop that keeps what it allocates would do that well
 * within its time, and end the node. What one thread keeps cannot be measured, so this looks for a
 * big allocator in a full heap. What it takes to make the turn's output is not held against it,
 * since that has a limit of its own.
 */
public final class AllocationMonitor {
  /** A value is copied about so many times as it is made and encoded. */
  private static final int COPIES_OF_OUTPUT = 6;

  private final long heapBytes;
  private long excusedBytes;
  private long allocatedBytes;
  private long allocatedAtStopBytes;
  private long usedBytes;
  private long leastUsedBytes;

  public AllocationMonitor(long heapBytes, long usedBytes) {
    this.heapBytes = heapBytes;
    this.leastUsedBytes = usedBytes;
  }

  /** How much the turn has written or returned so far. */
  public void noteOutput(long outputBytes) {
    excusedBytes = COPIES_OF_OUTPUT * Math.min(outputBytes, Limits.WRITTEN_BYTES);
  }

  public void observe(long allocatedByTurnBytes, long usedOfHeapBytes) {
    allocatedBytes = Math.max(0, allocatedByTurnBytes - excusedBytes);
    usedBytes = usedOfHeapBytes;
    leastUsedBytes = Math.min(leastUsedBytes, usedBytes);
  }

  public boolean threatensHeap() {
    // A heap that was well filled to begin with would be gone before the turn had had a quarter.
    return (allocatedBytes > heapBytes / 4 && usedBytes > heapBytes / 2)
        || (isCrowded() && Math.min(allocatedBytes, usedBytes - leastUsedBytes) > heapBytes / 16);
  }

  public void toldToStop() {
    allocatedAtStopBytes = allocatedBytes;
  }

  /** Since it was told to stop. The less room is left for its strike to leave in, the sooner. */
  public boolean goesOnHoarding() {
    return allocatedBytes - allocatedAtStopBytes > heapBytes / (isCrowded() ? 64 : 16)
        && threatensHeap();
  }

  private boolean isCrowded() {
    return usedBytes > heapBytes / 4 * 3;
  }
}
