package io.tenure.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.Placement;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.election.RestartGate.Position;
import io.tenure.raft.election.RestartGate.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replica b starts. A standing reads: term, last log term and index, voters, old voters. */
class RestartGateTest {
  private static final Placement FOUNDED = new Placement(1, List.of("a", "b", "c"), true, 1);
  private static final Standing EMPTY = standing(0, 0, 0, "abc", "");

  private RestartGate gate = new RestartGate(id("b"), 100, FOUNDED, standing(2, 2, 10, "abc", ""));

  @Test
  void onePeerIsSilent_itWaitsAndNamesIt() {
    assertThat(gate.nextProbes()).containsExactly(id("a"), id("c"));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.isAdmitted()).isFalse();
    assertThat(gate.mayVote(9, new Position(9, 99))).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("from a,", "./tenure vouch");
  }

  @Test
  void bothPeersAreNoFurther_itIsAFullVoterInLaterTerms() {
    hear("a", standing(2, 2, 10, "abc", ""));
    hear("c", standing(5, 2, 9, "abc", ""));

    assertThat(gate.fencedTerm()).isEqualTo(5);
    assertThat(gate.mayVote(5, new Position(2, 10))).isFalse();
    assertThat(gate.mayVote(6, new Position(2, 10))).isTrue();
    assertThat(gate.mayStand()).isTrue();
    assertThat(gate.waitingFor()).isEmpty();
    assertThat(gate.nextProbes()).isEmpty();
  }

  @Test
  void aPeerIsFurther_itBacksNoOlderLog_itsOwnIncluded_untilItHasCaughtUp() {
    hear("a", standing(3, 3, 20, "abc", ""));
    hear("c", standing(3, 2, 30, "abc", ""));

    assertThat(gate.mayVote(4, new Position(2, 30))).isFalse();
    assertThat(gate.mayVote(4, new Position(3, 19))).isFalse();
    assertThat(gate.mayVote(4, new Position(3, 20))).isTrue();
    assertThat(gate.mayStand()).isFalse();
    assertThat(gate.waitingFor()).hasValue("Catching up to index 20.");

    gate.update(FOUNDED, standing(3, 3, 20, "abc", ""));
    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void answerCarriesAnotherNonce_itIsIgnored() {
    gate.heard(id("a"), 99, standing(2, 2, 10, "abc", ""));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.isAdmitted()).isFalse();
  }

  @Test
  void floorWasOnlyInAPeersMemory_aCompleteLaterRoundLowersIt_butNeverRaisesIt() {
    hear("a", standing(3, 3, 20, "abc", ""));
    hear("c", standing(3, 3, 15, "abc", ""));

    hear("c", standing(3, 3, 15, "abc", ""));
    assertThat(gate.mayVote(4, new Position(3, 15))).isFalse();
    hear("a", standing(3, 3, 14, "abc", ""));
    assertThat(gate.mayVote(4, new Position(3, 15))).isTrue();

    hear("a", standing(4, 4, 40, "abc", ""));
    hear("c", standing(4, 4, 40, "abc", ""));
    assertThat(gate.mayVote(4, new Position(3, 15))).isTrue();
  }

  @Test
  void oldDiskNamesOldPeers_itGoesByTheVotersOfTheHighestLog() {
    hear("a", standing(4, 4, 50, "abd", ""));
    hear("c", standing(2, 2, 10, "abc", ""));
    assertThat(gate.isAdmitted()).isFalse();
    assertThat(gate.nextProbes()).contains(id("d"));

    hear("d", standing(4, 4, 50, "abd", ""));
    assertThat(gate.isAdmitted()).isTrue();
  }

  @Test
  void deadPeerHasBeenReplaced_itIsNotWaitedFor() {
    hear("a", standing(4, 4, 50, "abd", ""));
    hear("d", standing(4, 4, 50, "abd", ""));

    assertThat(gate.isAdmitted()).isTrue();
  }

  @Test
  void votersAreChanging_bothSetsMustBeHeard() {
    hear("a", standing(4, 4, 50, "abd", "abc"));
    hear("d", standing(4, 4, 50, "abd", "abc"));

    assertThat(gate.waitingFor().orElseThrow()).contains("from c,");
  }

  @Test
  void newcomerReplacesADeadPeer_aQuorumOfTheVotersIsEnough() {
    Placement moved = new Placement(1, List.of("a", "b", "d"), true, 2);
    gate = new RestartGate(id("d"), 100, moved, standing(0, 0, 0, "abd", ""));

    hear("a", standing(2, 2, 10, "abc", ""));
    assertThat(gate.isAdmitted()).isFalse();
    hear("b", standing(2, 2, 10, "abc", ""));

    assertThat(gate.isAdmitted()).isTrue();
    assertThat(gate.mayStand()).isFalse();
  }

  @Test
  void allLogsAreEmpty_aNewGroupStarts() {
    gate = new RestartGate(id("b"), 100, new Placement(1, FOUNDED.members(), false, 1), EMPTY);
    hear("a", EMPTY);
    hear("c", EMPTY);

    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void allLogsAreEmpty_aFoundedGroupWaitsForALogOrTheOperator() {
    gate = new RestartGate(id("b"), 100, FOUNDED, EMPTY);
    hear("a", EMPTY);
    hear("c", EMPTY);
    assertThat(gate.waitingFor().orElseThrow()).contains("every replica's disk is empty");

    assertThat(gate.vouch()).isTrue();
    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void operatorVouchesAtOnce_peersThatAreOnlySlowStillSetTheFloor() {
    assertThat(gate.vouch()).isTrue();
    assertThat(gate.isAdmitted()).isFalse();
    hear("c", standing(3, 3, 20, "abc", ""));

    probeUntilOverdue();

    assertThat(gate.isAdmitted()).isTrue();
    assertThat(gate.mayVote(4, new Position(3, 19))).isFalse();
  }

  @Test
  void operatorVouchesWhileItIsMerelyCatchingUp_theFloorStays() {
    hear("a", standing(3, 3, 20, "abc", ""));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.vouch()).isFalse();
    probeUntilOverdue();

    assertThat(gate.mayStand()).isFalse();
  }

  @Test
  void floorsOnlyHolderIsGone_itSaysSo_andVouchingLowersTheFloor() {
    hear("a", standing(3, 3, 20, "abc", ""));
    hear("c", standing(2, 2, 10, "abc", ""));
    hear("c", standing(2, 2, 10, "abc", ""));
    probeUntilOverdue();
    assertThat(gate.waitingFor().orElseThrow()).contains("only a can", "./tenure vouch");

    assertThat(gate.vouch()).isTrue();

    assertThat(gate.mayStand()).isTrue();
    assertThat(gate.mayVote(3, new Position(2, 10))).isFalse();
  }

  @Test
  void peersNodeHasBeenGivenANewReplica_thatOneIsNoWitnessForTheOld() {
    gate = new RestartGate(id("b"), 100, FOUNDED, EMPTY);
    hear("c", standing(2, 2, 10, "abc", ""));
    hear("a#2", EMPTY);

    assertThat(gate.isAdmitted()).isFalse();
  }

  @Test
  void newcomerLaterHearsOnlyEmptyLogs_itKeepsItsFloor() {
    Placement moved = new Placement(1, List.of("d", "b", "c"), true, 2);
    gate = new RestartGate(id("d"), 100, moved, standing(0, 0, 0, "dbc", ""));
    hear("a", standing(2, 2, 10, "abc", ""));
    hear("b", standing(2, 2, 10, "abc", ""));

    // Now b's disk is emptied, and c has been cut off since the group was founded.
    hear("b", EMPTY);
    hear("c", EMPTY);

    assertThat(gate.mayStand()).isFalse();
  }

  @Test
  void onlyALearnerHasTheHighestLog_itSetsNoFloor() {
    hear("d", standing(2, 2, 20, "abc", ""));
    hear("a", standing(2, 2, 10, "abc", ""));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.mayStand()).isTrue();
  }

  private void hear(String peer, Standing standing) {
    gate.heard(id(peer), gate.nonce(), standing);
  }

  private void probeUntilOverdue() {
    for (int i = 0; i < RestartGate.PATIENCE_PROBES + 2; i++) {
      gate.nextProbes();
    }
  }

  private static Standing standing(long term, long logTerm, long index, String voters, String old) {
    return new Standing(term, new Position(logTerm, index), letters(voters), letters(old));
  }

  private static List<ReplicaId> letters(String word) {
    return word.chars().mapToObj(Character::toString).map(RestartGateTest::id).toList();
  }

  private static ReplicaId id(String text) {
    return ReplicaId.parse(text);
  }
}
