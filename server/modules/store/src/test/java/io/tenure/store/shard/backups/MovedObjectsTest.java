package io.tenure.store.shard.backups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.store.shard.rows.Rows;
import io.tenure.testkit.Keys;
import io.tenure.wire.ExportPage;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.Status;
import org.junit.jupiter.api.Test;

/** Backups that caught an object at each step of a move. */
class MovedObjectsTest {
  private static final String OBJECT = "chat/x";

  private final MovedObjects moved = new MovedObjects();

  @Test
  void theSourceHasNotCommitted_itsCopyCountsAndIsNoLongerFrozen() {
    ObjectPiece target = note(2, lease(1).setIncomingPieces(2));
    ObjectPiece source = note(1, lease(1).setLeavingTo(2).setIsFrozen(true));

    assertThat(moved.homeOf(OBJECT, 2)).isEqualTo(1);
    assertThat(moved.settled(1, source)).isEqualTo(pieceWith(lease(1)));
    assertThat(moved.settled(2, target).hasLease()).isFalse();
    assertThat(moved.settled(2, target).getRowsList()).isEmpty();
  }

  @Test
  void theSourceHasCommittedButNoTargetHasOpened_theLatestMovesCopyCounts() {
    ObjectPiece target = note(3, lease(2).setIncomingPieces(2).setMovedTo(1));
    note(2, lease(1).setIncomingPieces(5));

    assertThat(moved.homeOf(OBJECT, 2)).isEqualTo(3);
    assertThat(moved.settled(3, target)).isEqualTo(pieceWith(lease(2)));
  }

  @Test
  void anEarlierHomeHasResults_onlyThoseThatUsedUpAUuidGoToTheObject() {
    note(2, lease(1));
    ObjectPiece.Row used = result(Rows.keyResult(5, OBJECT, Keys.timed()), Status.OK);
    ObjectPiece.Row farAhead = result(Rows.markedKeyResult(5, OBJECT, Keys.timed()), Status.OK);
    ObjectPiece left =
        ObjectPiece.newBuilder()
            .setObject(OBJECT)
            .addRows(used)
            .addRows(farAhead)
            .addRows(result(Rows.keyResult(5, OBJECT, Keys.timed()), Status.BAD_REQUEST))
            .addRows(result(Rows.markedKeyResult(5, OBJECT, "opaque"), Status.OK))
            .build();

    assertThat(moved.settled(1, left).getRowsList()).containsExactly(used, farAhead);
  }

  @Test
  void anEarlierHomeHasUnfinishedTurns_theyGoToTheObjectUnlessAnotherShardHasTheirResult() {
    byte[] retried = Rows.keyResult(5, OBJECT, Keys.timed());
    ObjectPiece.Row open = unfinished(Rows.keyResult(5, OBJECT, Keys.timed()));
    ObjectPiece left =
        ObjectPiece.newBuilder()
            .setObject(OBJECT)
            .addRows(open)
            .addRows(unfinished(retried))
            .addRows(unfinished(Rows.markedKeyResult(5, OBJECT, Keys.timed())))
            .build();
    ObjectPiece home = pieceWith(lease(1)).toBuilder().addRows(result(retried, Status.OK)).build();
    ExportPage homePage = ExportPage.newBuilder().addPieces(home).build();
    ExportPage leftPage = ExportPage.newBuilder().addPieces(left).build();
    moved.note(2, homePage);
    moved.note(1, leftPage);
    assertThat(moved.needsSecondLook()).isTrue();
    moved.noteAgain(homePage);
    moved.noteAgain(leftPage);

    assertThat(moved.settled(1, left).getRowsList()).containsExactly(open);
    assertThat(moved.settled(2, home)).isEqualTo(home);
  }

  private static ObjectPiece.Row unfinished(byte[] key) {
    KeyRecord record =
        KeyRecord.newBuilder()
            .setStatus(Status.CALLEE_TIMED_OUT)
            .setIsUnfinished(true)
            .setMayHaveChangedOthers(true)
            .build();
    return result(key, Status.OK).toBuilder().setValue(record.toByteString()).build();
  }

  private ObjectPiece note(int shard, Lease.Builder lease) {
    ObjectPiece piece = pieceWith(lease);
    moved.note(shard, ExportPage.newBuilder().addPieces(piece).build());
    return piece;
  }

  private static Lease.Builder lease(long moves) {
    return Lease.newBuilder().setSequence(1).setMoves(moves);
  }

  private static ObjectPiece pieceWith(Lease.Builder lease) {
    return ObjectPiece.newBuilder()
        .setObject(OBJECT)
        .setLease(lease.build().toByteString())
        .addRows(ObjectPiece.Row.newBuilder().setKey(ByteString.copyFrom(Rows.state(OBJECT))))
        .build();
  }

  private static ObjectPiece.Row result(byte[] key, Status status) {
    return ObjectPiece.Row.newBuilder()
        .setKey(ByteString.copyFrom(key))
        .setValue(KeyRecord.newBuilder().setStatus(status).build().toByteString())
        .build();
  }
}
