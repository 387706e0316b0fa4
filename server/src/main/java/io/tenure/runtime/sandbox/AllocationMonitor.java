package io.tenure.runtime.sandbox;

/**
 * Whether a slow turn is filling the heap. A loop that keeps what it allocates would do that well
 * within its time, and end the node. What one thread keeps cannot be measured, so this looks for a
 * big allocator in a full heap.
 */
public final class AllocationMonitor {
  private final long heapBytes;
  private long allocatedBytes;
  private long allocatedAtStopBytes;
  private long usedBytes;
  private long leastUsedBytes;

  public AllocationMonitor(long heapBytes, long usedBytes) {
    this.heapBytes = heapBytes;
    this.leastUsedBytes = usedBytes;
  }

  public void observe(long allocatedByTurnBytes, long usedOfHeapBytes) {
    allocatedBytes = allocatedByTurnBytes;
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
