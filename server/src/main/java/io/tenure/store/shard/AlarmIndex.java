package io.tenure.store.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.store.kv.Table;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiPredicate;

/**
 * A shard's objects in the order of their next alarms. It has one row for each object that has any,
 * and follows from the objects' state, in the same log entries.
 *
 * <p>It also keeps a lower bound on its first row, in memory. A search starts there, and so is
 * needless while nothing is due, and does not wade through rows that were deleted.
 */
final class AlarmIndex {
  private static final byte[] NO_VALUE = {0};
  private static final byte[] BEFORE_ALL = position(0, "");
  private static final byte[] AFTER_ALL = position(Long.MAX_VALUE, "");

  private final Table table;
  private byte[] lowerBound = BEFORE_ALL;

  AlarmIndex(Table table) {
    this.table = table;
  }

  /** Follows the writes of one commit, and notes on the lease where the object's row is. */
  void update(String object, Commit commit, Lease.Builder lease) {
    if (commit.getDeletesObject()) {
      move(object, 0, lease);
    }
    for (int i = 0; i < commit.getWritesCount(); i++) {
      Entry write = commit.getWrites(i);
      if (write.getKey().equals(StateKeys.ALARMS)) {
        move(
            object,
            write.hasValue() ? write.getValue().asReadOnlyByteBuffer().getLong() : 0,
            lease);
      }
    }
  }

  /** Gives an imported object the row that its lease names. */
  void adopt(String object, Lease lease) {
    move(object, lease.getAlarmMillis(), Lease.newBuilder());
  }

  /** A time of 0 removes the object's row. */
  private void move(String object, long millis, Lease.Builder lease) {
    if (millis == lease.getAlarmMillis()) {
      return;
    }
    if (lease.getAlarmMillis() != 0) {
      table.putIn(Rows.alarms(), position(lease.getAlarmMillis(), object), null);
    }
    if (millis != 0) {
      table.putIn(Rows.alarms(), position(millis, object), NO_VALUE);
      lowerBoundTo(position(millis, object));
    }
    lease.setAlarmMillis(millis);
  }

  boolean mayHaveDue(long nowMillis) {
    return millisOf(lowerBound) <= nowMillis;
  }

  /**
   * Returns where a search must start. The searcher then owes a call of {@link #lowerBoundTo}: with
   * what {@link #search} returned, or with this position if the search was lost.
   */
  byte[] takeLowerBound() {
    byte[] taken = lowerBound;
    lowerBound = AFTER_ALL;
    return taken;
  }

  void lowerBoundTo(byte[] position) {
    if (Arrays.compareUnsigned(position, lowerBound) < 0) {
      lowerBound = position;
    }
  }

  /**
   * Visits objects with their times until the visitor returns false, and returns the position of
   * the first. Any thread may call this.
   */
  byte[] search(byte[] from, BiPredicate<String, Long> visitor) {
    byte[][] first = {null};
    table.scan(
        Rows.alarms(),
        from,
        AFTER_ALL,
        /* downwards= */ false,
        (position, _) -> {
          first[0] = first[0] != null ? first[0] : position;
          var object = new String(position, Long.BYTES, position.length - Long.BYTES, UTF_8);
          return visitor.test(object, millisOf(position));
        });
    return first[0] != null ? first[0] : AFTER_ALL;
  }

  private static byte[] position(long millis, String object) {
    byte[] name = object.getBytes(UTF_8);
    return ByteBuffer.allocate(Long.BYTES + name.length).putLong(millis).put(name).array();
  }

  private static long millisOf(byte[] position) {
    return ByteBuffer.wrap(position).getLong();
  }
}
