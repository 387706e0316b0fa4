package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.EarlierFormats;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.store.shard.keys.KeyClockLag;
import io.tenure.store.shard.ledger.ArrivingRows;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.MoveCommand;
import io.tenure.wire.MovePiece;
import io.tenure.wire.MoveVerdict;
import io.tenure.wire.RowChange;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferCommand;
import io.tenure.wire.TransferPiece;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Shares arrive in a shard whose key clock is a day behind, as after a long stop. */
class ArrivalTest {
  private static final String OBJECT = "counter/x";
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long OWN_MILLIS = 1_800_000_000_000L;
  private static final long SOURCE_MILLIS = OWN_MILLIS + 24 * HOUR_MILLIS;
  private static final String FORGOTTEN_KEY = timedKey(SOURCE_MILLIS - HOUR_MILLIS - 1);

  private final MemoryTable table = new MemoryTable();
  private final Ledger ledger = new Ledger(table, Contents.EVENTS_KEPT, () -> 1 << 20);

  ArrivalTest() {
    ledger.keys.useFormat(EarlierFormats.THIRD);
    ledger.keys.move(clockAt(OWN_MILLIS).build());
  }

  @Test
  void shardHasAFreshResultOfItsOwn_thatIsKept() {
    LeaseEdits.addKey(
        ledger.keys, OBJECT, KeyRecord.newBuilder().setKey("order-7").build(), Lease.newBuilder());

    beginArrival();

    assertThat(ledger.keys.find(OBJECT, "order-7").hasRecord()).isTrue();
  }

  @Test
  void resultsArrive_theyAreDatedBackByAlmostTheWholeLag() {
    beginArrival();

    assertThat(Duration.ofMillis(-ledger.transfers.state().getArrival().getClockLeadMillis()))
        .isBetween(Duration.ofDays(1).minusMinutes(2), Duration.ofDays(1));
  }

  @Test
  void sourceHasForgottenAKey_itIsRefused_alsoAfterTheClocksNextStep() {
    beginArrival();

    ledger.keys.move(clockAt(OWN_MILLIS + 1000).build());

    assertThat(ledger.keys.find(OBJECT, FORGOTTEN_KEY).getExpired()).isTrue();
    assertThat(ledger.keys.find(OBJECT, timedKey(SOURCE_MILLIS - HOUR_MILLIS)).getExpired())
        .isFalse();
  }

  @Test
  void sourceHasForgottenAKey_itIsRefusedAfterARestoreToo() {
    beginArrival();
    var backup = new MovedObjects();
    backup.note(1, ExportPage.newBuilder().setKeyClock(ledger.keys.clock().toByteString()).build());
    var restored = new Ledger(new MemoryTable(), Contents.EVENTS_KEPT, () -> 1 << 20);

    restored.importer.add(ExportPage.newBuilder().setKeyClock(backup.keyClock()).build());

    assertThat(restored.keys.find(OBJECT, FORGOTTEN_KEY).getExpired()).isTrue();
  }

  /** A record from before format 3 is ranked by its count of moves, which an arrival raises. */
  @Test
  void arrivalOverAnOldForwardIsUndone_aLaterForwardStillOutranksThat() {
    ledger.leases.put(OBJECT, Lease.newBuilder().setMovedTo(7).setMoves(1).build());
    beginArrival();
    var rows = new ArrivingRows(table, ledger);
    bring(rows, Lease.newBuilder().setSequence(1).setMoves(4));
    rows.remove(Rows.lease(OBJECT));

    bring(rows, Lease.newBuilder().setMovedTo(8).setMoves(3));

    assertThat(ledger.leases.of(OBJECT).getMovedTo()).isEqualTo(8);
  }

  @Test
  void moveBackOverAnOldForwardIsAborted_aLaterForwardStillOutranksThat() {
    ledger.leases.put(OBJECT, Lease.newBuilder().setMovedTo(7).setMoves(1).build());
    ledger.moves.useFormat(EarlierFormats.THIRD);
    var aborted = MoveVerdict.newBuilder().setMove(4);
    ledger.moves.apply(MoveCommand.newBuilder().setObject(OBJECT).setVerdict(aborted).build());
    beginArrival();

    bring(new ArrivingRows(table, ledger), Lease.newBuilder().setMovedTo(8).setMoves(3));

    assertThat(ledger.leases.of(OBJECT).getMovedTo()).isEqualTo(8);
  }

  @Test
  void anObjectWithStrikesComesInATransfer_theyKeepTheirAge() {
    ledger.moves.useFormat(EarlierFormats.FOURTH);
    beginArrival();
    TransferPiece.Builder piece = TransferPiece.newBuilder().setTransfer(1).setNumber(2);
    piece
        .addRowsBuilder()
        .setKey(ByteString.copyFrom(Rows.lease(OBJECT)))
        .setValue(struckAnHourAgo());

    ledger.transfers.apply(1, TransferCommand.newBuilder().setPiece(piece).build());

    assertThat(ageOfStrike()).isBetween(Duration.ofMinutes(58), Duration.ofHours(1));
  }

  @Test
  void anObjectWithStrikesComesInAMove_theyKeepTheirAge() {
    ledger.moves.useFormat(EarlierFormats.FOURTH);
    MovePiece.Builder piece = MovePiece.newBuilder().setMove(1).setNumber(1);
    piece.setLease(struckAnHourAgo()).setKeyClockMillis(SOURCE_MILLIS);

    ledger.moves.apply(MoveCommand.newBuilder().setObject(OBJECT).setPiece(piece).build());

    assertThat(ageOfStrike()).hasHours(1);
  }

  private static ByteString struckAnHourAgo() {
    Lease.Builder lease = Lease.newBuilder().setSequence(1).setMoves(1);
    lease.getStrikesBuilder().setCount(3).setLastMillis(SOURCE_MILLIS - HOUR_MILLIS);
    return lease.build().toByteString();
  }

  private Duration ageOfStrike() {
    return Duration.ofMillis(OWN_MILLIS - ledger.leases.of(OBJECT).getStrikes().getLastMillis());
  }

  private void beginArrival() {
    KeyClock source =
        clockAt(SOURCE_MILLIS).setFirstKeyMillis(SOURCE_MILLIS - 2 * HOUR_MILLIS).build();
    TransferPiece.Builder first =
        TransferPiece.newBuilder()
            .setTransfer(1)
            .setNumber(1)
            .setFromShard(2)
            .setKeyClock(source.toByteString())
            .addAllLineage(
                ShareTables.lineageOf(2, ShareTable.getDefaultInstance(), ShareTables.all()));
    ledger.transfers.apply(1, TransferCommand.newBuilder().setPiece(first).build());
    ledger.commit(1);
  }

  private static void bring(ArrivingRows rows, Lease.Builder lease) {
    RowChange.Builder row =
        RowChange.newBuilder()
            .setKey(ByteString.copyFrom(Rows.lease(OBJECT)))
            .setValue(lease.build().toByteString());
    rows.add(
        TransferPiece.newBuilder().setTransfer(1).addRows(row).build(),
        KeyClockLag.behindAnotherShard(0));
  }

  private static KeyClock.Builder clockAt(long millis) {
    return KeyClock.newBuilder()
        .setNowMillis(millis)
        .setHorizonMillis(millis - HOUR_MILLIS)
        .setWindowMillis(HOUR_MILLIS);
  }

  private static String timedKey(long millis) {
    return "%08x-%04x-7000-8000-000000000000".formatted(millis >> 16, millis & 0xffff);
  }
}
