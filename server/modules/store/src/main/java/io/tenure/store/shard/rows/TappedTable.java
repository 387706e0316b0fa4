package io.tenure.store.shard.rows;

import com.google.protobuf.ByteString;
import io.tenure.kv.Glimpse;
import io.tenure.kv.Row;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.wire.RowChange;
import io.tenure.wire.Shares;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;

/**
 * A shard's table, which can report every change to the rows of some shares. A transfer sends these
 * after its snapshot, and so needs no knowledge of what commits or claims do.
 */
public final class TappedTable implements Table {
  private static final byte[] ALONE = {};

  private final Table table;

  /** Null while nobody listens. */
  private BiConsumer<RowKey.Owned, RowChange> listener;

  private BitSet shares;

  /** An entry writes its leases last, but a lease has to be reported before its object's rows. */
  private final List<Runnable> afterLeases = new ArrayList<>();

  /** Unless it is null, it is told at once of every change to any object's rows. */
  public BiConsumer<String, RowChange> recorder;

  public TappedTable(Table table) {
    this.table = table;
  }

  /** To be called between two entries. The listener must not use the table. */
  public void listen(BitSet shares, BiConsumer<RowKey.Owned, RowChange> listener) {
    this.shares = shares;
    this.listener = listener;
  }

  public void stopListening() {
    listener = null;
  }

  private void report(byte[] series, byte[] key, byte[] value, byte[] end) {
    ByteString prefix = ByteString.copyFrom(series);
    ByteString whole = prefix.concat(ByteString.copyFrom(key));
    if (!(RowKey.of(whole.toByteArray()) instanceof RowKey.Owned row)) {
      return;
    }
    boolean isListenedTo = listener != null && shares.get(Shares.of(row.object()));
    if (!isListenedTo && recorder == null) {
      return;
    }
    RowChange.Builder change = RowChange.newBuilder().setKey(whole);
    if (value != null) {
      change.setValue(ByteString.copyFrom(value));
    } else if (end != null) {
      change.setEnd(prefix.concat(ByteString.copyFrom(end)));
    }
    if (recorder != null) {
      recorder.accept(row.object(), change.build());
    }
    if (isListenedTo && row instanceof RowKey.LeaseRow) {
      listener.accept(row, change.build());
    } else if (isListenedTo) {
      afterLeases.add(() -> listener.accept(row, change.build()));
    }
  }

  @Override
  public Row newRow() {
    return table.newRow();
  }

  @Override
  public void put(Row row) {
    table.put(row);
    report(row);
  }

  @Override
  public void putExpiring(Row row) {
    table.putExpiring(row);
    report(row);
  }

  private void report(Row row) {
    if (listener != null || recorder != null) {
      report(row.copyOfKey(), ALONE, row.copyOfValue(), null);
    }
  }

  @Override
  public void deleteRangeIn(byte[] series, byte[] from, byte[] to) {
    table.deleteRangeIn(series, from, to);
    if (listener != null || recorder != null) {
      report(series, from, null, to);
    }
  }

  /**
   * The listener is not told of this. It expires results, which the target does by itself, or
   * erases an object that has moved, and no move runs in a share that is being copied.
   */
  @Override
  public void deleteRange(byte[] from, byte[] to) {
    table.deleteRange(from, to);
    if (recorder != null && RowKey.of(from) instanceof RowKey.KeyMarkRow(String object)) {
      RowChange.Builder marks = RowChange.newBuilder().setKey(ByteString.copyFrom(from));
      recorder.accept(object, marks.setEnd(ByteString.copyFrom(to)).build());
    }
  }

  @Override
  public void commit(long index) {
    table.commit(index);
    afterLeases.forEach(Runnable::run);
    afterLeases.clear();
  }

  @Override
  public byte[] get(byte[] key) {
    return table.get(key);
  }

  @Override
  public byte[] get(byte[] key, byte[] known, long knownAtIndex) {
    return table.get(key, known, knownAtIndex);
  }

  @Override
  public Glimpse glimpse(byte[] key) {
    return table.glimpse(key);
  }

  @Override
  public void scan(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    table.scan(series, from, to, downwards, visitor);
  }

  @Override
  public byte[] scanSlice(
      byte[] series,
      byte[] from,
      byte[] to,
      boolean downwards,
      BiPredicate<byte[], byte[]> visitor) {
    return table.scanSlice(series, from, to, downwards, visitor);
  }

  @Override
  public long estimateBytes(byte[] from, byte[] to) {
    return table.estimateBytes(from, to);
  }

  @Override
  public void readAside(Runnable reads) {
    table.readAside(reads);
  }

  @Override
  public Snapshot snapshot() {
    return table.snapshot();
  }

  @Override
  public long appliedIndex() {
    return table.appliedIndex();
  }
}
