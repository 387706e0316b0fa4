package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.store.shard.ledger.MoveRules;
import io.tenure.wire.Lease;
import io.tenure.wire.MovePiece;
import io.tenure.wire.MoveVerdict;
import io.tenure.wire.Question;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import io.tenure.wire.TransferPiece;
import io.tenure.wire.TransferVerdict;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * An object moves here from another region, where a transfer has just brought it to its shard. This
 * shard is the target of a transfer with the same id, because one map ordered both.
 */
class MoveDuringArrivalTest {
  private static final String OBJECT = "counter/moved";
  private static final long TRANSFER = 100;
  private static final Lease LEASE =
      Lease.newBuilder().setEpoch(3).setSequence(5).setMoves(1).setArrival(TRANSFER).build();

  private final LoneShard shard = new LoneShard(Duration.ofHours(1));

  @Test
  void transferBeginsAfterTheMoveAndIsAborted_theObjectStays() {
    moveObjectHere();
    beginArrival();

    var aborted = TransferVerdict.newBuilder().setTransfer(TRANSFER);
    shard.ask(Question.newBuilder().setTransferVerdict(aborted));
    shard.pass(Duration.ofSeconds(1));

    assertThat(new StoredShares(shard.table).isIdle()).as("the sweep has ended").isTrue();
    assertObjectIsOpen();
  }

  @Test
  void transferIsUnderWay_theMoveEndsWithoutWaitingForIt() {
    beginArrival();

    moveObjectHere();

    assertObjectIsOpen();
  }

  private void beginArrival() {
    TransferPiece.Builder first =
        TransferPiece.newBuilder()
            .setTransfer(TRANSFER)
            .setNumber(1)
            .setFromShard(2)
            .addAllLineage(
                ShareTables.lineageOf(2, ShareTable.getDefaultInstance(), ShareTables.all()));
    assertThat(
            shard.ask(Question.newBuilder().setTransferPiece(first)).getArrivalStatus().getPieces())
        .isOne();
  }

  private void moveObjectHere() {
    var piece = MovePiece.newBuilder().setMove(1).setNumber(1).setLease(LEASE.toByteString());
    shard.ask(question().setMovePiece(piece));
    shard.ask(question().setMoveVerdict(MoveVerdict.newBuilder().setMove(1).setHasMoved(true)));
  }

  private void assertObjectIsOpen() {
    Lease lease =
        shard
            .ask(question().setDescribe(Question.Plain.getDefaultInstance()))
            .getDescription()
            .getLease();
    assertThat(lease.getSequence()).isEqualTo(LEASE.getSequence());
    assertThat(MoveRules.isBlocked(lease)).isFalse();
  }

  private static Question.Builder question() {
    return Question.newBuilder().setObject(OBJECT);
  }
}
