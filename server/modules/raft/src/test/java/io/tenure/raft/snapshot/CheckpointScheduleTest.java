package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointScheduleTest {
  @Test
  void idleShardLogsOnlyRenewals_itCheckpointsLongBeforeTheyFillItsBytes() {
    var schedule = new CheckpointSchedule(128 << 20, new LogRetention(128 << 20));
    int entries = 0;
    for (; !schedule.begin(0); entries++) {
      schedule.applied(20);
    }

    assertThat(entries).isEqualTo(50_000);
  }

  @Test
  void threeGroupsAreEquallyBusy_noTwoOfTheirReplicasCheckpointTogether() {
    List<Integer> moments = new ArrayList<>();
    for (int replica = 0; replica < 9; replica++) {
      CheckpointSchedule schedule = new CheckpointSchedule(90_000, new LogRetention(90_000));
      schedule.stagger(4 + replica / 3, replica % 3);
      for (int entry = 1; entry <= 270; entry++) {
        schedule.applied(952);
        if (schedule.begin(0)) {
          moments.add(entry);
          schedule.covered();
          schedule.ended();
        }
      }
    }

    assertThat(moments).hasSize(27).doesNotHaveDuplicates();
  }
}
