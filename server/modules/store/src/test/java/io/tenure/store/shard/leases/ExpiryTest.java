package io.tenure.store.shard.leases;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Command;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.TenancyRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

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
