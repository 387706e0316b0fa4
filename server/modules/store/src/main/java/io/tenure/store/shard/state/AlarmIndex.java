package io.tenure.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A shard's objects in the order of their next alarms. It has one row for each object that has any,
 * and follows from the objects' state, in the same log entries. An outbox that is not empty counts
 * as an alarm, so that a new owner takes it up.
 *
 * <p>It also keeps a lower bound on its first row, in memory. A search starts there, and so is
 * needless while nothing is due, and does not wade through rows that were deleted.
 */
public final class AlarmIndex {
  private static final int MOST_HIDDEN_PER_SLICE = 4096;
  private static final byte[] NO_VALUE = {0};
  private static final byte[] BEFORE_ALL = position(0, "");
  public static final byte[] AFTER_ALL = position(Long.MAX_VALUE, "");

  private final Table table;
  private Supplier<Predicate<String>> hiding = () -> _ -> false;
  private byte[] lowerBound = BEFORE_ALL;

  /**
   * No outbox is woken later than this, apart from those that an {@code OutboxSweep} has yet to
   * read.
   */
  private long outboxBoundMillis = Long.MAX_VALUE - 1;

  /** The latest that an outbox has been seen to be woken, unless a sweep has since ruled it out. */
  private long latestSeenOutboxMillis;

  public AlarmIndex(Table table) {
    this.table = table;
  }

  /** Searches pass over these objects. To be called before the first search. */
  public void hide(Supplier<Predicate<String>> hiding) {
    this.hiding = hiding;
  }

  /** Gives what a search that begins after this call must pass over. Only the loop may ask. */
  public Predicate<String> hiddenFromSearch() {
    return hiding.get();
  }

  /** To be called when some objects are no longer hidden. */
  public void searchAfresh() {
    lowerBoundTo(BEFORE_ALL);
    outboxBoundMillis = Long.MAX_VALUE - 1;
  }

  /** Follows the writes of one commit, and notes on the lease where the object's row is. */
  public void update(Commit commit, OpenLease lease) {
    long beforeMillis = wakeMillis(lease.alarmMillis, lease.outboxMillis);
    if (commit.deletesObject()) {
      lease.alarmMillis = 0;
    }
    List<Entry> writes = commit.systemWrites();
    for (int i = 0; i < writes.size(); i++) {
      Entry write = writes.get(i);
      if (write.getKey().equals(StateKeys.ALARMS)) {
        lease.alarmMillis =
            write.hasValue() ? write.getValue().asReadOnlyByteBuffer().getLong() : 0;
      } else if (write.getKey().equals(StateKeys.OUTBOX_HEAD)) {
        lease.outboxMillis = Records.parse(OutboxHead.parser(), write.getValue()).getWakeMillis();
      }
    }
    raiseOutboxBoundTo(lease.outboxMillis);
    long afterMillis = wakeMillis(lease.alarmMillis, lease.outboxMillis);
    if (afterMillis != beforeMillis) {
      move(lease.object(), beforeMillis, afterMillis);
    }
  }

  /** Gives an imported object the row that its lease names. */
  public void adopt(String object, Lease lease) {
    raiseOutboxBoundTo(lease.getOutboxMillis());
    move(object, 0, wakeMillis(lease));
  }

  /** The object has left the shard. */
  public void remove(String object, Lease lease) {
    move(object, wakeMillis(lease), 0);
  }

  /** The time of the object's row, or 0 if it has none. */
  private static long wakeMillis(Lease lease) {
    return wakeMillis(lease.getAlarmMillis(), lease.getOutboxMillis());
  }

  private static long wakeMillis(long alarm, long outbox) {
    return alarm == 0 || outbox == 0 ? Math.max(alarm, outbox) : Math.min(alarm, outbox);
  }

  private void move(String object, long fromMillis, long toMillis) {

    if (fromMillis != 0) {
      table.putIn(Rows.alarms(), position(fromMillis, object), null);
    }
    if (toMillis != 0) {
      table.putIn(Rows.alarms(), position(toMillis, object), NO_VALUE);
      lowerBoundTo(position(toMillis, object));
    }
  }

  public boolean mayHaveDue(long nowMillis) {
    return millisOf(lowerBound) <= nowMillis;
  }

  /** Until it has, nothing is known of its first row. */
  public boolean hasBeenSearched() {
    return !Arrays.equals(lowerBound, BEFORE_ALL);
  }

  public boolean mayHaveOutboxAfter(long millis) {
    return outboxBoundMillis > millis;
  }

  /** Returns the former bound. The caller has to read all the rows between the two. */
  public long lowerOutboxBoundTo(long millis) {
    long formerMillis = outboxBoundMillis;
    outboxBoundMillis = millis;
    return formerMillis;
  }

  public void raiseOutboxBoundTo(long millis) {
    outboxBoundMillis = Math.max(outboxBoundMillis, millis);
    latestSeenOutboxMillis = Math.max(latestSeenOutboxMillis, millis);
  }

  /** A sweep has read all the rows that it owed. */
  public void sweepEnded() {
    latestSeenOutboxMillis = Math.min(latestSeenOutboxMillis, outboxBoundMillis);
  }

  public long latestSeenOutboxMillis() {
    return latestSeenOutboxMillis;
  }

  /**
   * Returns where a search must start. The searcher then owes calls of {@link #lowerBoundTo}: with
   * the first row that it finds, and with the start of whatever it leaves unread.
   */
  public byte[] takeLowerBound() {
    byte[] taken = lowerBound;
    lowerBound = AFTER_ALL;
    return taken;
  }

  public void lowerBoundTo(byte[] position) {
    if (Arrays.compareUnsigned(position, lowerBound) < 0) {
      lowerBound = position;
    }
  }

  /**
   * Visits the objects in [from, to) with their times, and returns what {@link Table#scanSlice}
   * does. Any thread may call this.
   */
  public byte[] searchSlice(
      byte[] from, byte[] to, Predicate<String> isHidden, BiPredicate<String, Long> visitor) {
    return searchSlice(from, to, /* downwards= */ false, isHidden, visitor);
  }

  public byte[] searchSlice(
      byte[] from,
      byte[] to,
      boolean downwards,
      Predicate<String> isHidden,
      BiPredicate<String, Long> visitor) {
    int[] hidden = {0};
    byte[][] cutAmongHidden = {null};
    byte[] cut =
        table.scanSlice(
            Rows.alarms(),
            from,
            to,
            downwards,
            (position, _) -> {
              var object = new String(position, Long.BYTES, position.length - Long.BYTES, UTF_8);
              if (!isHidden.test(object)) {
                return visitor.test(object, millisOf(position));
              } else if (++hidden[0] == MOST_HIDDEN_PER_SLICE) {
                cutAmongHidden[0] = position;
              }
              return cutAmongHidden[0] == null;
            });
    return cut != null ? cut : cutAmongHidden[0];
  }

  public static byte[] firstPositionAfter(long millis) {
    return position(millis + 1, "");
  }

  public static byte[] position(long millis, String object) {
    byte[] name = object.getBytes(UTF_8);
    return ByteBuffer.allocate(Long.BYTES + name.length).putLong(millis).put(name).array();
  }

  public static long millisOf(byte[] position) {
    return ByteBuffer.wrap(position).getLong();
  }
}
