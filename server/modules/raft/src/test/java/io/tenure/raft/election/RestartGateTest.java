package io.tenure.raft.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.Placement;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.election.Testimony.Memory;
import io.tenure.wire.Terms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replica b starts. A standing reads: term, last log term and index, voters, old voters. */
class RestartGateTest {
  private static final Placement FOUNDED = new Placement(1, List.of("a", "b", "c"), true, 1);
  private static final Placement WITH_LEARNER =
      new Placement(
          1, FOUNDED.members(), true, 1, List.of("d"), Map.of("d", 0), 0, FOUNDED.timeouts());
  private static final Standing EMPTY = standing(0, 0, 0, "abc", "");

  private RestartGate gate = start("b", FOUNDED, standing(2, 2, 10, "abc", ""));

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

    gate.update(FOUNDED, restarted(standing(3, 3, 20, "abc", "")));
    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void itsLogReachesTheFloorInMemory_theFloorIsSyncedOnlyOnceThoseEntriesAre() {
    hear("a", standing(3, 3, 20, "abc", ""));
    hear("c", standing(3, 3, 20, "abc", ""));

    gate.update(FOUNDED, restarted(standing(3, 3, 20, "abc", "")));

    assertThat(gate.isFloorSynced(19, 20)).isFalse();
    assertThat(gate.isFloorSynced(20, 25)).isTrue();
  }

  @Test
  void answerCarriesAnotherNonce_itIsIgnored() {
    gate.heard(id("a"), 99, witness(standing(2, 2, 10, "abc", "")));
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
    gate = start("d", moved, standing(0, 0, 0, "abd", ""));

    hear("a", standing(2, 2, 10, "abc", ""));
    assertThat(gate.isAdmitted()).isFalse();
    hear("b", standing(2, 2, 10, "abc", ""));

    assertThat(gate.isAdmitted()).isTrue();
    assertThat(gate.mayStand()).isFalse();
  }

  @Test
  void allLogsAreEmpty_aNewGroupStarts() {
    gate = start("b", new Placement(1, FOUNDED.members(), false, 1), EMPTY);
    hear("a", EMPTY);
    hear("c", EMPTY);
    confirmMap();

    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void allLogsAreEmpty_aFoundedGroupWaitsForALogOrTheOperator() {
    gate = start("b", FOUNDED, EMPTY);
    hear("a", EMPTY);
    hear("c", EMPTY);
    assertThat(gate.waitingFor().orElseThrow()).contains("every replica's disk is empty");

    assertThat(vouch()).isTrue();
    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void aVoterAndALearnerAreSilent_aWordCountsOnlyIfItNamesBoth() {
    gate = start("b", WITH_LEARNER, EMPTY);
    hear("c", standing(2, 2, 10, "abc", ""));
    probeUntilOverdue();
    assertThat(gate.nodesAtStake()).containsExactly("a", "d");

    for (Set<String> tooFew : List.of(Set.<String>of(), Set.of("a"), Set.of("c", "d"))) {
      assertThat(gate.vouch(tooFew)).isFalse();
      probeUntilOverdue();
      assertThat(gate.isAdmitted()).isFalse();
    }

    assertThat(gate.vouch(Set.of("a", "d"))).isTrue();
    assertThat(gate.isAdmitted()).isTrue();
  }

  @Test
  void itLearnsOfASilentVoterAfterTheWord_thatOneMustBeNamedToo() {
    assertThat(gate.vouch(Set.of("a", "c"))).isTrue();
    hear("c", standing(3, 3, 20, "bcd", ""));
    probeUntilOverdue();

    assertThat(gate.isAdmitted()).isFalse();
    assertThat(gate.nodesAtStake()).containsExactly("d");

    gate.vouch(Set.of("d"));
    assertThat(gate.isAdmitted()).isTrue();
  }

  @Test
  void operatorVouchesAtOnce_peersThatAreOnlySlowStillSetTheFloor() {
    assertThat(vouch()).isTrue();
    assertThat(gate.isAdmitted()).isFalse();
    hear("c", standing(3, 3, 20, "abc", ""));

    probeUntilOverdue();

    assertThat(gate.isAdmitted()).isTrue();
    assertThat(gate.mayVote(gate.fencedTerm() + 1, new Position(3, 19))).isFalse();
    assertThat(gate.mayVote(gate.fencedTerm() + 1, new Position(3, 20))).isTrue();
    assertThat(gate.fencedTerm()).isGreaterThan(Terms.SKIPPED_BY_VOUCH);
  }

  @Test
  void operatorVouchesForADiskThatMissedAVouch_itSkipsFromTheTermInTheMap() {
    var vouchedBefore =
        new Placement(
            1,
            FOUNDED.members(),
            true,
            1,
            List.of(),
            "",
            Map.of(),
            0,
            1_900_000,
            FOUNDED.timeouts());
    gate = start("b", vouchedBefore, standing(2, 2, 10, "abc", ""));

    assertThat(vouch()).isTrue();
    probeUntilOverdue();

    assertThat(gate.fencedTerm()).isGreaterThanOrEqualTo(1_900_000 + Terms.SKIPPED_BY_VOUCH);
  }

  @Test
  void operatorVouchesWhileItIsMerelyCatchingUp_theFloorStays() {
    hear("a", standing(3, 3, 20, "abc", ""));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(vouch()).isFalse();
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

    assertThat(vouch()).isTrue();

    assertThat(gate.mayStand()).isTrue();
    assertThat(gate.mayVote(3, new Position(2, 10))).isFalse();
  }

  @Test
  void peersNodeHasBeenGivenANewReplica_thatOneIsNoWitnessForTheOld() {
    gate = start("b", FOUNDED, EMPTY);
    hear("c", standing(2, 2, 10, "abc", ""));
    hear("a#2", EMPTY);

    assertThat(gate.isAdmitted()).isFalse();
  }

  @Test
  void newcomerLaterHearsOnlyEmptyLogs_itKeepsItsFloor() {
    Placement moved = new Placement(1, List.of("d", "b", "c"), true, 2);
    gate = start("d", moved, standing(0, 0, 0, "dbc", ""));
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

  @Test
  void twoDisksAreFromBeforeTheFirstEntry_aFoundedGroupDoesNotStartAgainWithNothing() {
    gate = start("b", FOUNDED, EMPTY);
    hear("a", new Testimony(EMPTY, Memory.UNPROVEN, 0, Map.of()));
    hear("c", new Testimony(EMPTY, Memory.UNPROVEN, 0, Map.of()));

    assertThat(gate.waitingFor().orElseThrow()).contains("every replica's disk is empty");
  }

  @Test
  void aPeerHasRestartedToo_itWaitsForAConfirmedMap() {
    hear("a", restarted(standing(2, 2, 10, "abc", "")));
    assertThat(gate.askForMap()).isFalse();
    hear("c", standing(2, 2, 10, "abc", ""));
    assertThat(gate.waitingFor().orElseThrow()).contains("coordinators", "./tenure vouch");

    confirmMap();

    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void theConfirmedMapNamesAnotherMember_itIsHeard_andTheMapIsConfirmedAgain() {
    hear("a", restarted(standing(2, 2, 10, "abc", "")));
    hear("c", standing(2, 2, 10, "abc", ""));
    assertThat(gate.askForMap()).isTrue();
    Placement moved = new Placement(1, List.of("a", "b", "d"), true, 2);
    gate.update(moved, restarted(standing(2, 2, 10, "abc", "")));
    gate.mapConfirmed();
    assertThat(gate.waitingFor().orElseThrow()).contains("from d,");

    hear("d", standing(3, 3, 20, "abd", ""));
    assertThat(gate.isAdmitted()).isFalse();
    confirmMap();

    assertThat(gate.fencedTerm()).as("it skips the terms that may be forgotten").isEqualTo(1003);
    assertThat(gate.mayVote(1004, new Position(3, 19))).isFalse();
    assertThat(gate.mayVote(1004, new Position(3, 20))).isTrue();
  }

  @Test
  void thePeersAreLetInFirstAndElectALeader_itSkipsNoFurtherThanTheyDid() {
    hear("a", restarted(standing(2, 2, 10, "abc", "")));
    hear("c", restarted(standing(2, 2, 10, "abc", "")));
    hear("a", standing(1003, 1003, 11, "abc", ""));

    confirmMap();

    assertThat(gate.fencedTerm()).isEqualTo(1003);
  }

  @Test
  void oneOfTwoVoters_aWitnessIsEnough_butARestartedPartnerIsNot() {
    gate = start("b", FOUNDED, standing(2, 2, 10, "ab", ""));
    hear("a", restarted(standing(2, 2, 10, "ab", "")));
    probeUntilOverdue();
    assertThat(gate.waitingFor().orElseThrow()).contains("from c,", "./tenure vouch");

    hear("a", standing(2, 2, 10, "ab", ""));

    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void aPeerIsHalfRefilledAndThisDiskIsEmpty_itWaitsForADisk() {
    gate = start("b", FOUNDED, EMPTY);
    hear("a", new Testimony(standing(2, 2, 10, "abc", ""), Memory.EMPTIED, 0, Map.of()));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("disks of a and b", "./tenure vouch");
  }

  /** This disk is from before c got its vote back, and a has lost its own. */
  @Test
  void aMemberThatThisLogLeavesOutHasSetAHigherLogAside_itWaitsForThoseEntries() {
    gate = start("b", FOUNDED, standing(2, 2, 10, "ab", ""));
    Optional<Position> formerLog = Optional.of(new Position(2, 20));
    hear("a", EMPTY);
    hear("c", new Testimony(EMPTY, Memory.EMPTIED, 0, 0, Map.of(), formerLog));

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitsForLostLogs()).isTrue();

    gate.update(FOUNDED, restarted(standing(2, 2, 20, "abc", "")));
    confirmMap();
    assertThat(gate.mayStand()).isTrue();
  }

  /** The move from a to d was called off after d had become a voter. */
  @Test
  void aReplicaOnItsWayOutHasSetAHigherLogAside_itWaitsForThoseEntries() {
    Placement calledOff =
        new Placement(
            1, FOUNDED.members(), true, 3, List.of(), Map.of("d", 1), 1, FOUNDED.timeouts());
    gate = start("b", calledOff, standing(2, 2, 10, "abc", ""));
    Optional<Position> formerLog = Optional.of(new Position(2, 20));
    hear("a", EMPTY);
    hear("c", standing(2, 2, 10, "abc", ""));
    var leaving = new Testimony(EMPTY, Memory.EMPTIED, 0, 0, Map.of(), formerLog);
    gate.heard(new ReplicaId("d", 1), gate.nonce(), leaving);

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitsForLostLogs()).isTrue();
  }

  @Test
  void aLearnerKnowsOfCommitsThatNoVoterHas_itStaysShut() {
    hear("d", new Testimony(standing(2, 2, 20, "abc", ""), Memory.COMPLETE, 20, Map.of()));
    hear("a", restarted(standing(2, 2, 10, "abc", "")));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("up to index 20 were committed");
  }

  @Test
  void theThirdKnowsOfCommitsThatNeitherOfTwoVotersHas_itsLogIsNoRemedy() {
    gate = start("b", FOUNDED, standing(2, 2, 10, "ab", ""));
    hear("c", new Testimony(standing(2, 2, 20, "ab", ""), Memory.UNPROVEN, 20, Map.of()));
    hear("a", EMPTY);

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("up to index 20 were committed");
  }

  @Test
  void theThirdKnowsOfCommitsInALaterTerm_aLongTailOfAnEarlierTermIsNoRemedy() {
    gate = start("b", FOUNDED, standing(2, 2, 30, "abc", ""));
    hear("c", hasCommitted(standing(3, 3, 20, "ab", "")));
    hear("a", EMPTY);

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("up to index 20 were committed");
  }

  @Test
  void aLearnerKnowsOfCommitsInALaterTerm_aLongTailOfAnEarlierTermIsNoRemedy() {
    hear("d", hasCommitted(standing(3, 3, 8, "abc", "")));
    hear("a", restarted(standing(2, 2, 10, "abc", "")));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.askForMap()).isFalse();
  }

  @Test
  void twoVotersAreEmptied_andTheThirdKnowsOfCommitsBeyondTheLogThatWasSetAside_itStaysShut() {
    gate = start("b", FOUNDED, EMPTY);
    Optional<Position> formerLog = Optional.of(new Position(2, 10));
    hear("c", hasCommitted(standing(2, 2, 20, "ab", "")));
    hear("a", new Testimony(EMPTY, Memory.EMPTIED, 0, 0, Map.of(), formerLog));

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("up to index 20 were committed");
  }

  @Test
  void theThirdIsAheadOfBothButKnowsOfNoCommits_itWaitsForTheDiskThatWasEmptied() {
    gate = start("b", FOUNDED, standing(2, 2, 10, "ab", ""));
    hear("c", restarted(standing(2, 2, 20, "ab", "")));
    hear("a", EMPTY);

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("disks of a,");
  }

  @Test
  void onlyTheThirdHasItsFloor_itSendsTheOperatorThere() {
    gate = start("b", FOUNDED, standing(2, 2, 10, "ab", ""));
    hear("c", hasCommitted(standing(2, 2, 20, "ab", "")));
    hear("a", EMPTY);

    vouch();

    assertThat(gate.waitingFor().orElseThrow())
        .contains("only c can", "vouch there", "start every voter");
  }

  @Test
  void operatorVouchesWhileALogThatWasSetAsideIsPassedOn_itGoesOnOnlyOnceThatHasEnded() {
    hear(
        "a",
        new Testimony(EMPTY, Memory.EMPTIED, 0, 0, Map.of(), Optional.of(new Position(2, 999))));
    assertThat(vouch()).isTrue();

    for (int index = 11; index <= 100; index++) {
      hear("c", standing(2, 2, index, "abc", ""));
      gate.nextProbes();
    }
    assertThat(gate.waitingFor().orElseThrow()).contains("that a set aside");

    hear("a", lender(Set.of(new Position(2, 99), new Position(2, 10))));
    probeUntilLendingHasStalled();
    assertThat(gate.isAdmitted()).isFalse();
    hear("a", lender(Set.of(new Position(2, 100), new Position(2, 10))));
    assertThat(gate.floor()).isEqualTo(new Position(2, 100));
  }

  @Test
  void operatorVouchesWhileALogIsPassedOn_andItsReceiverPauses_itWaits() {
    hear("a", lender(Set.of()));
    hear("c", standing(2, 2, 100, "abc", ""));

    vouch();
    probeUntilLendingHasStalled();

    assertThat(gate.isAdmitted()).isFalse();
    hear("c", standing(2, 2, 999, "abc", ""));
    assertThat(gate.floor()).isEqualTo(new Position(2, 999));
  }

  @Test
  void theReceiverOfALogIsGone_onlyAWordThatTheGateHasAskedForGivesTheRestUp() {
    hear("a", lender(Set.of()));
    hear("c", standing(2, 2, 100, "abc", ""));
    probeUntilLendingHasStalled();

    vouch();
    vouch();
    assertThat(gate.waitingFor().orElseThrow()).doesNotContain("vouch");
    probeUntilLendingHasStalled();
    assertThat(gate.waitingFor().orElseThrow()).contains("./tenure vouch again");

    vouch();
    assertThat(gate.floor()).isEqualTo(new Position(2, 100));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void operatorVouchesWhileALogIsPassedOn_andOneOfTheTwoRestarts_itWaits(String restarting) {
    Standing own = standing(2, 2, 10, "abc", "");
    Map<ReplicaId, Long> before = Map.of(id("a"), 1L, id("b"), 1L, id("c"), 1L);
    gate.update(FOUNDED, new Testimony(own, Memory.UNPROVEN, 0, before));
    hear("a", new Testimony(EMPTY, Memory.EMPTIED, 0, 0, before, lender(Set.of()).formerLog()));
    hear("c", new Testimony(standing(2, 2, 100, "abc", ""), Memory.UNPROVEN, 0, before));
    vouch();
    probeUntilOverdue();

    Map<ReplicaId, Long> after = new HashMap<>(before);
    after.put(id(restarting), 2L);
    gate.update(FOUNDED, new Testimony(own, Memory.UNPROVEN, 0, after));
    probeUntilLendingHasStalled();

    assertThat(gate.waitingFor().orElseThrow()).contains("from " + restarting + ",");
  }

  @Test
  void oneOfTwoVotersIsVouchedForWithoutItsPartner_theThirdsLogIsStillItsFloor() {
    gate = start("b", FOUNDED, EMPTY);
    hear("c", hasCommitted(standing(2, 2, 20, "ab", "")));

    vouch();
    probeUntilOverdue();

    assertThat(gate.floor()).isEqualTo(new Position(2, 20));
  }

  /** The voters are a and b, and c is the third. Each case names the members that the map wants. */
  @ParameterizedTest
  @CsvSource({"bcd, a, ''", "abd, c, ''", "abd, c, c"})
  void oneOfTwoVotersIsVouchedForDuringAMove_theThirdsLogIsStillItsFloor(
      String members, String leaving, String learners) {
    gate = start("b", moving(members, leaving, learners), EMPTY);
    hear("c", hasCommitted(standing(2, 2, 20, "ab", "")));
    hear("d", EMPTY);

    vouch();
    probeUntilOverdue();

    assertThat(gate.floor()).isEqualTo(new Position(2, 20));
  }

  @ParameterizedTest
  @CsvSource({"bcd, a, ''", "abd, c, ''", "abd, c, c"})
  void twoVotersHaveOldDisksDuringAMove_theThirdsLogIsTheirFloor(
      String members, String leaving, String learners) {
    gate = start("b", moving(members, leaving, learners), standing(2, 2, 10, "ab", ""));
    hear("a", restarted(standing(2, 2, 10, "ab", "")));
    hear("d", EMPTY);
    assertThat(gate.waitingFor().orElseThrow()).contains("from c,");
    hear("c", restarted(standing(2, 2, 20, "ab", "")));

    confirmMap();

    assertThat(gate.floor()).isEqualTo(new Position(2, 20));
  }

  @Test
  void oneOfThreeVotersIsVouchedFor_andANewcomerHasTheHighestLog_thatIsItsFloor() {
    gate = start("b", moving("bcd", "a", ""), EMPTY);
    hear("c", standing(2, 2, 10, "abc", ""));
    hear("d", hasCommitted(standing(2, 2, 20, "abc", "")));

    vouch();
    probeUntilOverdue();

    assertThat(gate.floor()).isEqualTo(new Position(2, 20));
  }

  @Test
  void aVoterIsVouchedFor_andALearnerHasTheOnlyCopy_itWaitsUntilAVoterHasThat() {
    assertThatItWaitsForTheOnlyCopy(WITH_LEARNER, standing(2, 2, 20, "abc", ""));
  }

  @Test
  void aVoterIsVouchedFor_andAReplicaInNeitherSetHasTheOnlyCopy_itWaitsUntilAVoterHasThat() {
    assertThatItWaitsForTheOnlyCopy(moving("abd", "c", ""), standing(2, 2, 20, "ab", "abc"));
  }

  private void assertThatItWaitsForTheOnlyCopy(Placement placement, Standing ofD) {
    vouchBesideTheOnlyCopy(placement, hasCommitted(ofD));
    assertThat(gate.waitingFor().orElseThrow()).contains("d has entries up to index 20");

    hear("a", hasCommitted(ofD));
    assertThat(gate.floor()).isEqualTo(new Position(2, 20));
  }

  @Test
  void aLearnerHasTheOnlyCopy_onlyAWordAfterItHasFallenSilentGivesThatUp() {
    Testimony ofD = hasCommitted(standing(2, 2, 20, "abc", ""));
    vouchBesideTheOnlyCopy(WITH_LEARNER, ofD);
    probeUntilLendingHasStalled();
    hear("d", ofD);
    probeUntilOverdue();
    vouch();
    assertThat(gate.waitingFor().orElseThrow()).contains("stop that node");

    probeUntilLendingHasStalled();
    assertThat(gate.waitingFor().orElseThrow()).contains("./tenure vouch again");

    vouch();
    assertThat(gate.floor()).isEqualTo(new Position(2, 10));
  }

  @Test
  void theLearnerWithTheOnlyCopyFellSilentBeforeTheFirstWord_theOperatorIsStillToldOfIt() {
    gate = start("b", WITH_LEARNER, EMPTY);
    hear("d", hasCommitted(standing(2, 2, 20, "abc", "")));
    hear("a", EMPTY);
    hear("c", standing(2, 2, 10, "abc", ""));
    probeUntilLendingHasStalled();

    vouch();

    assertThat(gate.waitingFor().orElseThrow()).contains("d has entries", "silent");
  }

  @Test
  void theLearnerWithTheOnlyCopyRestarts_itIsWaitedForUnlessItsDiskIsEmpty() {
    Standing ofD = standing(2, 2, 20, "abc", "");
    vouchBesideTheOnlyCopy(
        WITH_LEARNER, new Testimony(ofD, Memory.COMPLETE, 20, Map.of(id("d"), 1L)));

    gate.update(WITH_LEARNER, new Testimony(EMPTY, Memory.EMPTIED, 0, Map.of(id("d"), 2L)));
    assertThat(gate.isAdmitted()).isFalse();

    hear("d", EMPTY);
    assertThat(gate.floor()).isEqualTo(new Position(2, 10));
  }

  @Test
  void aLearnerHasATailThatTwoEmptiedVotersMayHaveCommitted_aWordWaits() {
    vouchBesideTheOnlyCopy(WITH_LEARNER, witness(standing(2, 2, 20, "abc", "")));

    assertThat(gate.waitingFor().orElseThrow()).contains("d has entries up to index 20");
  }

  /** The leader a is gone for good, and b has restarted. */
  @ParameterizedTest
  @CsvSource({"10", "11"})
  void aLearnerIsAheadOfTwoVotersThatHaveTheirDisks_aWordWaitsUntilItHasLentItsEntries(
      long committedIndex) {
    gate = start("b", WITH_LEARNER, standing(2, 2, 10, "abc", ""));
    hear("c", restarted(standing(2, 2, 10, "abc", "")));
    Standing ofD = standing(2, 2, 20, "abc", "");
    hear("d", new Testimony(ofD, Memory.COMPLETE, committedIndex, Map.of()));

    assertThat(gate.loanToAskOf("d")).isEmpty();

    vouch();
    probeUntilOverdue();

    assertThat(gate.isAdmitted()).isFalse();
    assertThat(gate.loanToAskOf("c")).isEmpty();
    assertThat(gate.loanToAskOf("d").orElseThrow().getBorrower()).isEqualTo("b");
    gate.update(WITH_LEARNER, restarted(ofD));
    assertThat(gate.isAdmitted()).isTrue();
  }

  private void vouchBesideTheOnlyCopy(Placement placement, Testimony ofD) {
    gate = start("b", placement, EMPTY);
    hear("d", ofD);
    hear("a", EMPTY);
    hear("c", standing(2, 2, 10, "abc", ""));

    vouch();
    assertThat(gate.isAdmitted()).isFalse();
  }

  @Test
  void aNewcomerKnowsOfCommitsThatNoneOfThreeVotersHas_itsLogIsNoRemedy() {
    gate = start("b", moving("bcd", "a", ""), standing(2, 2, 10, "abc", ""));
    hear("a", restarted(standing(2, 2, 10, "abc", "")));
    hear("c", standing(2, 2, 10, "abc", ""));
    hear("d", hasCommitted(standing(2, 2, 20, "abc", "")));

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.waitingFor().orElseThrow()).contains("up to index 20 were committed");
  }

  @Test
  void oneOfThreeDisksIsLostInAPowerCut_andANewcomerHasATail_noOperatorIsNeeded() {
    gate = start("b", moving("bcd", "a", ""), standing(2, 2, 10, "abc", ""));
    hear("a", EMPTY);
    hear("c", restarted(standing(2, 2, 10, "abc", "")));
    hear("d", restarted(standing(2, 2, 20, "abc", "")));

    confirmMap();

    assertThat(gate.floor()).isEqualTo(new Position(2, 20));
  }

  @Test
  void twoOfThreeVotersAreWitnesses_aNewcomersTailSetsNoFloor() {
    gate = start("b", moving("bcd", "a", ""), standing(2, 2, 10, "abc", ""));
    hear("d", standing(2, 2, 20, "abc", ""));
    hear("a", standing(2, 2, 10, "abc", ""));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.mayStand()).isTrue();
  }

  @Test
  void aPeerThatWasGivenUpHasAnsweredSince_theFloorIsNotLoweredWithoutIt() {
    Optional<Position> formerLog = Optional.of(new Position(2, 20));
    hear("a", new Testimony(EMPTY, Memory.EMPTIED, 0, 0, Map.of(), formerLog));
    vouch();
    probeUntilOverdue();
    hear("c", restarted(standing(2, 2, 20, "abc", "")));
    assertThat(gate.floor()).isEqualTo(new Position(2, 20));

    hear("a", new Testimony(EMPTY, Memory.UNPROVEN, 0, Map.of()));

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.floor()).isEqualTo(new Position(2, 20));
  }

  @Test
  void theHolderOfACommittedFloorComesBackOld_theFloorStays() {
    hear("a", new Testimony(standing(2, 2, 20, "abc", ""), Memory.COMPLETE, 20, Map.of()));
    hear("c", standing(2, 2, 10, "abc", ""));

    hear("a", restarted(standing(2, 2, 10, "abc", "")));
    hear("c", standing(2, 2, 10, "abc", ""));

    assertThat(gate.askForMap()).isFalse();
    assertThat(gate.mayVote(3, new Position(2, 10))).isFalse();
  }

  @Test
  void peersDisagreeOnWhichProcessIsC_itWaitsUntilTheyAgree() {
    Standing same = standing(2, 2, 10, "abc", "");
    Map<ReplicaId, Long> first = Map.of(id("a"), 1L, id("b"), 1L, id("c"), 1L);
    Map<ReplicaId, Long> second = Map.of(id("a"), 1L, id("b"), 1L, id("c"), 2L);
    gate.update(FOUNDED, new Testimony(same, Memory.UNPROVEN, 0, first));
    hear("c", new Testimony(same, Memory.COMPLETE, 0, first));

    gate.update(FOUNDED, new Testimony(same, Memory.UNPROVEN, 0, second));
    hear("a", new Testimony(same, Memory.COMPLETE, 0, second));
    assertThat(gate.waitingFor().orElseThrow()).contains("from c,");

    hear("c", new Testimony(same, Memory.COMPLETE, 0, second));
    assertThat(gate.mayStand()).isTrue();
  }

  private static Placement moving(String members, String leaving, String learners) {
    return new Placement(
        1,
        letters(members).stream().map(ReplicaId::node).toList(),
        true,
        2,
        letters(learners).stream().map(ReplicaId::node).toList(),
        leaving,
        Map.of(leaving, 0),
        0,
        0,
        FOUNDED.timeouts());
  }

  private static RestartGate start(String self, Placement placement, Standing own) {
    return new RestartGate(id(self), 100, placement, restarted(own));
  }

  /** The peer has been running all along, unless its log is empty. */
  private void hear(String peer, Standing standing) {
    hear(peer, standing.log().equals(Position.EMPTY) ? restarted(standing) : witness(standing));
  }

  private void hear(String peer, Testimony testimony) {
    gate.heard(id(peer), gate.nonce(), testimony);
  }

  private boolean vouch() {
    return gate.vouch(Set.copyOf(gate.nodesAtStake()));
  }

  private void confirmMap() {
    assertThat(gate.askForMap()).isTrue();
    gate.mapConfirmed();
  }

  private static Testimony witness(Standing standing) {
    return new Testimony(standing, Memory.COMPLETE, 0, Map.of());
  }

  /** The peer has restarted, and knows that all of its log is committed. */
  private static Testimony hasCommitted(Standing standing) {
    Position log = standing.log();
    return new Testimony(
        standing, Memory.UNPROVEN, log.index(), log.term(), Map.of(), Optional.empty());
  }

  private static Testimony restarted(Standing standing) {
    Memory memory = standing.log().equals(Position.EMPTY) ? Memory.EMPTIED : Memory.UNPROVEN;
    return new Testimony(standing, memory, 0, Map.of());
  }

  private static Testimony lender(Set<Position> unmetLogs) {
    Optional<Position> formerLog = Optional.of(new Position(2, 999));
    return new Testimony(EMPTY, Memory.EMPTIED, 0, 0, Map.of(), formerLog, unmetLogs);
  }

  private void probeUntilLendingHasStalled() {
    for (int probe = 0; probe < 2 * RestartGate.LENDING_PATIENCE_PROBES; probe++) {
      gate.nextProbes();
    }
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
