package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapGoalTest {
  private static final long MIB = 1 << 20;

  private final HeapGoal goal = new HeapGoal(16 * MIB, 8192 * MIB);

  /** The goal in MiB, after so many seconds alike. */
  private long after(int seconds, long allocatedMib, long liveMib) {
    long bytes = 0;
    for (int second = 0; second < seconds; second++) {
      bytes = goal.afterSecond(allocatedMib * MIB, liveMib * MIB);
    }
    return bytes / MIB;
  }

  @Test
  void idleNode_staysSmall() {
    assertThat(after(60, 0, 20)).isEqualTo(2 * 20 + 128);
  }

  @Test
  void busyNode_getsRoomForEightSecondsOfGarbage() {
    assertThat(after(10, 100, 500)).isBetween(1_790L, 1_800L);
  }

  @Test
  void lull_keepsTheRoomForMinutesButNotForEver() {
    after(10, 100, 0);

    assertThat(after(60, 0, 0)).isGreaterThan(700);
    assertThat(after(3_600, 0, 0)).isEqualTo(128);
  }

  @Test
  void operatorsSizes_boundTheGoal() {
    var bounded = new HeapGoal(1024 * MIB, 2048 * MIB);

    assertThat(bounded.afterSecond(0, 0)).isEqualTo(1024 * MIB);
    assertThat(bounded.afterSecond(0, 1500 * MIB)).isEqualTo(2048 * MIB);
  }
}
