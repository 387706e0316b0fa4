package io.tenure.simulation;

import static io.tenure.simulation.SimCluster.FIRST_SEED_WITH_TRANSFERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tenure.legacy.EarlierFormats;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs each storm while shares move. {@code -Dseeds=N} takes more seeds, and {@code -Dseed=N} one.
 */
class TransferStormTest {
  @Test
  void whileSharesMove_listingsBackupsAlarmsAndKeysSeeEachObjectOnce() {
    Map<String, Double> counts = new ConcurrentSkipListMap<>();

    seeds(0, 40)
        .mapToObj(TransferStorm::run)
        .forEach(run -> run.forEach((path, count) -> counts.merge(path, count, Double::sum)));

    System.out.println(counts);
    assertThat(counts).allSatisfy((_, count) -> assertThat(count).isPositive());
  }

  @Test
  void whileSharesMove_everyPromiseHoldsAndSocketsHaveNoGap() {
    double transfers =
        seeds(FIRST_SEED_WITH_TRANSFERS, 100)
            .mapToObj(seed -> (Simulation.Summary) Simulation.run(seed))
            .mapToDouble(run -> run.counts().getOrDefault("transferred", 0.0))
            .sum();

    assertThat(transfers).isPositive();
  }

  @Test
  void inAClusterThatMayHaveSecondCopies_noSoundObjectIsHarmedOrLeftWaiting() {
    assertPassesUpgradedFrom(EarlierFormats.THIRD);
  }

  /** The other storms run with the audit, which could mend what a transfer has broken. */
  @Test
  void inAClusterThatHasNoAudit_transfersLeaveNothingToMend() {
    assertPassesUpgradedFrom(0);
  }

  @Test
  void whileSharesMove_bankTransfersAreAtomic() {
    assertPasses(BankStorm::run);
  }

  @Test
  void whileSharesMove_messagesCallsAndEffectsApplyOnce() {
    assertPasses(TradingStorm::run);
  }

  @Test
  void whileSharesMove_noDeadLetterIsLost() {
    assertPasses(seed -> new DeadLetterStorm(seed).run());
  }

  private static void assertPassesUpgradedFrom(int format) {
    assertThatCode(() -> seeds(1, 20).forEach(seed -> TransferStorm.runUpgradedFrom(format, seed)))
        .doesNotThrowAnyException();
  }

  private static void assertPasses(LongConsumer storm) {
    assertThatCode(() -> seeds(FIRST_SEED_WITH_TRANSFERS, 20).forEach(storm))
        .doesNotThrowAnyException();
  }

  private static LongStream seeds(long first, long count) {
    Long only = Long.getLong("seed");
    return only != null
        ? LongStream.of(only)
        : LongStream.range(first, first + Long.getLong("seeds", count)).parallel();
  }
}
