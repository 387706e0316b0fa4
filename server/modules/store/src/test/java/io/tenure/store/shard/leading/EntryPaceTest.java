package io.tenure.store.shard.leading;

import static io.tenure.store.shard.leading.EntryPace.MOST_ON_THEIR_WAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.loop.CpuLoad;
import io.tenure.loop.ManualLoop;
import org.junit.jupiter.api.Test;

class EntryPaceTest {
  private static final long MILLISECOND = 1_000_000;

  private final ManualLoop loop = new ManualLoop();
  private final EntryPace pace = new EntryPace(loop, this::propose);
  private int entries;

  @Test
  void replicasAreNear_anEntryWaitsForNoTimer_butForThoseOnTheirWay() {
    pace.applied(MILLISECOND, 0);

    request(MOST_ON_THEIR_WAY + 3);
    assertThat(entries).isEqualTo(MOST_ON_THEIR_WAY);

    pace.applied(MILLISECOND, MOST_ON_THEIR_WAY - 1);
    loop.runFor(0);
    assertThat(entries).isEqualTo(MOST_ON_THEIR_WAY + 1);
  }

  @Test
  void entriesAreDropped_theNextDoesNotWaitForThemForGood() {
    pace.applied(MILLISECOND, 0);

    request(MOST_ON_THEIR_WAY + 1);
    loop.runFor(EntryPace.OVERDUE_NANOS / MILLISECOND);

    assertThat(entries).isEqualTo(MOST_ON_THEIR_WAY + 1);
  }

  @Test
  void replicasAreFarAndCoresIdle_anEntryOfALightLoadWaitsForNothing() {
    loop.cpu = CpuLoad.LIGHT;
    pace.applied(30 * MILLISECOND, 0);

    request(10);

    assertThat(entries).isEqualTo(10);
  }

  @Test
  void hostsKeepABeat_anEntryWaitsUntilItsLastBatchHasCome_orIsLate() {
    keepBeat(1, 2);

    send(1);
    assertThat(entries).isZero();
    send(2);
    assertThat(entries).isEqualTo(1);

    loop.runFor(4);
    send(1);
    loop.runFor(1);
    assertThat(entries).isEqualTo(1);
    loop.runFor(1);
    assertThat(entries).isEqualTo(2);
    send(2);
    assertThat(entries).as("the late batch does not wait").isEqualTo(3);
  }

  @Test
  void aHostFallsSilent_soonNoEntryWaitsForIt() {
    keepBeat(1, 2);
    for (int i = 0; i < 3; i++) {
      send(1);
      loop.runFor(4);
    }
    entries = 0;

    send(1);

    assertThat(entries).isOne();
  }

  @Test
  void anEntryWithoutWorkIsWanted_itGoesWithTheNextBeat_orAfterOneIfNoneComes() {
    keepBeat(1);

    request(1);
    assertThat(entries).isZero();
    send(1);
    assertThat(entries).isEqualTo(1);

    loop.runFor(1);
    request(1);
    loop.runFor(5);
    assertThat(entries).isEqualTo(2);
  }

  private void keepBeat(long... tenancies) {
    pace.applied(30 * MILLISECOND, 0);
    for (int i = 0; i < 100; i++) {
      for (long tenancy : tenancies) {
        send(tenancy);
      }
      loop.runFor(4);
    }
    entries = 0;
  }

  private void send(long tenancy) {
    pace.logged(tenancy, /* isLocal= */ false, 5);
    loop.runFor(0);
  }

  private void request(int times) {
    for (int i = 0; i < times; i++) {
      pace.request();
      loop.runFor(0);
    }
  }

  private void propose() {
    entries++;
    pace.proposed(loop.nanoTime());
  }
}
