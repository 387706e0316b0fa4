package io.tenure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuickTierTest {
  /** One sleep in a shared fixture would otherwise take dozens of classes out unnoticed. */
  @ParameterizedTest
  @ValueSource(
      strings = {"simulation.FirstSeedsTest", "simulation.TransactionsTest", "runtime.StateTest"})
  void aTestUsesOnlyDeterministicFixtures_itIsQuick(String name) {
    assertThat(QuickTier.reasonToLeaveOut("io.tenure." + name)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft.ReplacedProcessTest", "simulation.SimulationTest"})
  void aTestOrItsFixtureWaitsOrTakesEveryCore_itIsLeftOut(String name) {
    assertThat(QuickTier.reasonToLeaveOut("io.tenure." + name)).isPresent();
  }
}
