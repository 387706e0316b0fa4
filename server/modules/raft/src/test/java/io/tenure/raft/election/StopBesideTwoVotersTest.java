package io.tenure.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.RestartGate.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The voters are a and b, and b is asked to stop. */
class StopBesideTwoVotersTest {
  private static final ReplicaId A = new ReplicaId("a", 0);
  private static final ReplicaId B = new ReplicaId("b", 0);
  private static final ReplicaId C = new ReplicaId("c", 0);
  private static final List<ReplicaId> WANTED = List.of(A, B, C);

  private final OrderlyStop stop = new OrderlyStop(B);

  @Test
  void theThirdAnswersLaterThanThePartner_theStopWaitsUntilItVotes() {
    probeAndHear(A);
    assertThat(isReadyAmong(A, B)).isFalse();

    probeAndHear(C);

    assertThat(isReadyAmong(A, B)).isFalse();
    assertThat(isReadyAmong(A, B, C)).isTrue();
  }

  @Test
  void theThirdStaysSilent_theStopGoesOnAfterAFewProbes() {
    for (int probe = 0; probe < 5; probe++) {
      probeAndHear(A);
    }

    assertThat(isReadyAmong(A, B)).isTrue();
  }

  @Test
  void theOtherSurvivorIsStoppingToo_itDoesNotWaitForAChangeOfVoters() {
    probeAndHear(A);
    assertThat(isReadyAmong(A, B, C)).isFalse();

    stop.noticeFrom(A, 0);

    assertThat(isReadyAmong(A, B, C)).isTrue();
  }

  private void probeAndHear(ReplicaId peer) {
    stop.nextProbes(WANTED);
    stop.heard(peer);
  }

  private boolean isReadyAmong(ReplicaId... voters) {
    var own = new Standing(1, new Position(1, 5), List.of(voters), List.of());
    return stop.isReady(own, /* isSettled= */ true, WANTED, 0);
  }
}
