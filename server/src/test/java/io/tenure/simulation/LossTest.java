package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Fifty nodes in five regions, each of them host and store. */
class LossTest {
  private static final List<List<Role>> REGION = Loss.region(10, 0, 0, 4);

  @Test
  void whenARegionIsLostWithTheCoordinatorsLeader_threeOthersShareItsObjectsInTime() {
    Loss loss = Loss.ofRegion(REGION, "a");

    assertThat(List.of(loss.first, loss.soon, loss.later)).allMatch(it -> it.failures == 0);
    assertThat(loss.first.waitsMillis.getLast()).isLessThan(5000);
    assertThat(loss.first.percentByRegion()).hasSize(3);
    assertThat(loss.first.mostPercentOnAHost()).isLessThan(55);
    assertThat(loss.later.owners).isEqualTo(loss.first.owners);
    assertThat(List.of(loss.soon, loss.later))
        .as("led in their refuges")
        .allMatch(it -> it.medianMillis() < 230);
  }

  @Test
  void whenANodeIsLost_itsObjectsStayAtHomeAndSpreadThinly() {
    Loss loss = Loss.ofHost(REGION, "a");

    assertThat(loss.first.failures).isZero();
    assertThat(loss.first.percentByRegion()).containsOnlyKeys("a");
    assertThat(loss.first.mostPercentOnAHost()).isLessThan(30);
    assertThat(loss.later.medianMillis()).as("led from b").isLessThan(180);
  }
}
