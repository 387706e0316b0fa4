package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.alarms.AlarmTable;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * One stored row of pages whose rows may hold deleted data, and which a {@link Sweep} has yet to
 * visit. Each addition has rows of its own, so it reads none of the earlier ones.
 *
 * @param offsets of the pages from the key's first
 */
record PagesToSweep(ByteString key, BitSet offsets) {
  private static final int PAGES_PER_ROW = 4096;

  /** Twice what a row of all its pages takes for each of them, so that its key is covered. */
  private static final int PAGES_PER_BYTE = Byte.SIZE / 2;

  /** The table of alarms is written whole, and this is more than a full one takes. */
  private static final long MOST_FURTHER_BYTES = 1 << 20;

  /** No less than {@link #add} writes for a database of this size. */
  static long mostBytesFor(int pages) {
    return MOST_FURTHER_BYTES + pages / PAGES_PER_BYTE;
  }

  /** Stores the pages under a stamp that is used only once. */
  static void add(BitSet pages, long stamp, TurnState state) {
    rowsOf(pages, stamp).forEach(row -> row.writeTo(state));
  }

  static List<PagesToSweep> rowsOf(BitSet pages, long stamp) {
    List<PagesToSweep> rows = new ArrayList<>();
    for (int first = pages.nextSetBit(0); first >= 0; ) {
      rows.add(
          new PagesToSweep(
              SqlKeys.sweepRow(first, stamp), pages.get(first, first + PAGES_PER_ROW)));
      first = pages.nextSetBit(first + PAGES_PER_ROW);
    }
    return rows;
  }

  /** The alarm commits with the pages, so the sweep outlasts any failure of their host. */
  static void setAlarm(AlarmTable alarms, InstantSource clock, TurnState state) {
    alarms.ensureSweepBy(clock.millis(), state);
  }

  static Optional<PagesToSweep> firstIn(TurnState state) {
    return state.range(SqlKeys.row(0, 0), SqlKeys.row(1, 0), 1, /* downwards= */ false).stream()
        .map(row -> new PagesToSweep(row.getKey(), BitSet.valueOf(row.getValue().toByteArray())))
        .findFirst();
  }

  boolean isEmpty() {
    return offsets.isEmpty();
  }

  /** Takes the lowest page out. {@link #writeTo} must follow. */
  int take() {
    int offset = offsets.nextSetBit(0);
    offsets.clear(offset);
    return SqlKeys.firstPageOf(key) + offset;
  }

  void writeTo(TurnState state) {
    if (isEmpty()) {
      state.delete(key);
    } else {
      state.put(key, value());
    }
  }

  ByteString value() {
    return ByteString.copyFrom(offsets.toByteArray());
  }
}
