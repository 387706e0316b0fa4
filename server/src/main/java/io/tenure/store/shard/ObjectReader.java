package io.tenure.store.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.store.export.Exporter;
import io.tenure.store.kv.Snapshot;
import io.tenure.store.kv.Table;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads one object's rows from a snapshot, a page at a time, on a reader thread. It leaves out the
 * results of UUIDv7 keys, which are sorted by time and so cannot be found by object.
 */
record ObjectReader(Table table, Snapshot snapshot, String object) {
  /** {@code next} is where the following page begins, or null after the last. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
  record RowPage(List<ObjectPiece.Row> rows, byte[] next) {}

  /** Most small objects lie wholly in their lease, and need no snapshot. */
  static boolean hasRows(Lease lease) {
    return lease.getHasEagerRows()
        || lease.getHasLazyRows()
        || lease.getHasOpaqueKeys()
        || lease.getLastEvent() > lease.getLastDeletedEvent();
  }

  /** The first page begins at an empty key. What a closed snapshot gives is of no use. */
  RowPage read(byte[] from) {
    var page = new Gathering();
    byte[] marks = Rows.keyMark(object, "");
    page.scan(marks, from, /* areMarks= */ true);
    if (page.next == null) {
      page.scan(Rows.allSeries(object), from, /* areMarks= */ false);
    }
    return new RowPage(page.rows, page.next);
  }

  private final class Gathering {
    final List<ObjectPiece.Row> rows = new ArrayList<>();
    byte[] next;
    private long bytes;

    void scan(byte[] prefix, byte[] from, boolean areMarks) {
      snapshot.scan(
          Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix,
          (key, value) -> {
            if (key.length < prefix.length
                || !Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
              return false;
            } else if (bytes >= Exporter.PAGE_BYTES) {
              next = key;
              return false;
            }
            add(key, value);
            if (areMarks) {
              addResultOf(new String(key, prefix.length, key.length - prefix.length, UTF_8), value);
            }
            return true;
          });
    }

    /** An opaque key's mark says under which time its result is filed, unless that has expired. */
    private void addResultOf(String key, byte[] mark) {
      byte[] row = Rows.markedKeyResult(ByteBuffer.wrap(mark).getLong(), object, key);
      byte[] result = table.get(row);
      if (result != null) {
        add(row, result);
      }
    }

    private void add(byte[] key, byte[] value) {
      bytes += key.length + value.length;
      rows.add(
          ObjectPiece.Row.newBuilder()
              .setKey(UnsafeByteOperations.unsafeWrap(key))
              .setValue(UnsafeByteOperations.unsafeWrap(value))
              .build());
    }
  }
}
