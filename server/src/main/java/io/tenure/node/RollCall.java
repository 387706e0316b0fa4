package io.tenure.node;

import java.util.Arrays;

/**
 * Has a host's loops watch each other. Edges would go on choosing a host that still answers on one
 * loop, so if another has stopped for good, the process has to end. They count each other's answers
 * and not time, so a process that was frozen blames nobody.
 */
final class RollCall {
  static final int MOST_MISSED = 20;

  /** By each loop's count, how often each other has failed to answer since it last did. */
  private final int[][] missed;

  RollCall(int loops) {
    missed = new int[loops][loops];
  }

  /** Each loop calls this at the same steady pace. */
  synchronized void answer(int loop) {
    Arrays.fill(missed[loop], 0);
    for (int other = 0; other < missed.length; other++) {
      if (other != loop && ++missed[other][loop] > MOST_MISSED) {
        throw new IllegalStateException("the host's loop " + other + " is stuck");
      }
    }
  }
}
