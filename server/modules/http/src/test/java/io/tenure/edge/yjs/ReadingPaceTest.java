package io.tenure.edge.yjs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadingPaceTest {
  @ParameterizedTest
  @CsvSource({"650000, false", "700000, true"})
  void theBuffersTakeAQuarterAtOnce_onlyTheLaterRateCounts(int bytesPerSecond, boolean isInTime) {
    var pace = new ReadingPace(20_000_000, 0);
    pace.sent(5_000_000, 0);
    assertThat(pace.isOnSchedule(SECONDS.toNanos(2))).isTrue();

    pace.sent(5_000_000 + 3 * bytesPerSecond, SECONDS.toNanos(3));

    assertThat(pace.isOnSchedule(SECONDS.toNanos(5))).isEqualTo(isInTime);
    assertThat(pace.isOnSchedule(SECONDS.toNanos(11))).isFalse();
  }
}
