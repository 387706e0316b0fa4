package io.tenure.store.shard.keys;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.legacy.ProtoCommit;
import io.tenure.store.shard.LoneShard;
import io.tenure.testkit.Keys;
import io.tenure.wire.Command;
import io.tenure.wire.ExportPage;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Question;
import io.tenure.wire.Status;
import io.tenure.wire.Strikes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore from a shard whose key clock is a day behind, because its cluster was once stopped. */
class KeyClockLagTest {
  private static final Duration WINDOW = Duration.ofSeconds(60);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final String OBJECT = "counter/x";

  private final LoneShard source = new LoneShard(WINDOW);

  KeyClockLagTest() {
    source.openTenancy(0);
    source.loop.jumpWallClock(DAY_MILLIS);
  }

  @Test
  void keysOfEveryKind_keepTheirResultsForTheRestOfTheirWindow() {
    write("long ago");
    source.pass(WINDOW.plusSeconds(10));
    List<String> keys =
        List.of("opaque", timed(0), timed(0).toUpperCase(Locale.ROOT), timed(DAY_MILLIS));
    keys.forEach(this::write);
    source.pass(Duration.ofSeconds(20));

    LoneShard target = restore();

    assertThat(find(target, "long ago").getExpired()).isTrue();
    target.pass(Duration.ofSeconds(35));
    for (String key : keys) {
      assertThat(find(target, key).getRecord().getValue().toStringUtf8()).isEqualTo(key);
    }
    target.pass(Duration.ofSeconds(15));
    assertThat(keys).allMatch(key -> find(target, key).getExpired());
  }

  @Test
  void resultIsRefiledUnderTheVeryTimeOfItsKey_itDoesNotTakeTheRowOfItsMark() {
    List<String> keys =
        IntStream.range(0, 3000).mapToObj(i -> timed(i).toUpperCase(Locale.ROOT)).toList();
    source.writeAll(OBJECT, keys.stream().map(KeyClockLagTest::keyed).toList());

    LoneShard target = restore();

    for (String key : keys) {
      assertThat(find(target, key).getRecord().getValue().toStringUtf8()).isEqualTo(key);
    }
  }

  @Test
  void objectWasJustQuarantined_itsTermDoesNotEndEarly() {
    Question.Builder describe =
        Question.newBuilder().setObject(OBJECT).setDescribe(Question.Plain.getDefaultInstance());
    long clockMillis = source.ask(describe).getDescription().getKeyClockMillis();
    Strikes.Builder strikes = Strikes.newBuilder().setCount(3).setLastMillis(clockMillis);
    source.write(OBJECT, ProtoCommit.newBuilder().setStrikes(strikes));

    var restored = restore().ask(describe).getDescription();

    assertThat(restored.getKeyClockMillis() - restored.getLease().getStrikes().getLastMillis())
        .isLessThan(2000);
  }

  @Test
  void backupHasLainForAWeek_onlyTheCallsOfSavedWorkKeepTheirResults() {
    String alarmsKey = "0123456789abcdef".repeat(2);
    List.of(alarmsKey, "opaque").forEach(this::write);

    LoneShard target = restoreAfter(7 * DAY_MILLIS);
    target.pass(Duration.ofSeconds(35));

    assertThat(find(target, alarmsKey).getRecord().getValue().toStringUtf8()).isEqualTo(alarmsKey);
    assertThat(find(target, "opaque").getExpired()).isTrue();
    moveKeyClock(target, 7 * DAY_MILLIS);
    assertThat(find(target, alarmsKey).hasRecord()).isTrue();
    moveKeyClock(target, 7 * DAY_MILLIS + 35_000);
    assertThat(find(target, alarmsKey).getExpired()).isTrue();
  }

  @Test
  void restoreTakesLongerThanTheWindow_theCallsOfSavedWorkKeepTheirResults() {
    String alarmsKey = "0123456789abcdef".repeat(2);
    write(alarmsKey);

    LoneShard target = restore();
    target.pass(WINDOW.multipliedBy(3));

    assertThat(find(target, alarmsKey).getRecord().getValue().toStringUtf8()).isEqualTo(alarmsKey);
  }

  private static void moveKeyClock(LoneShard shard, long aheadMillis) {
    long nowMillis = shard.loop.wallMillis() + aheadMillis;
    KeyClock.Builder step =
        KeyClock.newBuilder()
            .setNowMillis(nowMillis)
            .setHorizonMillis(nowMillis - WINDOW.toMillis())
            .setWindowMillis(WINDOW.toMillis());
    shard.log(Command.newBuilder().setKeyClock(step).build());
  }

  private LoneShard restore() {
    return restoreAfter(0);
  }

  private LoneShard restoreAfter(long restedMillis) {
    long backupMillis = source.loop.wallMillis();
    var target = new LoneShard(WINDOW, backupMillis + restedMillis);
    List<ExportPage> pages = source.export();
    for (int run = 0; run < 2; run++) {
      for (ExportPage page : pages.reversed()) {
        KeyClockLag lag = KeyClockLag.of(page, backupMillis, backupMillis + restedMillis);
        ExportPage.Builder redated = page.toBuilder().clearPieces();
        page.getPiecesList().forEach(piece -> redated.addPieces(lag.removeFrom(piece)));
        assertThat(target.importPage(redated.build()).hasImported()).isTrue();
      }
    }
    return target;
  }

  private String timed(long aheadMillis) {
    return Keys.timed(Instant.ofEpochMilli(source.loop.wallMillis() + aheadMillis));
  }

  private void write(String key) {
    source.write(OBJECT, keyed(key));
  }

  private static ProtoCommit.Builder keyed(String key) {
    return ProtoCommit.newBuilder()
        .setKey(
            KeyRecord.newBuilder().setKey(key).setStatus(Status.OK).setValue(copyFromUtf8(key)));
  }

  private static FoundKey find(LoneShard shard, String key) {
    Question.Builder question = Question.newBuilder().setObject(OBJECT).setFindKey(key);
    shard.put(question.setMinIndex(1));
    shard.loop.runFor(0);
    return shard.answers().getFirst().getKey();
  }
}
