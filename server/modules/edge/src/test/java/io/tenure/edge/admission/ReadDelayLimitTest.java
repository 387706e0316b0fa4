package io.tenure.edge.admission;

import static io.tenure.edge.admission.ReadDelayLimit.CALLS_REMEMBERED;
import static io.tenure.edge.admission.ReadDelayLimit.SHORT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadDelayLimitTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long WRITE_NANOS = 40 * MILLISECOND;

  private final ReadDelayLimit patience = new ReadDelayLimit();

  @Test
  void whenAllCallsAreWritesToTheOwnHost_itIsAnEighthOfTheirWait() {
    answer(CALLS_REMEMBERED, WRITE_NANOS, true);

    assertThat(patience.nanos()).isBetween(4 * MILLISECOND, 5 * MILLISECOND);
  }

  @Test
  void afterOneRead_itIsShortUntilThatIsForgotten() {
    answer(CALLS_REMEMBERED, WRITE_NANOS, true);
    answer(1, 4 * MILLISECOND, true);
    answer(CALLS_REMEMBERED - 1, WRITE_NANOS, true);
    assertThat(patience.nanos()).isEqualTo(SHORT_NANOS);

    answer(1, WRITE_NANOS, true);
    assertThat(patience.nanos()).isGreaterThan(SHORT_NANOS);
  }

  @Test
  void whenWritesGoToOtherNodes_itIsShort() {
    answer(CALLS_REMEMBERED, WRITE_NANOS, false);

    assertThat(patience.nanos()).isEqualTo(SHORT_NANOS);
  }

  @Test
  void whenCallsAreQuick_itIsShorterStill() {
    answer(CALLS_REMEMBERED, MILLISECOND, false);

    assertThat(patience.nanos()).isBetween(MILLISECOND / 10, MILLISECOND / 8);
  }

  private void answer(int calls, long waitNanos, boolean byOwnHost) {
    for (int i = 0; i < calls; i++) {
      patience.answered(waitNanos, byOwnHost);
    }
  }
}
