package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tenure.testkit.PlantedBug;
import java.io.File;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulation can fail: with any of these bugs in the server, it names the broken promise. */
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugTest {
  private static final int SEEDS = 200;
  private static final int FIRST_WRITE_SEEDS = 1000;

  @ParameterizedTest
  @CsvSource({
    "NO_EPOCH_CHECK, P1",
    "REPLY_BEFORE_COMMIT, P1",
    "READ_AFTER_LEASE, P0",
    "GUESS_TRUSTS_ANY_LEASE, P0",
    "KEYS_NOT_SAVED, P4",
    "READ_JOINS_EARLIER_CALL, P2",
    "SAVED_STATE_LAGS, P2",
    "READ_PASSES_OWN_WRITE, order",
    "NO_STANDBY_HOSTS, P5",
    "NO_RESET, events",
    "CALL_OVERTAKES_READ, order"
  })
  void withAPlantedBug_someSeedBreaksThePromise(
      PlantedBug bug, String promise, @TempDir Path scratch) throws Exception {
    assertBreaks(Simulation.class, bug, promise, 1, scratch);
  }

  @ParameterizedTest
  @CsvSource({"READ_PASSES_VERDICT", "STORED_STATE_SHOWN_AT_ONCE"})
  void ifAReadPassesAWriteThatHasShown_itsScenarioBreaksTheOrder(
      PlantedBug bug, @TempDir Path scratch) throws Exception {
    assertBreaks(UnsavedWrite.class, bug, "P2", 0, 2, scratch);
  }

  @ParameterizedTest
  @CsvSource({
    "MESSAGE_APPLIED_AGAIN, messages",
    "DELETION_DROPS_MESSAGES, messages",
    "OUTBOX_NOT_WOKEN, progress",
    "RESEND_WITHOUT_LEASE, P0",
    "CALL_KEYS_NOT_DERIVED, calls",
    "CALL_SKIPS_GATE, leak",
    "EFFECT_BEFORE_COMMIT, effects"
  })
  void withABugBetweenObjects_someSeedBreaksThePromise(
      PlantedBug bug, String promise, @TempDir Path scratch) throws Exception {
    assertBreaks(TradingStorm.class, bug, promise, 1, scratch);
  }

  @ParameterizedTest
  @CsvSource({
    "PROMISE_NOT_SAVED, MOVES, atomic",
    "DECISION_NOT_SAVED, MOVES, atomic",
    "LOST_STEP_IGNORED, MOVES, atomic",
    "LATEST_STEP_PREPARED, CALM, atomic",
    "CALLS_IGNORE_BACKUP, RESTORE, atomic",
    "EMPTY_STEP_NOT_LOCKED, WILD_CLOCKS, serializable",
    "READ_PASSES_LOCK, CALM, isolated",
    "INSTANCE_OUTLIVES_STEP, CALM, isolated",
    "WAITING_TURN_NOT_WOUNDED, CALM, deadlock",
    "PROMISE_NOT_WOKEN, RESTORE, progress",
    "CALL_KEYS_NOT_DERIVED, MOVES, once"
  })
  void withABugInAtomicCalls_someSeedBreaksTheRule(
      PlantedBug bug, BankStorm.Kind kind, String rule, @TempDir Path scratch) throws Exception {
    assertBreaks(BankStorm.class, bug, rule, kind.seeds().limit(SEEDS), scratch);
  }

  @ParameterizedTest
  @CsvSource({
    "OLD_CALLEE_CONFIRMS, atomic",
    "OLD_ROOT_ANSWERS, atomic",
    "EMPTY_VOTE_UNFENCED, serializable"
  })
  void ifAReplacedOwnerAnswers_itsScenarioBreaksTheRule(
      PlantedBug bug, String rule, @TempDir Path scratch) throws Exception {
    assertBreaks(ReplacedOwner.class, bug, rule, 0, 3, scratch);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void ifARootForgetsItsDecisionEarly_aLostVerdictBreaksTheRuleInEverySeed(
      long seed, @TempDir Path scratch) throws Exception {
    assertBreaks(
        LostVerdict.class, PlantedBug.DECISION_FORGOTTEN_EARLY, "atomic", seed, 1, scratch);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void withNoBug_aLostVerdictBreaksNoRule(long seed) {
    assertThatCode(() -> LostVerdict.run(seed)).doesNotThrowAnyException();
  }

  @Test
  void withSharesThatExcludeNobody_someSeedRunsTwoCopies(@TempDir Path scratch) throws Exception {
    assertBreaks(ShareRace.class, PlantedBug.SHARE_NOT_EXCLUSIVE, "P0", 1, scratch);
  }

  /** About one seed in fifty does, so no change of timing can make all of these miss it. */
  @Test
  void withSharesThatExcludeNobody_randomFaultsRunTwoCopiesToo(@TempDir Path scratch)
      throws Exception {
    long first = Simulation.FIRST_SEED_WITH_BURSTS;
    assertBreaks(Simulation.class, PlantedBug.SHARE_NOT_EXCLUSIVE, "P0", first, 1500, scratch);
  }

  @ParameterizedTest
  @CsvSource({"LOOK_OUTLIVES_SHARE", "SHARE_COVERS_HELD_LEASE"})
  void ifAnHeirStartsWhatIsNotItsOwn_someSeedRunsTwoCopies(PlantedBug bug, @TempDir Path scratch)
      throws Exception {
    assertBreaks(Simulation.class, bug, "P0", Simulation.FIRST_SEED_WITH_BURSTS, 1500, scratch);
  }

  @ParameterizedTest
  @CsvSource({"TRIAL_IGNORES_HEIR", "TRIAL_BESIDE_OWN_OBJECT"})
  void ifATrialOverlooksAnInheritedObject_someSeedRunsTwoCopies(
      PlantedBug bug, @TempDir Path scratch) throws Exception {
    assertBreaks(FirstWriteRace.class, bug, "P0", 1, FIRST_WRITE_SEEDS, scratch);
  }

  @Test
  void withNoBug_noReadRunsBesideAFirstWrite() {
    assertThat(
            LongStream.rangeClosed(1, FIRST_WRITE_SEEDS)
                .parallel()
                .mapToDouble(FirstWriteRace::run)
                .sum())
        .isGreaterThan(FIRST_WRITE_SEEDS);
  }

  @Test
  void withNoBug_theRaceForSharesRunsNoTwoCopies() {
    assertThat(LongStream.rangeClosed(1, 50).mapToDouble(ShareRace::run).sum()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"MOVE_DROPS_COMMITS, P1", "MOVE_BEFORE_RELEASE, P0", "MOVE_FORGETS_KEYS, P4"})
  void withABugInMoves_someSeedBreaksThePromise(
      PlantedBug bug, String promise, @TempDir Path scratch) throws Exception {
    assertBreaks(Simulation.class, bug, promise, Simulation.FIRST_SEED_WITH_MOVES, scratch);
  }

  @ParameterizedTest
  @CsvSource({
    "TRANSFER_BEFORE_RELEASE, P0",
    "TRANSFER_DROPS_CHANGES, P4",
    "TRANSFER_FORGETS_KEYS, P4",
    "TRANSFER_BEGINS_AGAIN, transfers",
    "TRANSFER_HIDES_ALARMS, alarms",
    "BACKUP_MISSES_TRANSFER, backup",
    "TRANSFER_KEEPS_OLD_SNAPSHOT, P1",
    "MOVE_CROSSES_TRANSFER, P0"
  })
  void withABugInTransfers_someSeedBreaksTheRule(PlantedBug bug, String rule, @TempDir Path scratch)
      throws Exception {
    assertBreaks(TransferStorm.class, bug, rule, 1, scratch);
  }

  @ParameterizedTest
  @CsvSource({"SCAN_OUTLIVES_SWEEP, discarded", "SWEPT_OBJECT_IS_STARTED, P0"})
  void ifAScanOutlivesASweep_someSeedBreaksTheRule(
      PlantedBug bug, String rule, @TempDir Path scratch) throws Exception {
    assertBreaks(AbortedTransfer.class, bug, rule, 1, scratch);
  }

  @Test
  void withNoBug_noDiscardedObjectIsWokenListedOrRun() {
    assertThatCode(() -> LongStream.rangeClosed(1, 20).forEach(AbortedTransfer::run))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"CODE_IGNORES_MARK, older", "DEPLOY_ENDS_EARLY, stale"})
  void withABugInDeploys_someSeedBreaksTheRule(PlantedBug bug, String rule, @TempDir Path scratch)
      throws Exception {
    assertBreaks(DeployStorm.class, bug, rule, 1, scratch);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aMoveIsAheadOfADeploy_onlyWithoutItsMarkDoesOlderCodeRun(long seed, @TempDir Path scratch)
      throws Exception {
    assertThat(MoveAheadOfADeploy.run(seed)).isOne();
    assertBreaks(MoveAheadOfADeploy.class, PlantedBug.MOVE_WITHOUT_MARK, "older", seed, 1, scratch);
  }

  private static void assertBreaks(
      Class<?> simulation, PlantedBug bug, String promise, long firstSeed, Path scratch)
      throws Exception {
    assertBreaks(simulation, bug, promise, firstSeed, SEEDS, scratch);
  }

  private static void assertBreaks(
      Class<?> simulation, PlantedBug bug, String promise, long firstSeed, int seeds, Path scratch)
      throws Exception {
    assertBreaks(simulation, bug, promise, LongStream.range(firstSeed, firstSeed + seeds), scratch);
  }

  private static void assertBreaks(
      Class<?> simulation, PlantedBug bug, String promise, LongStream seeds, Path scratch)
      throws Exception {
    String classPath = System.getProperty("java.class.path");
    List<URL> urls = new ArrayList<>();
    urls.add(bug.compile(Path.of(".."), classPath, scratch).toUri().toURL());
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    List<String> broken = new ArrayList<>();

    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Method run = loader.loadClass(simulation.getName()).getMethod("run", long.class);
      for (var rest = seeds.iterator(); rest.hasNext() && !broken.contains(promise); ) {
        long seed = rest.nextLong();
        try {
          run.invoke(null, seed);
        } catch (InvocationTargetException failure) {
          broken.add(String.valueOf(failure.getCause().getMessage()).split(":", 2)[0]);
          System.out.printf("%s, seed %d: %s%n", bug, seed, broken.getLast());
        }
      }
    }

    assertThat(broken).contains(promise);
  }
}
