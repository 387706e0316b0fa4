package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.RaftMessage.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PeerAnswersTest {
  private static final ReplicaId HOME = new ReplicaId("home", 0);
  private static final ReplicaId NEAR = new ReplicaId("near", 0);

  private final PeerAnswers peers = new PeerAnswers(new ReplicaId("far", 0), 1, 0, 0);
  private long nowNanos;
  private long ownErrandMillis;
  private long peersErrandMillis;
  private Map<ReplicaId, Integer> roundTripMillis = Map.of();

  @Test
  void homeIsSilent_theNextBestIsTheSuccessor() {
    assertThat(successorAfterSeconds(3, Map.of(NEAR, true))).contains(NEAR);
  }

  @Test
  void homeHasJustReturned_theLeaderWaitsForItAndHandsOverOnlyOnce() {
    assertThat(successorAfterSeconds(4, Map.of(HOME, false, NEAR, true))).isEmpty();
    assertThat(successorAfterSeconds(3, Map.of(HOME, true, NEAR, true))).contains(HOME);
  }

  @Test
  void homeAnswersButStaysUnfit_theNextBestIsTheSuccessorAfterAll() {
    assertThat(successorAfterSeconds(11, Map.of(HOME, false, NEAR, true))).contains(NEAR);
  }

  @Test
  void homeIsFitButFarSlower_itGetsTheLeadOnlyOnceItIsQuick_orTheLeaderIsSlowToo() {
    ownErrandMillis = 5;
    peersErrandMillis = 160;
    assertThat(successorAfterSeconds(20, Map.of(HOME, true, NEAR, true))).isEmpty();
    ownErrandMillis = 60;
    assertThat(successorAfterSeconds(1, Map.of(HOME, true, NEAR, true))).contains(HOME);
    ownErrandMillis = 5;
    peersErrandMillis = 20;
    assertThat(successorAfterSeconds(1, Map.of(HOME, true, NEAR, true))).contains(HOME);
  }

  @Test
  void theLeaderIsSlow_theBestPeerIsItsSuccessor_unlessThatIsSlowToo() {
    assertThat(successorByErrandMillis(50, 3, 3)).contains(HOME);
    assertThat(successorByErrandMillis(50, 30, 3)).contains(HOME);
    assertThat(successorByErrandMillis(400, 90, 3)).contains(NEAR);
    assertThat(successorByErrandMillis(400, 0, 3)).contains(NEAR);
  }

  @Test
  void noPeerIsFarQuicker_orTheLeaderIsNotSlow_thereIsNoSuccessor() {
    assertThat(successorByErrandMillis(400, 150, 110)).isEmpty();
    assertThat(successorByErrandMillis(30, 1, 1)).isEmpty();
    assertThat(successorByErrandMillis(400, 0, 0)).isEmpty();
  }

  @Test
  void onlyTheFartherPeerIsQuick_itIsTheSuccessorIfThatSavesMoreThanItsDistance_orNoOtherCanLead() {
    roundTripMillis = Map.of(HOME, 30, NEAR, 150);

    assertThat(successorByErrandMillis(56, 50, 12)).isEmpty();
    assertThat(successorByErrandMillis(200, 50, 12)).contains(NEAR);
    assertThat(successorByErrandMillis(56, 0, 12)).contains(NEAR);
  }

  private Optional<ReplicaId> successorByErrandMillis(long own, long home, long near) {
    Answer.Builder fit = Answer.newBuilder().setFitToLead(true);
    peers.heard(HOME, fit.setErrandNanos(Duration.ofMillis(home).toNanos()).build(), nowNanos);
    peers.heard(NEAR, fit.setErrandNanos(Duration.ofMillis(near).toNanos()).build(), nowNanos);
    return peers.quickerSuccessor(
        Duration.ofMillis(own).toNanos(),
        List.of(HOME, NEAR),
        it -> Duration.ofMillis(roundTripMillis.getOrDefault(it, 0)).toNanos(),
        nowNanos);
  }

  private Optional<ReplicaId> successorAfterSeconds(int seconds, Map<ReplicaId, Boolean> fitness) {
    for (int probe = 0; probe < 4 * seconds; probe++) {
      nowNanos += Duration.ofMillis(250).toNanos();
      fitness.forEach(
          (peer, isFit) ->
              peers.heard(
                  peer,
                  Answer.newBuilder()
                      .setFitToLead(isFit)
                      .setErrandNanos(millis(peersErrandMillis))
                      .build(),
                  nowNanos));
    }
    return peers.bestSuccessor(
        List.of(HOME, NEAR), _ -> false, () -> millis(ownErrandMillis), _ -> millis(30), nowNanos);
  }

  private static long millis(long millis) {
    return Duration.ofMillis(millis).toNanos();
  }
}
