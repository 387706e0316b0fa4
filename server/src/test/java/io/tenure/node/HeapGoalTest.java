package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.node.HeapGoal.Second;
import org.junit.jupiter.api.Test;

class HeapGoalTest {
  private static final long MIB = 1 << 20;

  private final HeapGoal goal = new HeapGoal(16 * MIB, 8192 * MIB);

  /** The goal in MiB, after so many seconds alike. */
  private long after(int seconds, long allocatedMib, long liveMib, long heapMib) {
    long bytes = 0;
    for (int second = 0; second < seconds; second++) {
      bytes = goal.after(new Second(allocatedMib * MIB, false), liveMib * MIB, heapMib * MIB);
    }
    return bytes / MIB;
  }

  @Test
  void idleNode_staysSmall() {
    assertThat(after(60, 0, 20, 64)).isEqualTo(256);
  }

  @Test
  void tightHeap_getsRoomForTenSecondsOfGarbage() {
    assertThat(after(10, 100, 500, 1_000)).isBetween(1_990L, 2_000L);
  }

  @Test
  void spurt_outlastsTheTightnessAndThenKeepsTheSizeReached() {
    after(10, 100, 500, 1_000);

    assertThat(after(6, 100, 500, 1_600)).isGreaterThan(1_990);
    assertThat(after(1, 100, 500, 1_600)).isEqualTo(1_600);
  }

  @Test
  void flood_growsTheHeapOnlyAsFarAsItMustAndLeavesNoSpurtBehind() {
    after(10, 100, 200, 1_000);

    assertThat(goal.after(new Second(300 * MIB, true), 200 * MIB, 1_000 * MIB))
        .isEqualTo(1_000 * MIB);
    assertThat(goal.after(new Second(500 * MIB, true), 200 * MIB, 1_000 * MIB))
        .isEqualTo(1_300 * MIB);
    assertThat(after(1, 100, 200, 1_300)).isEqualTo(1_300);
  }

  @Test
  void loadThatHasPassed_beginsNoSpurt() {
    after(10, 400, 200, 1_000);

    assertThat(after(10, 100, 200, 1_000)).isEqualTo(1_000);
  }

  @Test
  void somewhatMoreLoad_growsNothing() {
    assertThat(after(60, 200, 600, 1_600)).isEqualTo(1_600);
  }

  @Test
  void lull_keepsTheRoomForMinutesButNotForEver() {
    after(10, 100, 0, 800);

    assertThat(after(60, 0, 0, 800)).isEqualTo(800);
    assertThat(after(3_600, 0, 0, 800)).isEqualTo(256);
  }

  @Test
  void operatorsSizes_boundTheGoal() {
    var bounded = new HeapGoal(1024 * MIB, 2048 * MIB);

    assertThat(bounded.after(new Second(0, false), 0, 1024 * MIB)).isEqualTo(1024 * MIB);
    assertThat(bounded.after(new Second(0, false), 1500 * MIB, 1600 * MIB)).isEqualTo(2048 * MIB);
  }
}
