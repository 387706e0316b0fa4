package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A group that goes on with a and b while c is away. */
@Execution(ExecutionMode.CONCURRENT)
class TwoVotersTest {
  private static final Duration SHRINK_AFTER = Duration.ofSeconds(3);

  private Group group;

  @BeforeEach
  void found(@TempDir Path root) {
    group = new Group(root);
    group.shrinkAfter = SHRINK_AFTER;
    group.found();
    group.write("a", 3);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void eitherSurvivorRestarts_theGroupGoesOnWithoutAnOperator() {
    loseC();

    group.coordinators = new CompletableFuture<>();

    for (String restarted : List.of("b", "a")) {
      group.stop(restarted);
      group.start(restarted);
      group.write(group.awaitLeader("a"), 1);
      group.awaitAllSavedOn("a", "b");
      awaitLetIn("a", "b");
    }
  }

  /** The leads are shorter than the wait, so no leader could count all of it by itself. */
  @Test
  void theLeadKeepsMovingWhileTheThirdIsSilent_theGroupStillGoesOnWithTwo(@TempDir Path root) {
    group.close();
    group = new Group(root);
    group.shrinkAfter = Duration.ofSeconds(12);
    group.found();
    awaitLetIn("a", "b", "c");
    group.stop("c");

    String leader = "a";
    for (int moves = 0; group.status(leader).voters().size() != 2; moves++) {
      assertThat(moves).as("moves of the lead").isLessThan(15);
      String next = leader.equals("a") ? "b" : "a";
      group.remap(next, leader, "c");
      group.tell("a", "b");
      leader = group.awaitLeader(next);
      await().pollDelay(Duration.ofSeconds(4)).until(() -> true);
    }

    assertThat(group.status(leader).voters()).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void bothSurvivorsRestart_theyWaitForTheThird_andThenNeedNoOperator() {
    loseC();

    group.stop("a", "b");
    group.start("a", "b");

    group.awaitWaitingFor("a", "Waiting to hear from c,");
    assertNobodyLeads("a", "b");
    group.start("c");
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void bothSurvivorsRestart_andTheThirdIsGoneForGood_vouchingEndsTheWait() {
    loseC();
    group.stop("a", "b");
    group.start("a", "b");
    group.awaitWaitingFor("a", "Waiting to hear from c,");

    assertThat(group.vouch("a")).containsExactly(group.id);

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "b");
  }

  @Test
  void survivorsComeBackOldAndThenEmpty_nothingIsLost() throws IOException {
    group.stop("a");
    group.backUp("a");
    group.start("a");
    group.awaitLeader("a");
    loseC();

    group.stop("a");
    group.rollBack("a");
    group.start("a");
    group.write(group.awaitLeader("a"), 1);
    group.stop("b");
    group.wipe("b");
    group.start("b");

    group.write("a", 1);
    group.awaitAllSavedOn("a", "b");
  }

  @Test
  void theThirdReturns_itVotesAgain_andTheGroupCanLoseASurvivor() {
    loseC();
    group.writePastCheckpoints("a", 3);

    group.start("c");
    await().until(() -> group.status("c").admitted());
    group.stop("a");

    group.write(group.awaitLeader("b", "c"), 1);
    group.awaitAllSavedOn("b", "c");
  }

  @Test
  void theThirdReturnsWithAnEmptyDisk_itVotesAgain_andTheGroupCanLoseASurvivor()
      throws IOException {
    loseC();
    group.wipe("c");

    group.start("c");
    awaitVoters("a", "a", "b", "c");
    awaitLetIn("c");
    group.stop("a");

    group.write(group.awaitLeader("b", "c"), 1);
    group.awaitAllSavedOn("b", "c");
  }

  @Test
  void theThirdWasOnlyCutOff_itSaysThatItHasNoVoteBeforeItsLogDoes() {
    group.network.isolate("c");
    awaitVoters("a", "a", "b");

    group.network.cutOneWay("c", "a");
    group.network.rejoin("c");

    group.awaitWaitingFor("c", "gets its vote back");
    assertThat(group.status("c").admitted()).isFalse();
  }

  @Test
  void aDiskFromTheTimeOfTwoVoters_waitsForTheThirdOnceThatVotesAgain() throws IOException {
    loseC();
    group.stop("a");
    group.backUp("a");
    group.start("a", "c");
    awaitVoters("a", "a", "b", "c");
    group.network.isolate("b");
    group.write("a", 3);

    group.stop("a");
    group.network.isolate("c");
    group.network.rejoin("b");
    group.rollBack("a");
    group.start("a");

    assertNobodyLeads("a", "b");
    group.awaitWaitingFor("a", "Waiting to hear from c,");
    group.network.rejoin("c");
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void bothDisksAreFromTheTimeOfTwoVoters_theyWaitForTheThird_whichSetsThemRight()
      throws IOException {
    loseC();
    group.stop("a", "b");
    group.backUp("a");
    group.backUp("b");
    group.start("a", "b", "c");
    awaitVoters("a", "a", "b", "c");
    group.write("a", 3);
    group.awaitAllSavedOn("c");

    group.stop("a", "b", "c");
    group.rollBack("a");
    group.rollBack("b");
    group.start("a", "b");

    assertNobodyLeads("a", "b");
    group.start("c");
    group.awaitAllSavedOn("a", "b", "c");
  }

  @Test
  void aVoterOnlyAnswersProbes_itKeepsItsVote() {
    group.stop("c");
    group.network.cutOneWay("b", "c");
    group.start("c");
    group.awaitWaitingFor("c", "Waiting to hear from b,");

    await()
        .during(SHRINK_AFTER.multipliedBy(2))
        .failFast(() -> group.status("a").voters().size() == 2)
        .until(() -> group.status("a").voters().size() == 3);
  }

  @Test
  void theMapSeatsANewReplica_itBecomesTheThirdVoter() {
    loseC();

    group.remap("a", "b", "d");
    group.tell("a", "b");
    group.start("d");

    awaitVoters("a", "a", "b", "d");
    group.awaitAllSavedOn("d");
  }

  @Test
  void theMapReplacesOneOfTheTwo_theVotersStayAsTheyAre() {
    loseC();

    group.remap("a", "d", "c");
    group.tell("a", "b");
    group.start("c", "d");
    group.awaitWaitingFor("c", "Catching up");
    group.awaitWaitingFor("d", "Catching up");

    await()
        .during(SHRINK_AFTER)
        .failFast(() -> !group.status("a").voters().contains("b"))
        .until(() -> group.status("a").revision() == 1);
  }

  @Test
  void aSurvivorIsLostForGood_vouchingLetsTheOtherGoOn_butNeverAlone() {
    loseC();
    group.stop("b");
    group.awaitWaitingFor("a", "The only other voter, b, is silent");

    assertThat(group.vouch("a")).containsExactly(group.id);
    assertNobodyLeads("a");
    group.start("c");

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "c");
  }

  @Test
  void theLoneSurvivorHasRestartedToo_itWaits_andOneVouchIsEnough() {
    loseC();
    group.stop("a", "b");
    group.start("b", "c");
    group.awaitWaitingFor("b", "Waiting to hear from a,");
    assertNobodyLeads("b", "c");

    assertThat(group.vouch("b")).containsExactly(group.id);

    group.write(group.awaitLeader("b"), 1);
    group.awaitAllSavedOn("b", "c");
  }

  @Test
  void theLostVoterHasSentTheThirdMoreThanTheSurvivor_theyGoOnOnlyAtAnOperatorsWord() {
    loseC();
    group.awaitAllSavedOn("b");
    group.network.tamperByRoute(
        (route, message) -> route.to().equals("b") ? withoutEntries(message) : message);
    group.start("c");
    long shared = group.insides("b").orElseThrow().lastWrittenIndex();
    await()
        .until(() -> group.insides("c").filter(it -> it.lastWrittenIndex() > shared).isPresent());
    group.stop("a");
    group.network.tamper(message -> message);
    group.awaitWaitingFor("b", "The only other voter, a, is silent");
    assertNobodyLeads("b", "c");

    assertThat(group.vouch("b")).containsExactly(group.id);

    group.write(group.awaitLeader("b", "c"), 1);
    group.awaitAllSavedOn("b", "c");
  }

  /** Spoils the checksum of a call that has entries. */
  private static Message withoutEntries(Message message) {
    return message instanceof RaftMessage raft
            && raft.getCall().getKind() == Call.Kind.APPEND
            && !raft.getCall().getBody().isEmpty()
        ? raft.toBuilder().setCall(raft.getCall().toBuilder().clearChecksum()).build()
        : message;
  }

  /** Leaves a write that only a and b have. */
  private void loseC() {
    awaitLetIn("a", "b", "c");
    group.stop("c");
    awaitVoters("a", "a", "b");
    group.write("a", 3);
  }

  private void awaitLetIn(String... nodes) {
    await().until(() -> Stream.of(nodes).allMatch(it -> group.status(it).admitted()));
  }

  private void awaitVoters(String leader, String... voters) {
    await().untilAsserted(() -> assertThat(group.status(leader).voters()).containsExactly(voters));
  }

  private void assertNobodyLeads(String... nodes) {
    await()
        .during(Duration.ofSeconds(4))
        .failFast(() -> Stream.of(nodes).anyMatch(group::leads))
        .until(() -> true);
  }
}
