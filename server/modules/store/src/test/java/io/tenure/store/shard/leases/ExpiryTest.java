package io.tenure.store.shard.leases;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Command;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.TenancyRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryTest {
  @Test
  void leaderStallsNearTheEndOfALengthenedTenancy_itStillEndsWithinTenSeconds() {
    OpenTenancy.Builder terms = OpenTenancy.newBuilder().setLengthMillis(8000);
    var alive = List.of(TenancyRecord.newBuilder().setId(1).setTerms(terms).build());
    var expiry = new Expiry();
    expiry.observe(alive, 0);

    expiry.startGrace(alive, MILLISECONDS.toNanos(7000));

    assertThat(expiry.overdue(alive, MILLISECONDS.toNanos(8000))).isEmpty();
    assertThat(expiry.overdue(alive, MILLISECONDS.toNanos(9500))).hasSize(1);
  }

  @Test
  void leaderStallsLongAfterALengthenedTenancyFellSilent_itEndsOnTime() {
    assertThat(overdueAfterStall(0, 7200, 8200)).hasSize(1);
  }

  @Test
  void leaderStallsPastTheEndOfALengthenedTenancy_itFirstReadsWhatCameMeanwhile() {
    assertThat(overdueAfterStall(0, 9000, 9100)).isEmpty();
  }

  @Test
  void hostOfALengthenedTenancyWasHeardLately_itGetsTheWholeGrace() {
    assertThat(overdueAfterStall(6000, 7200, 9000)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"600, 800", "600, 300", "900, 900"})
  void leaderPausesAgainAndAgain_onlyADeadHostsTenancyEnds(int pauseMillis, int runMillis) {
    var alive = List.of(tenancyOf(1, "dead"), tenancyOf(2, "living"));
    var expiry = new Expiry();
    expiry.observe(alive, 0);
    List<Command.End> ends = new ArrayList<>();

    for (int millis = pauseMillis; millis < 7000; millis += pauseMillis) {
      expiry.stoodStill(alive, MILLISECONDS.toNanos(pauseMillis), MILLISECONDS.toNanos(millis));
      for (int ticks = runMillis / 100; ticks > 0; ticks--, millis += 100) {
        ends.addAll(expiry.overdue(alive, MILLISECONDS.toNanos(millis)));
      }
      var renewed = alive.getLast().toBuilder().setLastBatch(millis).build();
      alive = List.of(alive.getFirst(), renewed);
      expiry.observe(alive, MILLISECONDS.toNanos(millis));
    }

    assertThat(ends).map(Command.End::getTenancy).containsOnly(1L);
  }

  @Test
  void leaderPausesForAMinute_everyHostGetsItsGrace() {
    var alive = List.of(tenancyOf(1, "a"));
    var expiry = new Expiry();
    expiry.observe(alive, 0);

    expiry.stoodStill(alive, MILLISECONDS.toNanos(60_000), MILLISECONDS.toNanos(60_400));

    assertThat(expiry.overdue(alive, MILLISECONDS.toNanos(61_000))).isEmpty();
  }

  private static TenancyRecord tenancyOf(long id, String host) {
    OpenTenancy.Builder terms = OpenTenancy.newBuilder().setLengthMillis(1500);
    return TenancyRecord.newBuilder().setId(id).setHost(host).setTerms(terms).build();
  }

  private static List<Command.End> overdueAfterStall(
      long heardMillis, long resumedMillis, long nowMillis) {
    OpenTenancy.Builder terms = OpenTenancy.newBuilder().setLengthMillis(8000);
    var alive = List.of(TenancyRecord.newBuilder().setId(1).setHost("a").setTerms(terms).build());
    var expiry = new Expiry();
    expiry.observe(alive, 0);
    expiry.heardFrom("a", alive, MILLISECONDS.toNanos(heardMillis));
    expiry.startGrace(alive, MILLISECONDS.toNanos(resumedMillis));
    return expiry.overdue(alive, MILLISECONDS.toNanos(nowMillis));
  }
}
