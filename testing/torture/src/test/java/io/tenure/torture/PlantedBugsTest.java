package io.tenure.torture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.tenure.testkit.PlantedBug;
import io.tenure.torture.check.Violation;
import io.tenure.torture.cluster.Layout;
import io.tenure.torture.fault.Fault;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Torture can fail: one fault exposes each bug, in what the clients saw of real processes. */
class PlantedBugsTest {
  private static final int CORES_FOR_ALL = 8;

  /**
   * These promises are only observed. Other complaints under them, such as a node that is not ready
   * or an account that cannot be read, do not show the planted bug.
   */
  private static final Map<Promise, String> TELLING_WORDS =
      Map.of(
          Promise.NO_AMNESIA,
          "no write commits through",
          Promise.MESSAGES,
          "twice or out of order",
          Promise.CALLS,
          "atomic: ");

  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest(name = "{0} under {1} breaks {2}")
  @CsvSource({
    "VOTES_AT_ONCE,       ROLLBACK,       NO_AMNESIA SAVED LINEARIZABLE FENCED",
    "NO_EPOCH_CHECK,      ISOLATE_REGION, FENCED LINEARIZABLE",
    "REPLY_BEFORE_COMMIT, ISOLATE_REGION, SAVED",
    "READ_AFTER_LEASE,    ISOLATE_REGION, ONE_COPY LINEARIZABLE",
    "ACK_BEFORE_SYNC,     POWER_LOSS,     SAVED",
    "REUSED_FILE_NOT_SYNCED, POWER_LOSS,  SAVED",
    "KEYS_NOT_SAVED,      RESTART_ALL,    AT_MOST_ONCE",
    "MOVE_DROPS_COMMITS,  ISOLATE_REGION, SAVED",
    "MESSAGE_APPLIED_AGAIN, RESTART_ALL,  MESSAGES",
    "COMMITTED_STEP_DROPPED, RESTART_ALL, CALLS"
  })
  void withAPlantedBug_theBrokenPromisesAreNamed(PlantedBug bug, Fault fault, String promises)
      throws IOException {
    var run = new Run(1, Layout.COMBINED, 1, List.of(fault), 1, bug);
    if (bug != PlantedBug.VOTES_AT_ONCE
        && Runtime.getRuntime().availableProcessors() < CORES_FOR_ALL) {
      String why = "Skipped on fewer than %d cores (the simulation catches this bug too): %s";
      System.out.println(why.formatted(CORES_FOR_ALL, run.command()));
      abort(why.formatted(CORES_FOR_ALL, run.command()));
    }
    Path folder = Path.of("target/torture/planted", bug.name()).toAbsolutePath();

    Set<Promise> broken =
        run.execute(folder, _ -> {}).verdict().violations().stream()
            .filter(PlantedBugsTest::showsABug)
            .map(Violation::promise)
            .collect(Collectors.toSet());

    System.out.println(run.command() + " broke " + broken.stream().sorted().toList());
    assertThat(broken).containsAll(Stream.of(promises.split(" ")).map(Promise::valueOf).toList());
  }

  private static boolean showsABug(Violation found) {
    String words = TELLING_WORDS.get(found.promise());
    return words == null
        ? isSeenByClients(found)
        : found.evidence().stream().anyMatch(entry -> entry.describe().contains(words));
  }

  private static boolean isSeenByClients(Violation found) {
    return found.evidence().stream().noneMatch(Entry.Observation.class::isInstance);
  }
}
