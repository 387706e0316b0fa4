package io.tenure.wire;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutsTest {
  @ParameterizedTest
  @CsvSource({"0, 150, 1500", "500, 30, 500", "500, 150, 1200", "2500, 150, 2500", "0, 900, 3000"})
  void aTenancy_lastsAsSetButAtLeastEightRoundTrips(
      int settingMillis, int roundTripMillis, long expectedMillis) {
    ClusterMap.Builder map = ClusterMap.newBuilder().setFailureTimeoutMillis(settingMillis);
    map.addDistancesBuilder().setRoundTripMillis(10);
    map.addDistancesBuilder().setRoundTripMillis(roundTripMillis);

    assertThat(NANOSECONDS.toMillis(Timeouts.of(map).tenancyNanos())).isEqualTo(expectedMillis);
  }
}
