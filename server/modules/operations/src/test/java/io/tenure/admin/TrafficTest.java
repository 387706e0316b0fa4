package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.CallRate;
import io.tenure.wire.TrafficVitals;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficTest {
  @Test
  void oneOfTwoEdgesIsSlow_percentilesAreOfAllCallsTogether() {
    var quick = TrafficVitals.newBuilder().addAllWaitCounts(List.of(0, 0, 980)).build();
    var slow = TrafficVitals.newBuilder().addAllWaitCounts(List.of(0, 0, 0, 0, 0, 0, 20)).build();

    assertThat(Traffic.of(List.of(quick, slow)).waitMillis()).isEqualTo(new Traffic.Waits(3, 48));
  }

  @Test
  void noCallHasEnded_thereAreNoWaits() {
    assertThat(Traffic.of(List.of(TrafficVitals.getDefaultInstance())).waitMillis()).isNull();
  }

  @Test
  void twoHostsNameOneObject_itsRatesAreAdded() {
    var first = TrafficVitals.newBuilder().addHotObjects(rate("x", 7)).addHotObjects(rate("y", 5));
    var second = TrafficVitals.newBuilder().addHotObjects(rate("y", 4));

    assertThat(Traffic.of(List.of(first.build(), second.build())).hottestObjects())
        .containsExactly(new Traffic.Rate("y", 9), new Traffic.Rate("x", 7));
  }

  private static CallRate rate(String name, float perSecond) {
    return CallRate.newBuilder().setName(name).setPerSecond(perSecond).build();
  }
}
