package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapReserveTest {
  private static final long MIB = 1 << 20;

  @Test
  void largeHeap_getsWhatWasAskedFor() {
    assertThat(HeapReserve.bytes(512, 10_240 * MIB)).isEqualTo(512 * MIB);
    assertThat(HeapReserve.bytes(0, 10_240 * MIB)).isZero();
  }

  @Test
  void smallHeap_keepsHalfForTheStart() {
    assertThat(HeapReserve.bytes(512, 256 * MIB)).isEqualTo(128 * MIB);
  }

  @Test
  void moreThanAnArrayHolds_isCutDown() {
    assertThat(HeapReserve.bytes(100_000, 400_000 * MIB)).isEqualTo(16_383 * MIB);
  }
}
