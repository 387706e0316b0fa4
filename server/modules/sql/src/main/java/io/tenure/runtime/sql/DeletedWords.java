package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * How far the erasing of deleted rows' words from a database's {@link SearchIndexes} has got. This
 * is a stored format. A database has none if it has no such index, or if an earlier release has
 * last written to it.
 *
 * @param dueMillis when the next pass begins, or 0 if nothing was deleted since the last began
 * @param isMerging whether a pass is under way
 */
record DeletedWords(long dueMillis, boolean isMerging) {
  static final int BYTES = Long.BYTES + 1;
  static final DeletedWords NONE = new DeletedWords(0, /* isMerging= */ false);
  static final DeletedWords OVERDUE = new DeletedWords(1, /* isMerging= */ false);

  // A pass writes every index anew, so a larger database waits longer for one.
  private static final long LEAST_WAIT_MILLIS = Duration.ofSeconds(5).toMillis();
  private static final long LONGEST_WAIT_MILLIS = Duration.ofHours(1).toMillis();
  private static final long WAIT_MILLIS_PER_PAGE = 250;

  /** Null if there are no bytes left. */
  static DeletedWords readFrom(ByteBuffer head) {
    return head.hasRemaining() ? new DeletedWords(head.getLong(), head.get() != 0) : null;
  }

  /** Takes any bytes as a database's head. */
  static boolean needSweepBy(ByteString head) {
    return head.size() >= Database.HEAD_BYTES + BYTES
        && readFrom(head.substring(Database.HEAD_BYTES).asReadOnlyByteBuffer()).needsSweep();
  }

  void writeTo(ByteBuffer head) {
    head.putLong(dueMillis).put((byte) (isMerging ? 1 : 0));
  }

  DeletedWords afterDeletion(long nowMillis, int pages) {
    long waitMillis =
        Math.clamp(WAIT_MILLIS_PER_PAGE * pages, LEAST_WAIT_MILLIS, LONGEST_WAIT_MILLIS);
    return dueMillis > 0 ? this : new DeletedWords(nowMillis + waitMillis, isMerging);
  }

  boolean needsSweep() {
    return isMerging || dueMillis > 0;
  }

  /** When that is, if it {@linkplain #needsSweep needs one}. */
  long sweepMillis(long nowMillis) {
    return isMerging ? nowMillis : dueMillis;
  }
}
