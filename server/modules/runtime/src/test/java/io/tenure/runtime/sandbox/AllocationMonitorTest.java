package io.tenure.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AllocationMonitorTest {
  private static final long HEAP_BYTES = 1000;

  @ParameterizedTest
  @CsvSource({"100, 580", "400, 730", "600, 780", "700, 790", "750, 840"})
  void turnKeepsAllThatItAllocates_itIsGivenUpWhileThereIsStillRoom(long before, long givenUpAt) {
    var appetite = new AllocationMonitor(HEAP_BYTES, before);
    long kept = 0;
    while (!appetite.threatensHeap()) {
      kept += 10;
      appetite.observe(kept, before + kept);
    }
    appetite.toldToStop();
    while (!appetite.goesOnHoarding()) {
      kept += 10;
      appetite.observe(kept, before + kept);
    }

    assertThat(before + kept).isEqualTo(givenUpAt);
  }

  @ParameterizedTest
  @CsvSource({"15, 80, false", "0, 80, true", "1000, 170, true"})
  void turnHasMuchOutput_whatThatTakesIsExcused_upToTheLimitOnWrites(
      long outputMib, long allocatedMib, boolean isThreat) {
    var appetite = new AllocationMonitor(256 << 20, 0);

    appetite.noteOutput(outputMib << 20);
    appetite.observe(allocatedMib << 20, 180 << 20);

    assertThat(appetite.threatensHeap()).isEqualTo(isThreat);
  }

  @Test
  void othersFillTheHeap_aModestTurnIsNoThreat() {
    var appetite = new AllocationMonitor(HEAP_BYTES, 600);

    appetite.observe(50, 950);

    assertThat(appetite.threatensHeap()).isFalse();
  }

  @Test
  void crowdedHeapDoesNotGrow_aTurnsGarbageIsNoThreat() {
    var appetite = new AllocationMonitor(HEAP_BYTES, 780);

    appetite.observe(200, 800);

    assertThat(appetite.threatensHeap()).isFalse();
  }
}
