package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizesTest {
  @ParameterizedTest
  @CsvSource({
    "128, 600000, 2097152",
    "256, 1000000, 1000000",
    "256, 1100000, 2097152",
    "384, 1100000, 2097152",
    "512, 1100000, 1100000",
    "512, 2097152, 4194304",
    "4096, 2097152, 2097152"
  })
  void anArrayIsTooLargeToShareAPage_itTakesWholePages(long heapMib, int bytes, int takenBytes) {
    assertThat(new HeapSizes(heapMib << 20).ofArray(bytes)).isEqualTo(takenBytes);
  }
}
