package io.tenure.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.schedules.fault.DiskRule;
import io.tenure.schedules.fault.Fault;
import io.tenure.schedules.fault.Round;
import io.tenure.schedules.fault.Rules;
import io.tenure.schedules.patch.PlantedBug;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Every limit here is in simulated time, so a busy machine only makes these tests take longer. */
class SchedulesTest {
  private static final int SEEDS = 6;
  private static final int MOST_SEEDS_BEYOND_THE_MODEL = 10;
  private static final int MOST_AT_ONCE = 3;

  private static WorkerLauncher launcher;

  @BeforeAll
  static void patchClasses() throws IOException {
    launcher = new WorkerLauncher(Path.of("target", "schedules"), List.of(), List.of());
  }

  @AfterAll
  static void cleanUp() throws IOException {
    launcher.close();
  }

  @Test
  void withinTheFaultModelEveryCheckPasses() throws Exception {
    List<Outcome> outcomes = playAll(LongStream.rangeClosed(1, SEEDS));

    for (Outcome outcome : outcomes) {
      assertThat(outcome.violations()).as("see %s", launcher.traceOf(outcome.seed())).isEmpty();
    }
    var summary = new Summary(outcomes);
    assertThat(
            List.of(
                RarePath.VOTERS_CHANGED,
                RarePath.FORMER_VOTER_SEATED_AGAIN,
                RarePath.DRAIN_CANCELLED,
                RarePath.NODE_STOPPED_IN_ORDER,
                RarePath.LOG_TAIL_DROPPED,
                RarePath.DISK_EMPTIED,
                RarePath.DISK_ROLLED_BACK,
                RarePath.DISK_FORGOT_BEFORE_ANOTHER_WAS_REFILLED,
                RarePath.PROGRESS_DEMANDED_WITHOUT_A_VOTER))
        .allSatisfy(path -> assertThat(summary.timesTaken(path)).as("%s", path).isPositive());
  }

  @Test
  void whenSeveralDisksForgetAtOnceALostWriteIsReported() throws Exception {
    var rules =
        new Rules(List.of(Fault.OLD_DISK), DiskRule.NONE, List.of(Round.CROWDED, Round.CROWDED));
    List<Violation> found = new ArrayList<>();
    for (int tries = 0;
        tries < MOST_SEEDS_BEYOND_THE_MODEL && !found.contains(Violation.LOST_WRITE);
        tries++) {
      found.addAll(launcher.play(SEEDS + 1 + tries, rules).violations().keySet());
    }

    assertThat(found)
        .contains(Violation.LOST_WRITE, Violation.DIFFERENT_ENTRIES)
        .doesNotContain(Violation.HARNESS_FAILED);
  }

  @Test
  void aGroupThatRestartsWithALongLogServesAgain() throws Exception {
    assertPassesAndTakes(101, Round.LONG_LOG, RarePath.RESTARTED_WITH_A_LONG_LOG);
  }

  @Test
  void survivorsThatAreVouchedForServeAndLoseNothing() throws Exception {
    assertPassesAndTakes(102, Round.VOUCHING, RarePath.OPERATOR_VOUCHED_FOR_A_RESTART);
  }

  @Test
  void theLastCopyOfAWriteIsDamagedOrWithheldAndNothingIsLost() throws Exception {
    assertPassesAndTakes(
        107, Round.LAST_COPY, RarePath.LAST_COPY_DAMAGED, RarePath.LAST_COPY_WITHHELD);
  }

  @Test
  void aQuorumThatNeedsALargeCheckpointServesOnceTheLinkHasCarriedIt() throws Exception {
    assertPassesAndTakes(103, Round.LARGE_CHECKPOINT, RarePath.QUORUM_WAITED_LONG_FOR_A_CHECKPOINT);
  }

  @Test
  void aGroupWithASlowDiskServesWithinTenSecondsOfItsLeadersCrash() throws Exception {
    assertPassesAndTakes(104, Round.SLOW_ELECTIONS, RarePath.ELECTED_WITH_A_SLOW_DISK);
  }

  @Test
  void sharesMoveBetweenShardsAndEveryClientGetsTheRightAnswer() throws Exception {
    assertPassesAndTakes(105, Round.TRANSFERS, RarePath.TRANSFER_COMMITTED);
  }

  @Test
  void aShardThatServesSharesWhichItHasGivenAwayIsReported() throws Exception {
    var rules = new Rules(List.of(Fault.JOIN), DiskRule.GOOD_COPY, List.of(Round.TRANSFERS));
    try (var faulty =
        new WorkerLauncher(
            Path.of("target", "schedules"), List.of(), List.of(PlantedBug.SERVES_GONE_SHARES))) {
      assertThat(faulty.play(106, rules).violations()).containsKey(Violation.WRONG_ANSWER);
    }
  }

  private static void assertPassesAndTakes(long seed, Round round, RarePath... paths)
      throws Exception {
    Outcome outcome = launcher.play(seed, new Rules(List.of(), DiskRule.GOOD_COPY, List.of(round)));

    assertThat(outcome.violations()).as("see %s", launcher.traceOf(seed)).isEmpty();
    assertThat(paths).allMatch(path -> new Summary(List.of(outcome)).timesTaken(path) > 0);
  }

  private static List<Outcome> playAll(LongStream seeds) throws Exception {
    List<Callable<Outcome>> plays =
        seeds.<Callable<Outcome>>mapToObj(seed -> () -> launcher.play(seed, Rules.USUAL)).toList();
    try (ExecutorService pool = Executors.newFixedThreadPool(MOST_AT_ONCE)) {
      List<Outcome> outcomes = new ArrayList<>();
      for (Future<Outcome> play : pool.invokeAll(plays)) {
        outcomes.add(play.get());
      }
      return outcomes;
    }
  }
}
