package io.tenure.wire;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** What the command that restores an object and that object's host both know of the pieces. */
public final class RestorePieces {
  /** With its keys, a piece fits into the body of a request. */
  public static final int BYTES = 512 << 10;

  public static final int ROWS = 4096;

  /** That is 64 GiB, or half a billion rows. */
  public static final int MOST = 1 << 17;

  /** The objects in one {@link ImportBatch}. */
  public static final int MOST_IMPORTED_AT_ONCE = 256;

  /** No object gets this far, and the numbers that follow cannot overflow. */
  private static final long EVENT_NUMBER_LIMIT = 1L << 52;

  private RestorePieces() {}

  public static ByteString keyOf(int index) {
    return StateKeys.RESTORE_HEAD.concat(
        ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(index).flip()));
  }

  /** Where the next answer to a {@code reads_from} is to begin. */
  public static ByteString keyAfter(ByteString key) {
    return key.concat(ByteString.copyFrom(new byte[1]));
  }

  /** Whether all pieces have arrived, and some have yet to be copied into place. */
  public static boolean isDecided(RestoreHead head) {
    return head.getStage() == RestoreHead.Stage.DECIDED
        || head.getStage() == RestoreHead.Stage.COPYING;
  }

  /** Whether a shard is sure to take the rows. That has to be known before the old state goes. */
  public static boolean isSound(RestoreRequest request) {
    return request.getIndex() >= 0
        && request.getIndex() < request.getPieces()
        && request.getPieces() <= MOST
        && Long.compareUnsigned(request.getLastEvent(), EVENT_NUMBER_LIMIT) < 0
        && request.getPiece().getRowsCount() <= ROWS
        && request.getPiece().getRowsList().stream()
            .allMatch(row -> isSound(row, request.getPiece()));
  }

  private static boolean isSound(Entry row, RestorePiece piece) {
    ByteString key = row.getKey();
    return row.hasValue()
        && !key.isEmpty()
        && Lengths.fits(key)
        && !StateKeys.isLasting(key)
        && (!piece.getContinuesValue() || piece.getRowsCount() == 1)
        && (!key.equals(StateKeys.ALARMS) || row.getValue().size() >= Long.BYTES);
  }
}
