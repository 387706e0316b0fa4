package io.tenure.raft.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The replica last heard its leader, a, at the time 0. */
class SilentVotersTest {
  private static final ReplicaId A = new ReplicaId("a", 0);
  private static final ReplicaId B = new ReplicaId("b", 0);

  private final SilentVoters silence = new SilentVoters(MILLISECONDS.toNanos(1000), 0);
  private int nowMillis;

  @BeforeEach
  void followA() {
    silence.followed(A, 0);
  }

  @Test
  void theLeaderIsLost_itsSilenceCountsFromTheLoss() {
    beLeaderlessUntil(1400);
    leadUntil(7200);

    assertThat(silence.missingFor(0)).isEqualTo(Map.of(A, MILLISECONDS.toNanos(7200)));
  }

  @Test
  void theSuccessorHandsOverBeforeItHasNamedTheLostLeader_theCountGoesOn() {
    beLeaderlessUntil(1400);
    followBUntil(2000);
    leadUntil(7200);

    assertThat(silence.missingFor(0)).isEqualTo(Map.of(A, MILLISECONDS.toNanos(7200)));
  }

  @Test
  void theSuccessorMissesNobody_theFormerLeaderIsNotSilent() {
    followBUntil(2500);

    assertThat(silence.missingFor(0)).isEmpty();
  }

  @Test
  void nobodyHasLedForAMinute_onlyOneElectionCounts() {
    beLeaderlessUntil(60_000);
    leadUntil(60_100);

    assertThat(silence.missingFor(0)).isEqualTo(Map.of(A, MILLISECONDS.toNanos(3000)));
  }

  private void beLeaderlessUntil(int millis) {
    tickUntil(millis, nanos -> silence.tickAsFollower(/* quietNanos= */ nanos, nanos));
  }

  private void followBUntil(int millis) {
    tickUntil(
        millis,
        nanos -> {
          silence.followed(B, nanos);
          silence.tickAsFollower(/* quietNanos= */ 0, nanos);
        });
  }

  private void leadUntil(int millis) {
    tickUntil(millis, nanos -> silence.tick(List.of(A), nanos));
  }

  private void tickUntil(int millis, LongConsumer tick) {
    while (nowMillis < millis) {
      nowMillis += 100;
      tick.accept(MILLISECONDS.toNanos(nowMillis));
    }
  }
}
