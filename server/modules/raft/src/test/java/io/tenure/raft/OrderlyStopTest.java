package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica is asked to stop, long before its group would shrink by itself. The leader is a. */
class OrderlyStopTest extends GroupTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void theThirdIsSilent_theGroupShrinksFirst_andTheReplicaComesBackAlone(String restarted) {
    group.stop("c");
    group.write("a", 3);
    group.outlastAPause();

    stopInOrder(restarted);
    group.start(restarted);

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "b");
  }

  @Test
  void theThirdHasJustReturned_itGetsItsVoteFirst_andTheGroupGoesOn() {
    group.network.isolate("c");
    group.outlastAPause();
    stopInOrder("b");
    group.start("b");
    group.write(group.awaitLeader("a"), 3);
    await().until(() -> group.status("b").admitted());

    group.network.rejoin("c");
    stopInOrder("b");

    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("a", "c");
  }

  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void theThirdHasOnlyPaused_itKeepsItsVote_andTheGroupGoesOn(String stopped, String survivor) {
    group.network.isolate("c");
    stopInOrder(stopped);

    group.network.rejoin("c");

    group.write(group.awaitLeader(survivor, "c"), 1);
    group.awaitAllSavedOn(survivor, "c");
  }

  @Test
  void theOtherTwoGoOnAndThenStartEmpty_theGroupWaitsForOneOfTheirDisks() throws IOException {
    theThirdHasOnlyPaused_itKeepsItsVote_andTheGroupGoesOn("b", "a");
    group.stop("a", "c");
    group.backUp("a");
    group.wipe("a");
    group.wipe("c");

    group.start("a", "b", "c");

    group.assertNobodyLeads("a", "b", "c");
    group.stop("a");
    group.rollBack("a");
    group.start("a");
    group.awaitAllSavedOn("a", "b", "c");
  }

  /** Expected to fail: see journal/bugs/stop-during-a-short-pause-stops-every-shard.md. */
  @Test
  void theThirdReturnsFromALongPauseAfterTheStop_theGroupGoesOn_expectedToFail() {
    group.network.isolate("c");
    group.outlastAPause();
    stopInOrder("b");

    group.network.rejoin("c");

    group.awaitWaitingFor("a", "The only other voter, b, is silent");
    assertThat(group.leads("a") || group.leads("c")).isFalse();
  }

  /** Expected to fail: see journal/bugs/stop-during-a-short-pause-stops-every-shard.md. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void theThirdHasOnlyJustBeenLost_theReplicaComesBackAlone_expectedToFail(String restarted) {
    group.stop("c");
    stopInOrder(restarted);

    group.start(restarted);

    group.awaitWaitingFor(restarted, "Waiting to hear from c,");
    assertThat(group.status(restarted).admitted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void theStopComesStraightAfterALoss_theGroupGoesOnOnceBothAreBack(String restarted) {
    group.stop("c");
    group.write("a", 3);
    stopInOrder(restarted);

    group.start(restarted, "c");

    await().until(() -> group.status("a").voters().size() == 3);
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("b", "c");
  }

  @Test
  void allAnswer_theOtherTwoGoOn() {
    stopInOrder("b");

    group.write("a", 1);
    group.awaitAllSavedOn("c");
  }

  @Test
  void bothSurvivorsAreStopping_neitherWaits() {
    group.stop("c");
    group.outlastAPause();
    group.node("b").stopLeading();
    await().until(() -> group.status("a").voters().size() == 2);
    group.node("a").stopLeading();

    // Either of them alone would now wait until c votes again.
    group.start("c");
    group.awaitWaitingFor("c", "Catching up");

    await()
        .during(Duration.ofSeconds(2))
        .until(() -> group.node("a").areReadyToStop() && group.node("b").areReadyToStop());
  }

  @Test
  void allStopOneAfterAnother_theyComeBackWithNoOperator() {
    stopInOrder("c");
    group.write("a", 3);
    group.outlastAPause();
    stopInOrder("a");
    // Only one of two voters says this.
    group.awaitWaitingFor("b", "The only other voter, a, is silent");
    stopInOrder("b");

    group.start("c", "b", "a");

    await().until(() -> group.status("a").voters().size() == 3);
    group.write(group.awaitLeader("a"), 1);
    group.awaitAllSavedOn("b", "c");
  }

  private void stopInOrder(String node) {
    group.node(node).stopLeading();
    await().until(group.node(node)::areReadyToStop);
    group.stop(node);
  }
}
