package io.tenure.node;

/**
 * How large the heap should be.
 *
 * <p>A <i>roomy</i> heap, in which what is alive can double and ten seconds of garbage fit, makes
 * collecting cheap. But a thread that needs memory which the heap has never had must wait for the
 * kernel, and if all threads do so at once they queue for hundreds of milliseconds. So the heap
 * grows at once only as far as it must, and goes the rest of the way gradually. After load has
 * fallen, it keeps its size for some minutes.
 */
final class HeapGoal {
  /** It was flooded if the node refused calls in it. */
  record Second(long allocatedBytes, boolean isFlooded) {}

  private static final int ROOMY_SECONDS = 10;
  private static final int NEEDED_SECONDS = 2;

  /** While the heap grows, one in so many allocated bytes lands in new memory. */
  private static final int BYTES_PER_NEW_BYTE = 8;

  /**
   * ZGC counts about half of this as used even in an idle node, and would collect without pause in
   * less.
   */
  static final long SMALLEST_BYTES = 128 << 20;

  /** Each second. Slow, because memory that was given back is dear to get again. */
  private static final double FORGETTING = 0.998;

  private final long leastBytes;
  private final long mostBytes;
  private double recentRate;
  private double highestRate;
  private long goalBytes;

  HeapGoal(long leastBytes, long mostBytes) {
    this.leastBytes = Math.min(Math.max(leastBytes, SMALLEST_BYTES), mostBytes);
    this.mostBytes = mostBytes;
  }

  long leastBytes() {
    return leastBytes;
  }

  long after(Second second, long liveBytes, long heapBytes) {
    long neededBytes = liveBytes * 3 / 2 + second.allocatedBytes() * NEEDED_SECONDS;
    // A flood leaves no time for growing, and its garbage says nothing of what is needed later.
    long wantedBytes =
        second.isFlooded() ? heapBytes : inCalm(second.allocatedBytes(), liveBytes, heapBytes);
    goalBytes = Math.clamp(Math.max(neededBytes, wantedBytes), leastBytes, mostBytes);
    return goalBytes;
  }

  private long inCalm(long allocatedBytes, long liveBytes, long heapBytes) {
    // One odd second, such as a snapshot's, should not size the heap for the next ten minutes.
    recentRate = (recentRate + allocatedBytes) / 2;
    highestRate = Math.max(recentRate, highestRate * FORGETTING);

    long keptBytes = Math.min(heapBytes, roomyBytes(liveBytes, highestRate));
    long grownBytes =
        Math.min(
            goalBytes + allocatedBytes / BYTES_PER_NEW_BYTE, roomyBytes(liveBytes, recentRate));
    return Math.max(keptBytes, grownBytes);
  }

  private static long roomyBytes(long liveBytes, double bytesPerSecond) {
    return liveBytes * 2 + (long) (bytesPerSecond * ROOMY_SECONDS);
  }
}
