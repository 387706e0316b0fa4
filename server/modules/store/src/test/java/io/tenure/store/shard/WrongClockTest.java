package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MemoryTable;
import io.tenure.legacy.EarlierFormats;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.keys.KeyClockKeeper;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** One store's wall clock is a day off, or once was. */
class WrongClockTest {
  private static final String OBJECT = "counter/x";
  private static final Duration WINDOW = Duration.ofMinutes(1);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final FoundKey NEW = FoundKey.getDefaultInstance();

  private final ManualLoop loop = new ManualLoop();
  private final MemoryTable table = new MemoryTable();
  private final Lease.Builder lease = Lease.newBuilder();
  private final KeyRecords keys = new KeyRecords(table, _ -> lease.build());
  private final KeyClockKeeper leader = new KeyClockKeeper(loop, WINDOW);
  private final long now = loop.wallMillis();

  WrongClockTest() {
    keys.useFormat(EarlierFormats.FOURTH);
  }

  @Test
  void firstLeaderIsAhead_theShardStartsAtItsPeersTime() {
    loop.jumpWallClock(DAY_MILLIS);

    step(List.of(now));

    assertThat(find(now)).isEqualTo(NEW);
  }

  @Test
  void oneLeaderIsBehind_itDoesNotSetTheClockBack() {
    step(List.of(now, now));
    loop.jumpWallClock(-DAY_MILLIS);

    step(List.of(now));

    assertThat(keys.clock().getNowMillis()).isEqualTo(now);
  }

  @Test
  void clockWasAheadAndHasDroppedAResult_itComesBack_andOnlyThatKeyStaysRefused() {
    record(now - 10);
    keys.move(dayAhead());

    step(List.of(now, now));
    record(now + 10);

    assertThat(find(now - 10).getExpired()).isTrue();
    assertThat(find(now)).isEqualTo(NEW);
    assertThat(find(now + 10).hasRecord()).isTrue();
  }

  @Test
  void clockGoesAheadAndComesBackASecondTime_whatItDroppedInBetweenStaysRefused() {
    for (long keyMillis : List.of(now, now + 10)) {
      record(keyMillis);
      keys.move(dayAhead());
      step(List.of(now, now));
    }

    assertThat(find(now + 10).getExpired()).isTrue();
    assertThat(find(now + 11)).isEqualTo(NEW);
  }

  @Test
  void sharesComeFromAShardThatIsAhead_ownResultsStay_andFreshKeysAreTaken() {
    step(List.of(now, now));
    record(now);

    keys.adoptRefusals(dayAhead());

    assertThat(find(now - 1).getExpired()).isTrue();
    assertThat(find(now).hasRecord()).isTrue();
    assertThat(find(now + 1)).isEqualTo(NEW);
  }

  @Test
  void backupOfAShardThatWasAheadIsRestored_freshKeysAreTaken() {
    step(List.of(now, now));
    lease.setNewestKeyMillis(now);

    keys.adoptClock(dayAhead());

    assertThat(find(now).getExpired()).isTrue();
    assertThat(find(now + 1)).isEqualTo(NEW);
  }

  @Test
  void shardWasStoppedForADay_oldKeysAreStaleOnlyIfTwoClocksSaySo() {
    step(List.of(now, now));
    loop.jumpWallClock(DAY_MILLIS);

    step(List.of(now + 1000));
    assertThat(keys.clock().getStaleBeforeMillis()).isLessThan(now);

    step(List.of(now + DAY_MILLIS));
    assertThat(keys.clock().getStaleBeforeMillis()).isEqualTo(now + DAY_MILLIS - WINDOW.toMillis());
    assertThat(keys.clock().getHorizonMillis()).isLessThan(now);
  }

  private KeyClock dayAhead() {
    return KeyClock.newBuilder()
        .setNowMillis(now + DAY_MILLIS)
        .setHorizonMillis(now + DAY_MILLIS - WINDOW.toMillis())
        .setWindowMillis(WINDOW.toMillis())
        .setFirstKeyMillis(now)
        .build();
  }

  private void step(List<Long> peersWallMillis) {
    leader.observe(keys.clock());
    loop.runFor(1000);
    leader.due(keys, peersWallMillis).ifPresent(keys::move);
  }

  private void record(long keyMillis) {
    LeaseEdits.addKey(
        keys,
        OBJECT,
        KeyRecord.newBuilder().setKey(keyAt(keyMillis)).setStatus(Status.OK).build(),
        lease);
  }

  private FoundKey find(long keyMillis) {
    table.commit(table.appliedIndex() + 1);
    return keys.find(OBJECT, keyAt(keyMillis));
  }

  private static String keyAt(long millis) {
    return new UUID(millis << 16 | 0x7000, Long.MIN_VALUE).toString();
  }
}
