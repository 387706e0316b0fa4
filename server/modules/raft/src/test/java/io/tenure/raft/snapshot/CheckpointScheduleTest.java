package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    // The table in MB, what the slower peer has saved, and the MB of log at the next checkpoint.
    "2000, 99, 1000",
    "2000, 100, 128",
    "200, 99, 128"
  })
  void aPeerIsSilent_theLogIsKeptForIt_untilItHasHalfTheTablesSize(
      long tableMb, long savedIndex, int logMb) {
    var retention = new LogRetention(128 << 20);
    var schedule = new CheckpointSchedule(128 << 20, retention);
    retention.checkpointed(100, tableMb << 20);
    retention.notePeers(List.of(500L, savedIndex));
    int entries = 0;
    for (; !schedule.begin(0); entries++) {
      schedule.applied(1 << 20);
    }

    assertThat(entries).isEqualTo(logMb);
  }

  @Test
  void aPeerIsSilent_aCheckpointThatIsWantedEarlyDoesNotWaitForIt() {
    var retention = new LogRetention(128 << 20);
    var schedule = new CheckpointSchedule(128 << 20, retention);
    retention.checkpointed(100, 2000L << 20);
    retention.notePeers(List.of(0L));

    assertThat(schedule.tryToBringForward(() -> true)).isTrue();
    assertThat(schedule.begin(0)).isTrue();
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
