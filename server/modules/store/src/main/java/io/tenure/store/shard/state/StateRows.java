package io.tenure.store.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Records;
import io.tenure.kv.Row;
import io.tenure.kv.Table;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Where an object's state lies. The eager keys are kept in its lease for as long as they are small,
 * and then come with its activation. So a counter is one row. Once they outgrow that they all
 * become rows of their own, as the other keys always are.
 */
public record StateRows(Table table) {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private static final int FIRST_LAZY_BYTE = Byte.toUnsignedInt(StateKeys.LAZY.byteAt(0));

  void write(Commit commit, OpenLease lease) {
    for (Commit.Parts write = commit.parts(); write.nextWrite(); ) {
      if (write.firstKeyByte() >= FIRST_LAZY_BYTE) {
        lease.hasLazyRows = true;
        lease.hasLastingRows |= write.isLasting();
        put(write, lease);
      } else if (lease.hasEagerRows) {
        put(write, lease);
      } else if (!lease.smallState.tryToWrite(write)) {
        moveOutOfLease(lease);
        put(write, lease);
      }
    }
  }

  private void moveOutOfLease(OpenLease lease) {
    byte[] series = Rows.state(lease.object());
    for (Entry entry : lease.smallState.entries()) {
      table.putIn(
          series,
          entry.getKey().toByteArray(),
          entry.hasValue() ? entry.getValue().toByteArray() : null);
    }
    lease.smallState.size = 0;
    lease.hasEagerRows = true;
  }

  void clear(ByteString from, ByteString to, OpenLease lease) {
    if (lease.hasEagerRows || (lease.hasLazyRows && isBelow(StateKeys.LAZY, to))) {
      table.deleteRangeIn(Rows.state(lease.object()), from.toByteArray(), to.toByteArray());
    }
    lease.smallState.setEntries(
        lease.smallState.entries().stream()
            .filter(it -> isBelow(it.getKey(), from) || !isBelow(it.getKey(), to))
            .toList());
  }

  /** Leaves only the lasting keys. Afterwards small state lies in the lease again. */
  void clearAll(OpenLease lease) {
    clear(ByteString.EMPTY, StateKeys.LASTING, lease);
    lease.hasEagerRows = false;
    lease.hasLazyRows = lease.hasLastingRows;
  }

  /** What the lease itself says of the start of the state. */
  public static Page inLease(Lease lease) {
    if (lease.getHasEagerRows()) {
      return Page.getDefaultInstance();
    }
    return Records.parse(Page.parser(), lease.getSmallState()).toBuilder()
        .setTo(lease.getHasLazyRows() ? StateKeys.LAZY : StateKeys.END)
        .build();
  }

  /** Whether {@link #inLease} has the first key that this load wants, and so will do for it. */
  public static boolean holdsStartOf(Lease lease, Load load) {
    return !lease.getHasEagerRows()
        && (!lease.getHasLazyRows() || (!load.getDownwards() && isEager(load.getFrom())));
  }

  /** Visits the keys in [from, to), and returns what {@link Table#scanSlice} does. */
  byte[] scanSlice(
      String object,
      Lease lease,
      ByteString from,
      ByteString to,
      boolean downwards,
      Predicate<Entry> visitor) {
    List<Entry> small =
        entriesIn(lease.getSmallState()).stream()
            .filter(it -> !isBelow(it.getKey(), from) && isBelow(it.getKey(), to))
            .toList();
    // Those in the lease are below every row.
    if (!downwards) {
      return visitAll(small, visitor) ? scanRows(object, lease, from, to, false, visitor) : null;
    }
    boolean[] wantsMore = {true};
    byte[] cut = scanRows(object, lease, from, to, true, it -> wantsMore[0] = visitor.test(it));
    if (cut == null && wantsMore[0]) {
      visitAll(small.reversed(), visitor);
    }
    return cut;
  }

  private byte[] scanRows(
      String object,
      Lease lease,
      ByteString from,
      ByteString to,
      boolean downwards,
      Predicate<Entry> visitor) {
    if (lease.getHasEagerRows() || (lease.getHasLazyRows() && isBelow(StateKeys.LAZY, to))) {
      // The table may be newer than the lease, and have rows for what is still in there.
      boolean isInLease = !lease.getHasEagerRows() && isEager(from);
      return table.scanSlice(
          Rows.state(object),
          (isInLease ? StateKeys.LAZY : from).toByteArray(),
          to.toByteArray(),
          downwards,
          (key, value) -> visitor.test(entryOf(key, value)));
    }
    return null;
  }

  private static boolean visitAll(List<Entry> entries, Predicate<Entry> visitor) {
    for (Entry entry : entries) {
      if (!visitor.test(entry)) {
        return false;
      }
    }
    return true;
  }

  private void put(Commit.Parts write, OpenLease lease) {
    Row row =
        Rows.state(table.newRow(), lease.key).add(write.bytes(), write.keyStart(), write.keyEnd());
    table.put(
        write.hasValue() ? row.shareValue(write.bytes(), write.keyEnd(), write.valueEnd()) : row);
  }

  private static List<Entry> entriesIn(ByteString smallState) {
    return Records.parse(Page.parser(), smallState).getEntriesList();
  }

  private static Entry entryOf(byte[] key, byte[] value) {
    return Entry.newBuilder()
        .setKey(UnsafeByteOperations.unsafeWrap(key))
        .setValue(UnsafeByteOperations.unsafeWrap(value))
        .build();
  }

  private static boolean isEager(ByteString key) {
    return isBelow(key, StateKeys.LAZY);
  }

  private static boolean isBelow(ByteString key, ByteString bound) {
    return ORDER.compare(key, bound) < 0;
  }
}
