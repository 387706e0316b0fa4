package io.tenure.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpMeterTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private final CatchUpMeter meter = new CatchUpMeter();

  @Test
  void followerTrailsABusyLeaderByAMoment_itIsNotBehind() {
    for (int second = 1; second < 20; second++) {
      meter.heardOfCommit(100L * second);
      meter.observeLog(100L * second - 10, second * SECOND);
      assertThat(meter.catchUp()).isEmpty();
    }
  }

  @Test
  void followerIsFarBehind_itIsIdleOnlyWhileItAppliesNothing() {
    meter.heardOfCommit(1000);
    for (int second = 1; second <= 20; second++) {
      meter.observeLog(second, second * SECOND);
    }
    assertThat(meter.catchUp().orElseThrow().idleFor()).isZero();

    meter.observeLog(20, 30 * SECOND);
    assertThat(meter.catchUp().orElseThrow().idleFor()).hasSeconds(10);

    meter.observeLog(1000, 31 * SECOND);
    assertThat(meter.catchUp()).isEmpty();
  }

  @Test
  void checkTakesLong_itIsIdleOnlyOnceTheSlowestDiskWouldHaveFinished() {
    meter.observeChecking(100 << 20, 0);
    meter.observeChecking(100 << 20, 107 * SECOND);

    assertThat(meter.catchUp().orElseThrow().idleFor()).hasSeconds(7);
  }
}
