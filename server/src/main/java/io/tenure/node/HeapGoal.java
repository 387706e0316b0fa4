package io.tenure.node;

/**
 * How large the heap should be: room for what is alive to double, and for some seconds of garbage.
 *
 * <p>Touching new memory slows every thread, so the heap grows in short spurts. A spurt begins when
 * the heap has become tight, as when load rises. After it the heap keeps the size that it reached,
 * and a steady load touches no new memory at all.
 */
final class HeapGoal {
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

  /** The goal, after a second in which so much was allocated. */
  long afterSecond(long allocatedBytes, long liveBytes, long heapBytes) {
    // One odd second, such as a snapshot's, should not size the heap for the next ten minutes.
    recentRate = (recentRate + allocatedBytes) / 2;
    highestRate = Math.max(recentRate, highestRate * FORGETTING);
    long rate = (long) highestRate;

    boolean isTight = heapBytes < liveBytes * 1.5 + recentRate * TIGHT_SECONDS;
    spurtSeconds = isTight ? ROOMY_SECONDS - TIGHT_SECONDS : Math.max(0, spurtSeconds - 1);
    long roomyBytes = liveBytes * 2 + rate * ROOMY_SECONDS;
    long goalBytes = spurtSeconds > 0 ? roomyBytes : Math.min(roomyBytes, heapBytes);
    return Math.clamp(goalBytes, leastBytes, mostBytes);
  }

  /**
   * The same after a second in which calls were refused. The node then has no time for a spurt, and
   * a flood's garbage says nothing of what it will need afterwards.
   */
  long afterFloodedSecond(long allocatedBytes, long liveBytes, long heapBytes) {
    spurtSeconds = 0;
    long neededBytes = liveBytes * 3 / 2 + allocatedBytes * FLOODED_SECONDS;
    return Math.clamp(Math.max(heapBytes, neededBytes), leastBytes, mostBytes);
  }
}
