package io.tenure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TiersTest {
  /** One sleep in a shared fixture would otherwise take dozens of classes out unnoticed. */
  @ParameterizedTest
  @ValueSource(
      strings = {"simulation.FirstSeedsTest", "simulation.TransactionsTest", "runtime.StateTest"})
  void aTestUsesOnlyDeterministicFixtures_itIsQuick(String name) {
    assertThat(Tiers.reasonToLeaveOut("quick", "io.tenure." + name)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft.ReplacedProcessTest", "simulation.SimulationTest"})
  void aTestOrItsFixtureWaitsOrTakesEveryCore_itIsLeftOut(String name) {
    assertThat(Tiers.reasonToLeaveOut("quick", "io.tenure." + name)).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "raft.ReplacedProcessTest,   timed,     computing",
    "simulation.SimulationTest,  computing, timed",
    "simulation.FirstSeedsTest,  computing, timed"
  })
  void theWholeSuiteRuns_eachClassIsInOneOfItsTwoTiers(String name, String own, String other) {
    assertThat(Tiers.reasonToLeaveOut(own, "io.tenure." + name)).isEmpty();
    assertThat(Tiers.reasonToLeaveOut(other, "io.tenure." + name)).isPresent();
  }
}
