package io.tenure.raft.election;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.ReplicaId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A follower has been told that c has been silent for 30 s, and is later elected. */
class InheritedSilenceTest {
  private static final long SECOND = SECONDS.toNanos(1);
  private static final ReplicaId A = ReplicaId.parse("a");
  private static final ReplicaId C = ReplicaId.parse("c");

  private final SilentVoters silence = new SilentVoters(/* electionNanos= */ 1_000_000_000, 0);

  @Test
  void theLeaderHandsOver_theCountGoesOn() {
    silence.told(Map.of(C, 30 * SECOND), 0);
    silence.tickAsFollower(/* quietNanos= */ 0, SECOND);

    silence.tick(List.of(A, C), 2 * SECOND);

    assertThat(silence.missingFor(2 * SECOND)).isEqualTo(Map.of(C, 32 * SECOND));
  }

  @Test
  void nobodyLeadsForAMinute_thatTimeIsNotHeldAgainstIt() {
    silence.told(Map.of(C, 30 * SECOND), 0);
    for (long second = 1; second <= 60; second++) {
      silence.tickAsFollower(second * SECOND, second * SECOND);
    }

    assertThat(silence.missingFor(1)).isEqualTo(Map.of(C, 32 * SECOND));
  }

  @Test
  void theLeaderGoesOnAndNoLongerNamesIt_itIsForgotten() {
    silence.told(Map.of(C, 30 * SECOND), 0);

    silence.tickAsFollower(/* quietNanos= */ 0, 3 * SECOND);

    assertThat(silence.silentFor(0)).isEmpty();
  }
}
