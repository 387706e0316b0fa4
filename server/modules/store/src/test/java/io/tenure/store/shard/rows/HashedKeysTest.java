package io.tenure.store.shard.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.Folders;
import io.tenure.kv.MemoryTable;
import io.tenure.kv.Rocks;
import io.tenure.kv.RocksTable;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.legacy.EarlierFormats;
import io.tenure.store.shard.LeaseEdits;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.store.shard.backups.ObjectExporter;
import io.tenure.store.shard.keys.KeyClockLag;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.ledger.ObjectImporter;
import io.tenure.store.shard.moves.ObjectReader;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.MovePiece;
import io.tenure.wire.MoveVerdict;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.PurgeCommand;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opaque keys in both formats: each is answered within its window, and refused for good after. */
class HashedKeysTest {
  private static final String OBJECT = "test/" + new UUID(1, 2);
  private static final long WINDOW_MILLIS = 3_600_000;
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** A key is filed four steps of the key clock ahead. */
  private static final long SLACK_MILLIS = 120_000;

  private final Home home = new Home(new MemoryTable(), START_MILLIS);

  @Test
  void keysOfBothFormats_expireInTheSameMillisecond_andAreNeverNewAgain() {
    home.record(Formats.FIRST, "old", Status.OK);
    home.record(EarlierFormats.SECOND, "new", Status.OK);

    home.pass(WINDOW_MILLIS + SLACK_MILLIS);
    home.assertAnswers(List.of("old", "new"));
    assertThat(home.find("new").getRecord().getEarlierMillis()).isZero();
    home.pass(1);
    home.assertRefuses(List.of("old", "new"));
    home.pass(1000 * WINDOW_MILLIS);

    home.assertRefuses(List.of("old", "new"));
    assertThat(home.find("unused")).isEqualTo(FoundKey.getDefaultInstance());
    assertThat(home.ledger.keys.find("test/other", "new")).isEqualTo(FoundKey.getDefaultInstance());
    assertThat(HashedKeys.periodsIn(home.table)).isEmpty();
  }

  @Test
  void anErasedObjectMovesBeforeItsPurge_onlyItsLaterResultsGoAlong() {
    List<String> earlier = home.recordInBothFormats(1);
    home.ledger.leases.put(OBJECT, home.ledger.lease(OBJECT).toBuilder().setErasures(1).build());
    home.commit();
    List<String> later = home.recordInBothFormats(1);
    var target = new Home(new MemoryTable(), START_MILLIS);

    home.moveTo(target);

    target.assertRefuses(earlier);
    target.assertAnswers(later);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aBackupIsTakenWhileResultsAreHandedOn_noMarkReplacesOne(
      boolean isOutsideFirst, boolean isOneEntry) {
    String erased = new UUID(START_MILLIS << 16 | 0x7001, Long.MIN_VALUE).toString();
    String handedOn = new UUID(START_MILLIS << 16 | 0x7002, Long.MIN_VALUE).toString();
    var inside = new Home(new MemoryTable(), START_MILLIS);
    inside.record(Formats.SIXTH, handedOn, Status.OK);
    PurgeCommand.Builder purge = PurgeCommand.newBuilder();
    for (String key : List.of(erased, handedOn)) {
      home.record(Formats.SIXTH, key, Status.OK);
      purge.addWithdrawn(ByteString.copyFrom(Rows.keyResult(START_MILLIS, OBJECT, key)));
    }
    home.ledger.purges.apply(purge.build());
    home.commit();
    var restored = new Home(new MemoryTable(), START_MILLIS);

    (isOutsideFirst ? List.of(home, inside) : List.of(inside, home))
        .forEach(source -> source.restoreInto(restored, isOneEntry ? () -> {} : restored::commit));
    restored.commit();

    restored.assertAnswers(List.of(handedOn));
    restored.assertRefuses(List.of(erased));
  }

  @Test
  void entriesAreOfTheFirstFormat_nothingIsStoredThatAnOlderReleaseWouldMiss() {
    home.record(Formats.FIRST, "old", Status.OK);

    assertThat(home.table.get(Rows.keyMark(OBJECT, "old"))).hasSize(Long.BYTES);
    assertThat(home.table.get(Rows.keyPeriods())).isNull();
  }

  @Test
  void aRecordThatMayBeReplacedOutlivesItsReplacement_theKeyIsNotFreeAgain() {
    String ofAnObject = "0123456789abcdef".repeat(2);
    home.record(EarlierFormats.SECOND, "key", Status.OVERLOADED);
    home.record(EarlierFormats.SECOND, ofAnObject, Status.REJECTED);
    assertThat(home.find("key").getRecord().getStatus()).isEqualTo(Status.OVERLOADED);
    home.windowMillis = 5000;
    home.pass(1);

    home.record(EarlierFormats.SECOND, "key", Status.OK);
    home.record(EarlierFormats.SECOND, ofAnObject, Status.OK);

    home.assertAnswers(List.of("key", ofAnObject));
    home.pass(10_000);
    home.assertRefuses(List.of("key", ofAnObject));
  }

  @Test
  void theReplicaRestartsAndTheWindowChanges_everyResultIsStillFound_amongFewPeriods() {
    List<String> keys = new ArrayList<>();
    for (int minute = 0; minute < 200; minute++) {
      home.windowMillis = minute < 170 ? WINDOW_MILLIS : 5 * WINDOW_MILLIS;
      home.pass(60_000);
      keys.add(home.record(EarlierFormats.SECOND, "key-" + minute, Status.OK));
      home.ledger = new Ledger(home.table, Contents.EVENTS_KEPT, () -> 1 << 20);
      assertThat(HashedKeys.periodsIn(home.table)).hasSizeLessThan(24);
    }

    home.assertRefuses(keys.subList(0, 107));
    home.assertAnswers(keys.subList(107, 200));
  }

  @Test
  void theObjectMovesThereAndBackAndIsRestored_keysOfBothFormatsKeepTheirOutcomes() {
    List<String> expired = home.recordInBothFormats(15_000);
    home.pass(WINDOW_MILLIS + SLACK_MILLIS + 1);
    List<String> recent = home.recordInBothFormats(15_000);
    var other = new Home(new MemoryTable(), START_MILLIS - 100 * WINDOW_MILLIS);
    var restored = new Home(new MemoryTable(), START_MILLIS + 7 * WINDOW_MILLIS + 1);

    home.moveTo(other);
    other.moveTo(home);
    home.restoreInto(restored);

    for (Home each : List.of(other, home, restored)) {
      each.pass(WINDOW_MILLIS);
      each.assertRefuses(expired);
      each.assertAnswers(recent);
      each.pass(SLACK_MILLIS + 1);
      each.assertRefuses(recent);
    }
  }

  @Test
  void aBackupHasAPartOfAHash_itIsRefused() {
    ExportPage.Builder page = ExportPage.newBuilder();
    page.addPiecesBuilder().setObject(OBJECT).setKeyHashes(ByteString.copyFrom(new byte[13]));

    assertThat(ObjectImporter.objectionTo(page.build())).isPresent();
  }

  @Test
  void randomUuidsHaveExpired_eachLeavesUnderTwentyBytes_inTheFilesAndInABackup(
      @TempDir Path folder) throws IOException {
    int count = 200_000;
    try (var rocks = new Rocks(folder, 256 << 20);
        var table = RocksTable.open(rocks, folder.resolve("table"))) {
      var real = new Home(table, START_MILLIS);
      for (int i = 1; i <= count; i++) {
        real.record(EarlierFormats.SECOND, UUID.randomUUID().toString(), Status.OK);
        if (i % 1000 == 0) {
          real.pass(30_001);
        }
      }
      real.pass(2 * WINDOW_MILLIS);
      // The first two drop the files of the results.
      Stream.of("first", "second", "third").forEach(it -> table.checkpoint(folder.resolve(it)));

      List<Path> files = Folders.list(folder.resolve("third"));
      long fileBytes = files.stream().mapToLong(file -> file.toFile().length()).sum();
      long backupBytes = real.export().stream().mapToLong(ExportPage::getSerializedSize).sum();
      assertThat(fileBytes).isLessThan(20L * count);
      assertThat(backupBytes).isLessThan(13L * count);
    }
  }

  /** A shard's records, without its log. */
  private static final class Home {
    final Table table;
    Ledger ledger;
    long nowMillis;
    long windowMillis = WINDOW_MILLIS;

    Home(Table table, long nowMillis) {
      this.table = table;
      this.ledger = new Ledger(table, Contents.EVENTS_KEPT, () -> 1 << 20);
      pass(nowMillis);
    }

    void pass(long millis) {
      nowMillis += millis;
      KeyClock.Builder step = KeyClock.newBuilder().setWindowMillis(windowMillis);
      ledger.keys.move(
          step.setNowMillis(nowMillis).setHorizonMillis(nowMillis - windowMillis).build());
      commit();
    }

    /** The result is the key itself, which is also returned. */
    String record(int format, String key, Status status) {
      Lease.Builder lease = ledger.lease(OBJECT).toBuilder().setSequence(1);
      KeyRecord.Builder record = KeyRecord.newBuilder().setKey(key).setStatus(status);
      ledger.keys.useFormat(format);
      LeaseEdits.addKey(
          ledger.keys, OBJECT, record.setValue(ByteString.copyFromUtf8(key)).build(), lease);
      ledger.leases.put(OBJECT, lease.build());
      commit();
      return key;
    }

    List<String> recordInBothFormats(int each) {
      List<String> keys = new ArrayList<>();
      for (int i = 0; i < each; i++) {
        keys.add(record(Formats.FIRST, UUID.randomUUID().toString(), Status.OK));
        keys.add(record(EarlierFormats.SECOND, UUID.randomUUID().toString(), Status.OK));
      }
      return keys;
    }

    FoundKey find(String key) {
      return ledger.keys.find(OBJECT, key);
    }

    void assertAnswers(List<String> keys) {
      for (String key : keys) {
        assertThat(find(key).getRecord().getStatus()).isEqualTo(Status.OK);
        assertThat(find(key).getRecord().getValue().toStringUtf8()).isEqualTo(key);
      }
    }

    void assertRefuses(List<String> keys) {
      assertThat(keys).allMatch(key -> find(key).getExpired());
    }

    void moveTo(Home target) {
      long move = ledger.lease(OBJECT).getMoves() + 1;
      Lease lease = ledger.lease(OBJECT).toBuilder().setMoves(move).build();
      var reader = new ObjectReader(table, table.snapshot(), OBJECT, lease.getErasures());
      int number = 0;
      for (byte[] from = {}; from != null; ) {
        ObjectReader.RowPage page = reader.read(from, nowMillis);
        MovePiece.Builder piece = page.contents().toBuilder().setMove(move).setNumber(++number);
        if (number == 1) {
          piece.setLease(lease.toByteString());
        }
        target.apply(MoveCommand.newBuilder().setPiece(piece));
        from = page.next();
      }
      MoveVerdict.Builder verdict = MoveVerdict.newBuilder().setMove(move).setHasMoved(true);
      target.apply(MoveCommand.newBuilder().setVerdict(verdict));
    }

    /** As if this shard's clock had lagged, and the backup had only just been taken. */
    void restoreInto(Home target) {
      restoreInto(target, target::commit);
    }

    void restoreInto(Home target, Runnable afterEachPage) {
      var moved = new MovedObjects();
      List<ExportPage> pages = export();
      pages.forEach(page -> moved.note(1, page));
      for (ExportPage page : pages) {
        assertThat(ObjectImporter.objectionTo(page)).isEmpty();
        KeyClockLag lag = KeyClockLag.of(page, target.nowMillis, target.nowMillis);
        ExportPage.Builder sent = ExportPage.newBuilder().setKeyClock(moved.keyClock());
        for (ObjectPiece piece : page.getPiecesList()) {
          sent.addPieces(lag.removeFrom(moved.settled(1, piece)));
        }
        target.ledger.importer.add(sent.build());
        afterEachPage.run();
      }
    }

    List<ExportPage> export() {
      List<ExportPage> pages = new ArrayList<>();
      try (Snapshot snapshot = table.snapshot()) {
        ByteString from = ByteString.EMPTY;
        do {
          pages.add(
              new ObjectExporter()
                  .read(snapshot, ReadSnapshot.newBuilder().setFrom(from).build())
                  .orElseThrow());
          from = pages.getLast().getNext();
        } while (!from.isEmpty());
      }
      return pages;
    }

    private void apply(MoveCommand.Builder command) {
      ledger.moves.apply(command.setObject(OBJECT).build());
      commit();
    }

    private void commit() {
      ledger.commit(table.appliedIndex() + 1);
    }
  }
}
