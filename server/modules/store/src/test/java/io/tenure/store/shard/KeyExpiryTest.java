package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.MemoryTable;
import io.tenure.legacy.EarlierFormats;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.keys.KeyClockKeeper;
import io.tenure.store.shard.keys.KeyRecords;
import io.tenure.wire.Formats;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long results are kept, as leaders with different key windows and wall clocks take turns. */
@ParameterizedClass
@ValueSource(
    ints = {Formats.FIRST, EarlierFormats.THIRD, EarlierFormats.FOURTH, Formats.OLDEST_SERVED})
class KeyExpiryTest {
  private static final String OBJECT = "counter/x";
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long YEAR_2999 = Instant.parse("2999-01-01T00:00:00Z").toEpochMilli();

  @Parameter int format;
  private ManualLoop loop;
  private MemoryTable table;
  private Lease.Builder lease;
  private KeyRecords keys;
  private KeyClockKeeper leader;

  /** From format 4 on, a clock that has dropped results goes back only if a peer agrees. */
  private boolean doesAPeerAgree;

  @BeforeEach
  void foundShard() {
    loop = new ManualLoop();
    table = new MemoryTable();
    lease = Lease.newBuilder();
    keys = new KeyRecords(table, _ -> lease.build());
    keys.useFormat(format);
  }

  @ParameterizedTest
  @CsvSource({"4, 8", "4, 3600", "3600, 4", "8, 4"})
  void theWindowOfAUsedShardChanges_newKeysAreKeptForTheNewWindow(int before, int after) {
    leadWithWindowOf(before);
    String old = record(timedKey(loop.wallMillis()));
    pass(before + 2 + before / 100);
    assertThat(find(old).getExpired()).isTrue();

    leadWithWindowOf(after);
    List<String> fresh = List.of(record(timedKey(loop.wallMillis())), record("opaque"));

    pass(after - 1);
    assertThat(fresh).map(this::find).allMatch(FoundKey::hasRecord);
    assertThat(find(old).getExpired()).isTrue();
    pass(4 + after / 20);
    assertThat(fresh).map(this::find).allMatch(FoundKey::getExpired);
  }

  @Test
  void aSocketsCallWasRefusedByAClockThatIsThenSetBack_itsKeyStaysRefused() {
    long now = loop.wallMillis();
    keys.move(
        KeyClock.newBuilder().setNowMillis(YEAR_2999).setHorizonMillis(YEAR_2999 - 1).build());
    String key = timedKey(now);
    KeyRecord refusal = KeyRecord.newBuilder().setKey(key).setStatus(Status.KEY_EXPIRED).build();
    LeaseEdits.addKey(keys, OBJECT, refusal, lease);

    leadWithWindowOf(60);
    pass(2);

    assertThat(find(timedKey(now - 1))).isEqualTo(FoundKey.getDefaultInstance());
    assertThat(find(key).getRecord().getStatus()).isEqualTo(Status.KEY_EXPIRED);
  }

  @Test
  void theWindowIsRaisedToAWeek_theTimeThatEndsQuarantinesStillMovesEveryHalfMinute() {
    leadWithWindowOf(4);
    record("opaque");
    pass(10);

    leadWithWindowOf(7 * 86_400);

    for (int i = 0; i < 10; i++) {
      pass(20);
      assertThat(loop.wallMillis() - keys.clock().getNowMillis()).isLessThan(31_000);
    }
  }

  @Test
  void theClockWasWrittenWithoutItsWindow_itMovesOnUnderALongerOne() {
    long now = loop.wallMillis();
    keys.move(KeyClock.newBuilder().setNowMillis(now).setHorizonMillis(now - 4000).build());
    record(timedKey(now - 5000));

    leadWithWindowOf(60);
    String key = record(timedKey(loop.wallMillis()));
    pass(65);

    assertThat(find(key).getExpired()).isTrue();
  }

  @Test
  void aKeyIsDatedFarAhead_itsResultIsKeptForOneWindowAndThenDropped() {
    leadWithWindowOf(60);
    String key = record(timedKey(YEAR_2999));
    int rowsWithResult = rows();

    pass(59);
    assertThat(find(key).getRecord().getFingerprint()).isEqualTo(key.hashCode());
    pass(5);

    assertThat(find(key).getExpired()).isTrue();
    assertThat(rows()).isEqualTo(rowsWithResult - 1);
  }

  @Test
  void theTimeOfAnEarlyKeyComesAndGoes_itStaysExpiredAndLeavesNothing() {
    leadWithWindowOf(10);
    int rowsBefore = rows();
    String key = record(timedKey(loop.wallMillis() + 100_000));
    pass(12);

    for (int second = 0; second < 110; second++) {
      assertThat(find(key).getExpired()).isTrue();
      pass(1);
    }

    assertThat(rows()).isEqualTo(rowsBefore);
  }

  @Test
  void theShardWasDownForADay_keysStillExpireAfterOneWindow() {
    leadWithWindowOf(60);
    loop.runFor(DAY_MILLIS);
    leadWithWindowOf(60);

    String key = record(timedKey(loop.wallMillis()));

    pass(59);
    assertThat(find(key).hasRecord()).isTrue();
    pass(5);
    assertThat(find(key).getExpired()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whateverWindowsAndWallClocksDo_noKeyIsTakenForNewAgainAndTimeGoesOn(boolean hasPeer) {
    doesAPeerAgree = hasPeer;
    for (int seed = 0; seed < 200; seed++) {
      foundShard();
      playHistory(new SplittableRandom(seed), "seed " + seed);
    }
  }

  private void playHistory(SplittableRandom random, String seed) {
    List<Long> offsets = List.of(0L, 0L, 1000L, -3000L, 30_000L, DAY_MILLIS, -DAY_MILLIS);
    List<String> used = new ArrayList<>();
    leadWithWindowOf(4);
    for (int step = 0; step < 60; step++) {
      long offset = offsets.get(random.nextInt(offsets.size()));
      String key = random.nextInt(4) == 0 ? "opaque" + step : timedKey(loop.wallMillis() + offset);
      switch (random.nextInt(6)) {
        case 0 -> leadWithWindowOf(List.of(2, 4, 20, 300).get(random.nextInt(4)));
        case 1 -> loop.jumpWallClock(offset);
        default -> {
          if (find(key).equals(FoundKey.getDefaultInstance())) {
            used.add(record(key));
          }
        }
      }
      pass(random.nextInt(3));
      for (String each : used) {
        FoundKey found = find(each);
        assertThat(found.getExpired() || found.getRecord().getFingerprint() == each.hashCode())
            .as("%s: %s", seed, each)
            .isTrue();
      }
    }
    loop.jumpWallClock(100 * DAY_MILLIS);
    leadWithWindowOf(4);
    List<String> last = List.of(record("last"), record(timedKey(YEAR_2999)));
    pass(7);
    assertThat(last).as(seed).map(this::find).allMatch(FoundKey::getExpired);
  }

  private void leadWithWindowOf(int seconds) {
    leader = new KeyClockKeeper(loop, Duration.ofSeconds(seconds));
    leader.observe(keys.clock());
    tick();
  }

  private void pass(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      tick();
    }
  }

  private void tick() {
    loop.runFor(100);
    List<Long> peersWallMillis = doesAPeerAgree ? List.of(loop.wallMillis()) : List.of();
    leader.due(keys, peersWallMillis).ifPresent(keys::move);
    leader.observe(keys.clock());
    table.commit(table.appliedIndex() + 1);
  }

  private String record(String key) {
    KeyRecord record = KeyRecord.newBuilder().setKey(key).setFingerprint(key.hashCode()).build();
    LeaseEdits.addKey(keys, OBJECT, record, lease);
    table.commit(table.appliedIndex() + 1);
    return key;
  }

  private FoundKey find(String key) {
    return keys.find(OBJECT, key);
  }

  private int rows() {
    return table.size();
  }

  /** All have the same random part, as those of a careless client might. */
  private static String timedKey(long millis) {
    return new UUID(millis << 16 | 0x7000, Long.MIN_VALUE).toString();
  }
}
