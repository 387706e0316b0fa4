package io.tenure.node;

/**
 * How large the heap should be. Touching new memory slows every thread, so the rule is to keep the
 * size that it has, as long as that lies in the range that is wanted.
 *
 * <p>The top of the range is <i>roomy</i>: room for what is alive to double, and for some seconds
 * of garbage. When the heap has become <i>tight</i>, as when load rises, nothing less will do for a
 * short spurt, and afterwards a steady load touches no new memory at all. In a flood the range is
 * as wide as it can be, and the heap grows only as far as it must.
 */
final class HeapGoal {
  /** It was flooded if the node refused calls in it. */
  record Second(long allocatedBytes, boolean isFlooded) {}

  private record Range(long fromBytes, long toBytes) {
    long nearestTo(long bytes) {
      return Math.clamp(bytes, fromBytes, toBytes);
    }
  }

  private static final int ROOMY_SECONDS = 10;
  private static final int TIGHT_SECONDS = 3;
  private static final int FLOODED_SECONDS = 2;
  private static final long SMALLEST_BYTES = 256 << 20;

  /** Each second. Slow, because memory that was given back is dear to get again. */
  private static final double FORGETTING = 0.998;

  private final long leastBytes;
  private final long mostBytes;
  private double recentRate;
  private double highestRate;
  private int spurtSeconds;

  HeapGoal(long leastBytes, long mostBytes) {
    this.leastBytes = Math.min(Math.max(leastBytes, SMALLEST_BYTES), mostBytes);
    this.mostBytes = mostBytes;
  }

  long leastBytes() {
    return leastBytes;
  }

  long after(Second second, long liveBytes, long heapBytes) {
    Range wanted =
        second.isFlooded()
            ? inFlood(second.allocatedBytes(), liveBytes)
            : inCalm(second.allocatedBytes(), liveBytes, heapBytes);
    return Math.clamp(wanted.nearestTo(heapBytes), leastBytes, mostBytes);
  }

  private Range inCalm(long allocatedBytes, long liveBytes, long heapBytes) {
    // One odd second, such as a snapshot's, should not size the heap for the next ten minutes.
    recentRate = (recentRate + allocatedBytes) / 2;
    highestRate = Math.max(recentRate, highestRate * FORGETTING);

    boolean isTight = heapBytes < tightBytes(liveBytes, (long) (recentRate * TIGHT_SECONDS));
    spurtSeconds = isTight ? ROOMY_SECONDS - TIGHT_SECONDS : Math.max(0, spurtSeconds - 1);
    long roomyBytes = liveBytes * 2 + (long) (highestRate * ROOMY_SECONDS);
    return new Range(spurtSeconds > 0 ? roomyBytes : 0, roomyBytes);
  }

  /** There is no time for a spurt, and this garbage says nothing of what will be needed later. */
  private Range inFlood(long allocatedBytes, long liveBytes) {
    spurtSeconds = 0;
    return new Range(tightBytes(liveBytes, allocatedBytes * FLOODED_SECONDS), Long.MAX_VALUE);
  }

  private static long tightBytes(long liveBytes, long garbageBytes) {
    return liveBytes * 3 / 2 + garbageBytes;
  }
}
