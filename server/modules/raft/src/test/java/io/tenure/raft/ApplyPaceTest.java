package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.ManualLoop;
import org.junit.jupiter.api.Test;

class ApplyPaceTest {
  private final ManualLoop loop = new ManualLoop();
  private int wakeUps;
  private final ApplyPace pace = new ApplyPace(loop, () -> wakeUps++);

  @Test
  void aLeadersEntries_wakeItsMachineAtOnce() {
    pace.committed(1);
    pace.committed(1);

    assertThat(wakeUps).isEqualTo(2);
  }

  @Test
  void aFollowerGetsAStreamOfEntries_theFirstIsAppliedAtOnce_andTheRestOnceABeat() {
    pace.follows(true);
    pace.committed(1);
    assertThat(wakeUps).isOne();

    for (int i = 0; i < 700; i++) {
      loop.runFor(1);
      pace.committed(1);
    }
    assertThat(wakeUps).as("ten beats of 67 ms").isEqualTo(11);

    loop.runFor(1000);
    assertThat(wakeUps).as("the last entry is applied, and then all is quiet").isEqualTo(12);
  }

  @Test
  void applyingIsUrgent_unlessTheReplicaFollowsAndKeepsUp() {
    assertThat(pace.isUrgent(1)).isTrue();

    pace.follows(true);

    assertThat(pace.isUrgent(ApplyPace.MOST_WAITING_BYTES - 1)).isFalse();
    assertThat(pace.isUrgent(ApplyPace.MOST_WAITING_BYTES)).isTrue();
  }

  @Test
  void muchIsWaiting_aFollowerDoesNotWaitForTheBeat() {
    pace.follows(true);
    pace.committed(1);
    pace.committed(ApplyPace.MOST_WAITING_BYTES - 1);
    assertThat(wakeUps).isOne();

    pace.committed(ApplyPace.MOST_WAITING_BYTES);

    assertThat(wakeUps).isEqualTo(2);
  }
}
