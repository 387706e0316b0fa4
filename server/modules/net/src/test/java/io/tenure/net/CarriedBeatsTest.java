package io.tenure.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.Cadence;
import io.tenure.wire.Carried;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarriedBeatsTest {
  private static final long POLL_NANOS = Cadence.SHORT_PERIOD_NANOS;

  @ParameterizedTest
  @CsvSource({"FROM_SITE,4", "TO_SITE,4", "TO_HOST,2", "FROM_HOST,2"})
  void aLinkIsBusy_itWritesOnceInSoManyPolls_midwayBetweenTwo(Carried.Leg leg, int polls) {
    Carried carried = Carried.newBuilder().setLeg(leg).build();
    long writtenNanos = CarriedBeats.firstAfter(-7_654_321, carried);

    for (int i = 0; i < 10; i++) {
      long nextNanos = CarriedBeats.firstAfter(writtenNanos + 50_000, carried);

      assertThat(nextNanos - writtenNanos).isEqualTo(polls * POLL_NANOS);
      assertThat(Math.floorMod(nextNanos, POLL_NANOS)).isEqualTo(POLL_NANOS / 2);
      writtenNanos = nextNanos;
    }
  }
}
