package io.tenure.store.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.wire.Answer;
import io.tenure.wire.DirectoryEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The row of a name's home. Null stands for a name that has none. */
final class HomeRow {
  /** A first home's row is its shard, with one more byte if the home may follow its callers. */
  private static final int FOLLOWING_ROW_BYTES = Integer.BYTES + 1;

  private HomeRow() {}

  static byte[] key(String object) {
    return ("h" + object).getBytes(UTF_8);
  }

  static byte[] of(DirectoryEntry.Home home) {
    ByteBuffer row = ByteBuffer.allocate(Integer.BYTES + Long.BYTES).putInt(home.getShard());
    return home.getMove() == 0
        ? Arrays.copyOf(row.array(), home.getMayFollow() ? FOLLOWING_ROW_BYTES : Integer.BYTES)
        : row.putLong(home.getMove()).array();
  }

  static int shardIn(byte[] row) {
    return row == null ? 0 : ByteBuffer.wrap(row).getInt();
  }

  /** The number of the move that gave the name its home: 0 for the first, and -1 if it has none. */
  static long moveIn(byte[] row) {
    if (row == null) {
      return -1;
    }
    return row.length <= FOLLOWING_ROW_BYTES ? 0 : ByteBuffer.wrap(row).getLong(Integer.BYTES);
  }

  static Answer.Builder answerFrom(byte[] row) {
    return Answer.newBuilder()
        .setHome(shardIn(row))
        .setMayFollow(row != null && row.length == FOLLOWING_ROW_BYTES);
  }
}
