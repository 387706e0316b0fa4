package io.tenure.host.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.commit.SendTime;
import io.tenure.loop.ManualLoop;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenancyClockTest {
  /** chrony slews by a twelfth by default, and by a tenth at most. */
  @ParameterizedTest
  @CsvSource({"500, 12", "1500, 12", "8000, 12", "500, 10", "1500, 10", "8000, 10"})
  void aHostSlewsBackAndItsShardForward_theHostStopsFirst(int lengthMillis, int slewsByOneIn) {
    var host = new ManualLoop();
    var clock = new TenancyClock(lengthMillis, host);
    clock.renewed(new SendTime(host.nanoTime(), host.wallMillis()));
    int endedByShardMillis = lengthMillis * (slewsByOneIn - 1) / (slewsByOneIn + 1);
    int usefulMillis = lengthMillis * 3 / 4;

    host.runFor(usefulMillis);
    assertThat(clock.isValid()).isTrue();
    host.runFor(endedByShardMillis - usefulMillis);
    assertThat(clock.isValid()).isFalse();
  }
}
