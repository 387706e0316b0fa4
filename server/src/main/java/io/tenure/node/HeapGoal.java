package io.tenure.node;

/**
 * How large the heap should be: room for what is alive to double, and for a few seconds of garbage.
 *
 * <p>Since the room for garbage is measured in time, a rise in load touches new memory for those
 * few seconds only, and collections come about as often at any load.
 */
final class HeapGoal {
  private static final int SECONDS_OF_GARBAGE = 8;
  private static final long LEAST_GARBAGE_BYTES = 128 << 20;

  /** Each second. Slow, because memory that was given back is dear to get again. */
  private static final double FORGETTING = 0.998;

  private final long leastBytes;
  private final long mostBytes;
  private double recentRate;
  private double highestRate;

  HeapGoal(long leastBytes, long mostBytes) {
    this.leastBytes = Math.min(leastBytes, mostBytes);
    this.mostBytes = mostBytes;
  }

  /** The goal, after a second in which so much was allocated. */
  long afterSecond(long allocatedBytes, long liveBytes) {
    // One odd second, such as a snapshot's, should not size the heap for the next ten minutes.
    recentRate = (recentRate + allocatedBytes) / 2;
    highestRate = Math.max(recentRate, highestRate * FORGETTING);
    long garbageBytes = Math.max(LEAST_GARBAGE_BYTES, (long) (highestRate * SECONDS_OF_GARBAGE));
    return Math.clamp(2 * liveBytes + garbageBytes, leastBytes, mostBytes);
  }
}
