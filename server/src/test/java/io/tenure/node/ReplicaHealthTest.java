package io.tenure.node;

import static io.tenure.raft.CatchUp.Stage.FETCHING_CHECKPOINT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.CatchUp;
import io.tenure.raft.CatchUp.Stage;
import io.tenure.raft.ReplicaStatus;
import io.tenure.wire.ReplicaTrouble;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class ReplicaHealthTest {
  private final ReplicaHealth health = new ReplicaHealth("http://b:7400");
  private long seconds;

  @Test
  void aGroupIsIdle_itsReplicaIsInNoTrouble() {
    assertThat(watchFor(60, _ -> replica("", "a", 5))).isEmpty();
  }

  @Test
  void aReplicaWaitsForItsPeer_itIsSoonStuckAndNamesTheWholeCommand() {
    IntFunction<ReplicaStatus> waiting = _ -> replica("Or run ./tenure vouch.", "", 0);
    assertThat(watchFor(5, waiting).getFirst().getStuck()).isFalse();

    ReplicaTrouble trouble = watchFor(16, waiting).getFirst();

    assertThat(trouble.getStuck()).isTrue();
    assertThat(trouble.getMillis()).isEqualTo(20_000);
    assertThat(trouble.getLeaderlessMillis()).isEqualTo(20_000);
    assertThat(trouble.getDetail()).isEqualTo("Or run ./tenure vouch --node http://b:7400.");
  }

  @Test
  void aReplicaWaitsForAVouchElsewhere_itDoesNotBlameItsOwnNode() {
    String advice = "If this lasts, vouch there too.";

    assertThat(watchFor(20, _ -> replica(advice, "", 0)).getFirst().getDetail()).isEqualTo(advice);
  }

  @Test
  void aReplicaAppliesALongLog_itIsNotStuck() {
    assertThat(watchFor(600, second -> replica("Applying its log.", "a", second)))
        .singleElement()
        .matches(trouble -> !trouble.getStuck() && trouble.getLeaderlessMillis() == 0);
  }

  @Test
  void aReplicaKeepsFailingAndApplyingTheSameEntries_itIsStuck() {
    assertThat(watchFor(30, second -> replica("It failed.", "", second % 3)))
        .singleElement()
        .matches(ReplicaTrouble::getStuck);
  }

  @Test
  void aLongDownloadMakesProgress_itIsReportedButIsNotStuck() {
    assertThat(watchFor(601, second -> behind(FETCHING_CHECKPOINT, second * 1_000_000L, second, 0)))
        .singleElement()
        .matches(it -> !it.getStuck() && it.getDetail().contains("600 of 900 MB"));
  }

  @Test
  void aDownloadStandsStill_itIsStuck() {
    assertThat(watchFor(20, second -> behind(FETCHING_CHECKPOINT, 7, second, second)))
        .singleElement()
        .matches(it -> it.getStuck() && it.getDetail().contains("Check this node's log"));
  }

  @Test
  void downloadsKeepBeginningAfresh_itIsStuckThoughBytesArrive() {
    assertThat(watchFor(40, second -> behind(FETCHING_CHECKPOINT, second % 10, second, 0)))
        .singleElement()
        .matches(ReplicaTrouble::getStuck);
  }

  @Test
  void eachCheckpointIsTooOldByTheTimeItIsInstalled_itIsStuck() {
    List<Stage> cycle = List.of(Stage.values());

    assertThat(watchFor(12, second -> behind(cycle.get(second % 3), second, second, 0)))
        .singleElement()
        .matches(ReplicaTrouble::getStuck);
  }

  @Test
  void aFollowerLagsUnderLoad_itIsReportedOnlyIfThatLasts() {
    assertThat(watchFor(4, second -> behind(Stage.APPLYING_LOG, second, second, 0))).isEmpty();
    assertThat(watchFor(1, _ -> behind(Stage.APPLYING_LOG, 9, 5, 0))).hasSize(1);
  }

  @Test
  void aTroubleEndsAndAnotherBegins_theTimeStartsAfresh() {
    watchFor(60, _ -> replica("", "", 5));
    watchFor(1, _ -> replica("", "a", 5));

    assertThat(watchFor(2, _ -> replica("", "", 5)))
        .singleElement()
        .matches(it -> it.getLacksOnlyLeader() && !it.getStuck() && it.getMillis() == 1000);
  }

  @Test
  void oneReplicaWaitsAndAnotherHasStopped_onlyThatOneIsFailing() {
    var stopped =
        new ReplicaStatus(
            1, false, "It failed.", "", 0, List.of(), 0, 0, 0, 0, Optional.empty(), true);

    assertThat(watchFor(20, _ -> replica("Catching up to index 4.", "", 3)))
        .singleElement()
        .matches(it -> it.getStuck() && !it.getIsFailing());
    assertThat(watchFor(1, _ -> stopped)).singleElement().matches(ReplicaTrouble::getIsFailing);
  }

  private List<ReplicaTrouble> watchFor(int looks, IntFunction<ReplicaStatus> bySecond) {
    List<ReplicaTrouble> troubles = List.of();
    for (int second = 0; second < looks; second++) {
      troubles = health.observe(List.of(bySecond.apply(second)), SECONDS.toNanos(seconds++));
    }
    return troubles;
  }

  private static ReplicaStatus replica(String waitingFor, String leader, long appliedIndex) {
    return new ReplicaStatus(
        1,
        waitingFor.isEmpty(),
        waitingFor,
        leader,
        1,
        List.of(),
        0,
        appliedIndex,
        0,
        0,
        Optional.empty(),
        false);
  }

  /** It is through the restart gate and has a leader, so that only its lag tells of trouble. */
  private static ReplicaStatus behind(Stage stage, long done, int behindSeconds, int idleSeconds) {
    var catchUp =
        new CatchUp(
            stage,
            done,
            900_000_000,
            Duration.ofSeconds(behindSeconds),
            Duration.ofSeconds(idleSeconds));
    return new ReplicaStatus(
        1, true, "", "a", 1, List.of(), 0, 5, 0, 0, Optional.of(catchUp), false);
  }
}
