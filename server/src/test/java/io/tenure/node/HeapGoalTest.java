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
    assertThat(after(60, 0, 20, 64)).isEqualTo(128);
  }

  @Test
  void suddenLoad_getsOnlyTheRoomThatItNeedsAtOnce() {
    after(60, 0, 100, 256);

    assertThat(after(1, 400, 100, 256)).isEqualTo(950);
  }

  @Test
  void lastingLoad_growsTheHeapByAnEighthOfWhatItAllocates_untilTenSecondsFit() {
    after(1, 400, 100, 256);

    assertThat(after(10, 400, 100, 950)).isEqualTo(1_450);
    assertThat(after(100, 400, 100, 1_450)).isEqualTo(4_200);
  }

  @Test
  void flood_growsTheHeapOnlyAsFarAsItMustAndLeavesNoGrowthBehind() {
    after(10, 100, 200, 1_000);

    assertThat(goal.after(new Second(300 * MIB, true), 200 * MIB, 1_000 * MIB))
        .isEqualTo(1_000 * MIB);
    assertThat(goal.after(new Second(600 * MIB, true), 200 * MIB, 1_000 * MIB))
        .isEqualTo(1_500 * MIB);
    assertThat(after(60, 100, 200, 1_500)).isBetween(1_399L, 1_400L);
  }

  @Test
  void loadThatHasPassed_growsNothing() {
    after(10, 400, 200, 1_500);

    assertThat(after(10, 100, 200, 1_500)).isEqualTo(1_500);
  }

  @Test
  void lull_keepsTheRoomForMinutesButNotForEver() {
    after(10, 100, 0, 800);

    assertThat(after(60, 0, 0, 800)).isEqualTo(800);
    assertThat(after(3_600, 0, 0, 800)).isEqualTo(128);
  }

  @Test
  void operatorsSizes_boundTheGoal() {
    var bounded = new HeapGoal(1024 * MIB, 2048 * MIB);

    assertThat(bounded.after(new Second(0, false), 0, 1024 * MIB)).isEqualTo(1024 * MIB);
    assertThat(bounded.after(new Second(0, false), 1500 * MIB, 1600 * MIB)).isEqualTo(2048 * MIB);
  }
}
