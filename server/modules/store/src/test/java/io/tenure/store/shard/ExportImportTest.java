package io.tenure.store.shard;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.tenure.wire.SnapshotOrder.Action.DROP;
import static io.tenure.wire.SnapshotOrder.Action.KEEP;
import static io.tenure.wire.SnapshotOrder.Action.TAKE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.legacy.ProtoCommit;
import io.tenure.store.export.HeldSnapshots;
import io.tenure.store.shard.backups.BackupRequests;
import io.tenure.store.shard.rows.Rows;
import io.tenure.testkit.Keys;
import io.tenure.wire.Entry;
import io.tenure.wire.ExportPage;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Question;
import io.tenure.wire.SnapshotOrder;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Objects that are copied from one shard to another, which is what a restore does. */
class ExportImportTest {
  private static final Duration WINDOW = Duration.ofSeconds(30);
  private static final String OBJECT = "board/ü";

  private final LoneShard source = new LoneShard(WINDOW);
  private final LoneShard target = new LoneShard(WINDOW);

  ExportImportTest() {
    source.openTenancy(0);
  }

  @Test
  void pagesComeBackwardsAndTwice_theTargetHasEveryRowOfTheSource() {
    Instant now = Instant.ofEpochMilli(source.loop.wallMillis());
    for (String key :
        List.of(
            Keys.opaque(),
            Keys.timed(now),
            Keys.timed(now).toUpperCase(Locale.ROOT),
            Keys.timed(now.plus(Duration.ofDays(1))))) {
      source.write(OBJECT, keyed(key).addWrites(entry("big " + key, "v".repeat(400_000))));
    }
    ByteString alarm = ByteString.copyFrom(ByteBuffer.allocate(8).putLong(1L << 50).array());
    source.write(
        "timer/t",
        ProtoCommit.newBuilder()
            .addWrites(Entry.newBuilder().setKey(StateKeys.ALARMS).setValue(alarm)));
    source.write("chat/gone", ProtoCommit.newBuilder().addEvents(copyFromUtf8("1")));
    source.write("chat/gone", ProtoCommit.newBuilder().setDeletesObject(true));
    source.write("chat/here", ProtoCommit.newBuilder().addEvents(copyFromUtf8("1")));
    // A kind of series that a later feature might add.
    byte[] series = Rows.state(OBJECT);
    series[series.length - 1] = 'z';
    source.table.putIn(series, new byte[] {1}, new byte[] {2});

    List<ExportPage> pages = source.export();
    pages.reversed().forEach(target::importPage);
    pages.forEach(target::importPage);

    assertThat(pages).hasSizeGreaterThan(1);
    assertThat(rowsButLeasesOf(target)).isEqualTo(rowsButLeasesOf(source));
    assertThat(piecesOf(target.export())).isEqualTo(piecesOf(pages));
  }

  @Test
  void theSourceHasForgottenAResultThatTheTargetWouldStillKeep_theKeyIsRefusedThereToo() {
    String timed = Keys.timed(Instant.ofEpochMilli(source.loop.wallMillis()));
    source.write(OBJECT, keyed(timed));
    source.write(OBJECT, keyed("opaque"));
    source.pass(WINDOW.multipliedBy(2));
    source.write(OBJECT, keyed("recent"));

    source.export().forEach(target::importPage);
    target.pass(Duration.ofSeconds(2));

    assertThat(find(target, timed).getExpired()).isTrue();
    assertThat(find(target, "opaque").getExpired()).isTrue();
    assertThat(find(target, "recent").hasRecord()).isTrue();
  }

  @Test
  void aLeaseWasClaimedButNeverUsed_itIsNotExported() {
    source.claim(OBJECT);

    assertThat(piecesOf(source.export())).isEmpty();
  }

  @Test
  void theTargetHasATenancyWithTheOldHoldersId_anyHostCanClaimAndGetsAnEpochAboveTheFloor() {
    source.write(OBJECT, keyed("k"));
    source.export().forEach(target::importPage);
    target.openTenancy(1000);
    target.openTenancy(1000);

    assertThat(target.claim(OBJECT).getEpoch()).isEqualTo(1001);
    assertThat(target.claim(OBJECT).getEpoch()).isEqualTo(1002);
    assertThat(target.claim("counter/new").getEpoch()).isEqualTo(1001);
  }

  @Test
  void aPageArrivesAfterTheShardHasBegunToServe_itOverwritesNothing() {
    source.write(OBJECT, keyed("k"));
    ExportPage page = source.export().getFirst();
    target.importPage(page);
    target.openTenancy(0);
    target.write(OBJECT, keyed("later"));

    assertThat(target.importPage(page).getRefusal()).contains("begun to serve");
    assertThat(target.claim(OBJECT).getSequence()).isEqualTo(2);
  }

  @Test
  void aPieceHasARowOfAnotherObjectOrOfTheShard_itIsRefused() {
    for (byte[] key : List.of(Rows.tenancies(), Rows.state("board/other"), Rows.lease(OBJECT))) {
      ExportPage.Builder page = ExportPage.newBuilder();
      page.addPiecesBuilder().setObject(OBJECT).addRowsBuilder().setKey(ByteString.copyFrom(key));

      assertThat(target.importPage(page.build()).hasRefusal()).isTrue();
    }
  }

  @Test
  void theTableHasARowOfAnUnknownKind_theExportFailsRatherThanLeaveItOut() {
    source.table.put(new byte[] {'?'}, new byte[] {1});

    assertThat(source.read(source.order(TAKE, 0), ByteString.EMPTY).hasRefusal()).isTrue();
  }

  @Test
  void aSnapshot_ignoresLaterWritesAndLastsOnlyWhileItIsKept() {
    long abandoned = source.order(TAKE, 0);
    long dropped = source.order(TAKE, 0);
    long kept = source.order(TAKE, 0);
    source.write(OBJECT, keyed("k"));
    source.order(DROP, dropped);
    assertThat(source.read(dropped, ByteString.EMPTY).hasSnapshotIsGone()).isTrue();

    source.pass(HeldSnapshots.LIFETIME.minusSeconds(10));
    source.order(KEEP, kept);
    source.pass(Duration.ofSeconds(20));

    assertThat(piecesOf(source.pagesOf(kept))).isEmpty();
    assertThat(source.read(abandoned, ByteString.EMPTY).hasSnapshotIsGone()).isTrue();
    assertThat(source.read(1 << 20, ByteString.EMPTY).hasDeclined()).isTrue();
  }

  @Test
  void groupHasLostItsQuorum_aReplicaStillKeepsItsSnapshotWhileItIsAskedTo() {
    long snapshot = source.order(TAKE, 0);
    source.isCutOff = true;

    for (int i = 0; i < 3; i++) {
      source.pass(HeldSnapshots.LIFETIME.minusSeconds(10));
      SnapshotOrder.Builder keep = SnapshotOrder.newBuilder().setAction(KEEP).setSnapshot(snapshot);
      source.put(Question.newBuilder().setSnapshot(keep));
    }

    assertThat(source.read(snapshot, ByteString.EMPTY).hasExported()).isTrue();
  }

  @Test
  void twoBackupsOverlap_messagesAreHeldFromTheFirstSnapshotUntilTheLastRelease() {
    assertThat(source.tellsHostsToHoldMessages()).isFalse();
    long first = source.order(TAKE, 0);
    long second = source.order(TAKE, 0);

    assertThat(release(first)).isTrue();
    assertThat(source.tellsHostsToHoldMessages()).isTrue();
    assertThat(release(second)).isTrue();
    assertThat(source.tellsHostsToHoldMessages()).isFalse();
  }

  @Test
  void theHoldLapsesOrTheLeaderChanges_messagesGoOnAndTheBackupIsTold() {
    long lapsed = source.order(TAKE, 0);
    source.pass(BackupRequests.LONGEST_HOLD);
    assertThat(source.tellsHostsToHoldMessages()).isFalse();
    assertThat(release(lapsed)).isFalse();

    long interrupted = source.order(TAKE, 0);
    source.loseAndRegainLeadership();
    assertThat(release(interrupted)).isFalse();
  }

  private boolean release(long snapshot) {
    return source.ask(Question.newBuilder().setReleaseMessages(snapshot)).getMessagesWereHeld();
  }

  private ProtoCommit.Builder keyed(String key) {
    KeyRecord.Builder record =
        KeyRecord.newBuilder()
            .setKey(key)
            .setStatus(Status.OK)
            .setValue(copyFromUtf8("result of " + key))
            .setRecordedMillis(source.loop.wallMillis());
    return ProtoCommit.newBuilder().setKey(record);
  }

  private static Entry.Builder entry(String key, String value) {
    return Entry.newBuilder().setKey(copyFromUtf8(key)).setValue(copyFromUtf8(value));
  }

  private static FoundKey find(LoneShard shard, String key) {
    return shard.ask(Question.newBuilder().setObject(OBJECT).setFindKey(key)).getKey();
  }

  private static List<ObjectPiece> piecesOf(List<ExportPage> pages) {
    return pages.stream().flatMap(page -> page.getPiecesList().stream()).toList();
  }

  /** The indexes are among them. Leases differ in their holder, and the clock is the shard's. */
  private static Map<String, ByteString> rowsButLeasesOf(LoneShard shard) {
    Map<String, ByteString> rows = new TreeMap<>();
    shard
        .table
        .snapshot()
        .scan(
            new byte[0],
            (key, value) -> {
              if (key.length > 1 && key[0] != 'l') {
                rows.put(HexFormat.of().formatHex(key), ByteString.copyFrom(value));
              }
              return true;
            });
    return rows;
  }
}
