package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A few seeds of the main storms, on one thread, so that the quick tier has random faults too. */
class FirstSeedsTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 3);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underAnyFaults_everyPromiseHolds(long seed) {
    assertThatCode(
            () -> {
              Simulation.run(seed);
              Simulation.run(Simulation.FIRST_SEED_WITH_MOVES + seed);
              TradingStorm.run(seed);
              BankStorm.run(seed);
              TransferStorm.run(seed);
            })
        .doesNotThrowAnyException();
  }
}
