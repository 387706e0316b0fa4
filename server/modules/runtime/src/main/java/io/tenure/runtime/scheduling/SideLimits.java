package io.tenure.runtime.scheduling;

import io.tenure.runtime.Limits;

/**
 * How many turns of one loop may run beside it. Nothing can count a turn's result before its code
 * has made it, and turns that wait for one service all make theirs at the same moment. So the heap
 * must have room for the largest result of every running turn.
 *
 * @param assuredThreads what each kind of turn may have, whatever the others have taken
 * @param laneThreads the most that one kind may have
 * @param sharedThreads the most that all may have, apart from those that are assured
 */
record SideLimits(int assuredThreads, int laneThreads, int sharedThreads) {
  /** A result, its encoded copy, and as much again for the rest of the node. */
  private static final long HEAP_BYTES_PER_THREAD = 4L * Limits.RESULT_BYTES;

  private static final int MIN_SHARED_THREADS = 4;

  static final SideLimits LARGEST =
      new SideLimits(
          SideLanes.ASSURED_THREADS, SideLanes.MAX_LANE_THREADS, SideLanes.MAX_SHARED_THREADS);

  /** For a loop that has this share of the heap. */
  static SideLimits ofHeap(long heapBytes) {
    int shared =
        Math.clamp(heapBytes / HEAP_BYTES_PER_THREAD, MIN_SHARED_THREADS, LARGEST.sharedThreads);
    return new SideLimits(
        Math.clamp(shared / 8, 1, LARGEST.assuredThreads),
        Math.min(shared, LARGEST.laneThreads),
        shared);
  }
}
