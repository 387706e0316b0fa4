package io.tenure.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A queue that serves ten calls a millisecond. */
class OverloadDetectorTest {
  private static final long MILLI = 1_000_000;
  private static final int SERVED_PER_MILLI = 10;

  private final OverloadDetector detector = new OverloadDetector(Duration.ofMillis(50), 0, 0);
  private long nowNanos;
  private int length;
  private boolean wasOverloaded;

  @Test
  void aFailoverLeavesEightSecondsOfCalls_whileTheyDrainThereIsNoOverload() {
    length = 80_000;
    run(30_000, 7);

    assertThat(wasOverloaded).isFalse();
    assertThat(length).isZero();
  }

  @Test
  void fiveTimesTheCapacityArrives_thatIsOverloadWithinHalfASecond() {
    run(500, 50);

    assertThat(detector.pressure(500 * MILLI)).isEqualTo(1000);
  }

  @Test
  void aLongQueueNeitherGrowsNorShrinks_thatIsOverloadButTakesLongerToProve() {
    length = 10_000;
    run(1000, SERVED_PER_MILLI);
    assertThat(wasOverloaded).isFalse();

    run(1000, SERVED_PER_MILLI);
    assertThat(wasOverloaded).isTrue();
  }

  @Test
  void aBurstStandsForEver_thatIsNoOverload() {
    length = OverloadDetector.BURST_CALLS;
    run(10_000, SERVED_PER_MILLI);

    assertThat(detector.isStanding()).isTrue();
    assertThat(wasOverloaded).isFalse();
  }

  @Test
  void edgesHoldTheQueueAtItsTarget_itStaysOverloadedUntilASecondAfterItEmpties() {
    run(500, 50);
    length = 500;
    run(10_000, SERVED_PER_MILLI);
    assertThat(detector.isOverloaded()).isTrue();

    run(1200, 0);
    assertThat(detector.isOverloaded()).isFalse();
  }

  @Test
  void underOverload_newWorkIsRefusedBeforeRecovery() {
    assertThat(detector.refuses(/* isRecovery= */ false, 9000 * MILLI)).isFalse();
    run(500, 50);

    assertThat(detector.refuses(/* isRecovery= */ false, 1000 * MILLI)).isTrue();
    assertThat(detector.refuses(/* isRecovery= */ true, 1000 * MILLI)).isFalse();
    assertThat(detector.refuses(/* isRecovery= */ true, 2000 * MILLI)).isTrue();
  }

  private void run(int millis, int arrivalsPerMilli) {
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLI;
      length += arrivalsPerMilli;
      for (int left = SERVED_PER_MILLI; left > 0 && length > 0; left--) {
        length--;
        detector.served();
      }
      detector.observe(length, length * MILLI / SERVED_PER_MILLI, nowNanos);
      wasOverloaded |= detector.isOverloaded();
    }
  }
}
