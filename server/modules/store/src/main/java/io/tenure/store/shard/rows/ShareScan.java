package io.tenure.store.shard.rows;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Machine;
import io.tenure.kv.SingleRead;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.store.export.Exporter;
import io.tenure.wire.RowChange;
import io.tenure.wire.Shares;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads the rows of some shares from a snapshot, one bounded slice at a time, on a reader thread.
 * Rows are not sorted by share, so it passes over those of all other shares too.
 */
public final class ShareScan implements AutoCloseable {
  /**
   * Each row costs every replica a lookup as it applies the entry, which other commits wait for.
   */
  public static final int MOST_ROWS = 1024;

  private static final int MOST_PASSED_ROWS = 16 << 10;
  private static final int MOST_PASSED_BYTES = 4 << 20;

  public record Row(RowKey.Owned key, RowChange contents) {}

  private final Table table;
  private final Loop loop;
  private final BitSet shares;
  private final Predicate<String> isWanted;

  /** The first byte of each kind of row that is still to be read. */
  private final ArrayDeque<Character> kinds;

  /** Null at the start of a kind. */
  private byte[] position;

  /** Null unless a slice is being read. */
  private SingleRead reading;

  private Snapshot snapshot;
  private long lastSliceBytes;
  private boolean isClosed;

  /**
   * Takes the snapshot.
   *
   * @param kinds the first bytes of the wanted kinds of {@link Rows}, in the order to read them in
   * @param isWanted is asked, on a reader thread, about the objects that are in the shares
   */
  public ShareScan(
      Machine.Parts parts, BitSet shares, List<Character> kinds, Predicate<String> isWanted) {
    this.table = parts.table();
    this.loop = parts.loop();
    this.snapshot = table.snapshot();
    this.shares = shares;
    this.kinds = new ArrayDeque<>(kinds);
    this.isWanted = isWanted;
  }

  /** Reads on from a new snapshot. Returns false, and does nothing, during a read. */
  public boolean renewSnapshot() {
    if (reading == null) {
      snapshot.close();
      snapshot = table.snapshot();
    }
    return reading == null;
  }

  /** This includes the rows that were passed over. */
  public long lastSliceBytes() {
    return lastSliceBytes;
  }

  public boolean hasEnded() {
    return kinds.isEmpty();
  }

  /**
   * Passes the next slice on, on the loop. It may be empty. A table may drop a read, so the caller
   * repeats this from time to time, and a call during a read asks only for that same read.
   */
  public void read(Consumer<List<Row>> then) {
    if (reading == null) {
      var slice = new Slice(kinds.element(), position);
      reading =
          new SingleRead(
              table,
              () -> {
                slice.read();
                loop.execute(() -> finish(slice, then));
              });
    }
    reading.request();
  }

  private void finish(Slice slice, Consumer<List<Row>> then) {
    if (isClosed) {
      return;
    }
    reading = null;
    lastSliceBytes = slice.bytes + slice.passedBytes;
    position = slice.next;
    if (position == null) {
      kinds.remove();
    }
    if (hasEnded()) {
      close();
    }
    then.accept(slice.rows);
  }

  @Override
  public void close() {
    isClosed = true;
    snapshot.close();
  }

  private final class Slice {
    final List<Row> rows = new ArrayList<>();
    byte[] next;

    private final Snapshot source = snapshot;
    private final byte[] from;
    private final byte[] to;
    private long bytes;
    private int passedRows;
    private long passedBytes;

    Slice(char kind, byte[] position) {
      this.from = position != null ? position : new byte[] {(byte) kind};
      this.to = new byte[] {(byte) (kind + 1)};
    }

    void read() {
      rows.clear();
      if (!source.scanSlice(from, to, this::visit, cut -> next = cut)) {
        // A snapshot that was closed with its table must not pass for one that has ended.
        next = from;
      }
    }

    private boolean visit(byte[] key, byte[] value) {
      if (!(RowKey.of(key) instanceof RowKey.Owned row)) {
        throw new Exporter.UnknownRowException(key);
      }
      if (!shares.get(Shares.of(row.object())) || !isWanted.test(row.object())) {
        return pass(row, key, value);
      }
      RowChange.Builder contents =
          RowChange.newBuilder()
              .setKey(UnsafeByteOperations.unsafeWrap(key))
              .setValue(UnsafeByteOperations.unsafeWrap(value));
      rows.add(new Row(row, contents.build()));
      bytes += key.length + value.length;
      if (rows.size() == MOST_ROWS || bytes >= Exporter.PAGE_BYTES) {
        next = Table.keyAfter(key);
      }
      return next == null;
    }

    /** A slice that ends within an unwanted object skips the rest of it, however large it is. */
    private boolean pass(RowKey.Owned row, byte[] key, byte[] value) {
      passedBytes += key.length + value.length;
      if (++passedRows >= MOST_PASSED_ROWS || passedBytes >= MOST_PASSED_BYTES) {
        next =
            row instanceof RowKey.SeriesRow
                ? Rows.endOf(Rows.allSeries(row.object()))
                : Table.keyAfter(key);
      }
      return next == null;
    }
  }
}
