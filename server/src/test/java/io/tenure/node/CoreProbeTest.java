package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreProbeTest {
  @ParameterizedTest
  @CsvSource({
    "other processes take the core, 950, 50, true",
    "a quota leaves it an eighth of a core, 875, 125, true",
    "the host is overloaded, 0, 950, false",
    "the machine is full, 100, 200, false",
    "its own threads take the core, 950, 990, false"
  })
  void onlyAHostThatOthersKeepFromItsWork_isStarved(
      String story, int absent, int usedPerCore, boolean isStarved) {
    assertThat(CoreProbe.showsStarvation(1000, absent, usedPerCore)).as(story).isEqualTo(isStarved);
  }
}
