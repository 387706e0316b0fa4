package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link BankStorm}. {@code -Dseeds=N} takes more seeds, and {@code -Dseed=N} replays one. */
class BankStormTest {
  private static final String[] RARE_PATHS = {
    "committed by CLIENT", "committed by MESSAGE", "committed by ALARM", "committed by UNDELIVERED",
    "committed by EFFECT", "PAY at depth 2", "LOCK at depth 2", "PEEK at depth 2",
    "INDEPENDENT at depth 2", "MESSAGE in a callee", "ALARM in a callee", "EFFECT in a callee",
    "DELETION in a callee", "caught timeout", "caught rejected", "caught object_failed",
    "caught cycle", "read of an own step", "thrown after calls", "independent before a throw",
    "answered timeout", "events", "restores"
  };

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aMessageReachesAReplacedOwner_itsAnswerDoesNotCount(int scenario) {
    assertThatCode(() -> ReplacedOwner.run(scenario)).doesNotThrowAnyException();
  }

  @Test
  void underAnyFaults_transfersAreAtomicAndStrictlySerializable() {
    Long only = Long.getLong("seed");
    if (only != null) {
      System.out.println(BankStorm.run(only));
      return;
    }
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();

    LongStream.rangeClosed(1, Long.getLong("seeds", 200))
        .parallel()
        .mapToObj(BankStorm::run)
        .forEach(run -> run.forEach((what, count) -> counts.merge(what, count, Integer::sum)));

    System.out.println(counts);
    counts.values().removeIf(count -> count == 0);
    assertThat(counts).containsKeys(RARE_PATHS);
  }

  /**
   * Expected to fail: see journal/bugs/call-between-busy-objects-times-out.md. About one calm seed
   * in a hundred shows it, and any change of timing makes that another one.
   */
  @Test
  void withoutAnyFault_noCallTimesOut_expectedToFail() {
    assertThat(LongStream.range(0, 98).anyMatch(it -> timeoutsInHundredFrom(201 + 100 * it) > 0))
        .isTrue();
  }

  /** All are played, so which seeds a run meets does not depend on its cores. */
  private static long timeoutsInHundredFrom(long seed) {
    return LongStream.range(seed, seed + 100)
        .parallel()
        .filter(BankStorm::timesOutWithoutFault)
        .count();
  }
}
