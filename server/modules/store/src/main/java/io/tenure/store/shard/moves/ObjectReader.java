package io.tenure.store.shard.moves;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Records;
import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.store.export.Exporter;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.MovePiece;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.OpaqueKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * Reads one object's rows from a snapshot, a page at a time, on a reader thread. It leaves out the
 * results of UUIDv7 keys, which are sorted by time and so cannot be found by object.
 *
 * @param erasures how often the object has been erased. Results from before the last time are left
 *     out, since the purge may end while they are on their way
 */
public record ObjectReader(Table table, Snapshot snapshot, String object, long erasures) {
  private static final long MOST_SEARCHED_BYTES = 4 << 20;

  /** {@code next} is where the following page begins, or null after the last. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
  public record RowPage(MovePiece contents, byte[] next) {}

  /** Most small objects lie wholly in their lease, and need no snapshot. */
  static boolean hasRows(Lease lease) {
    return lease.getHasEagerRows()
        || lease.getHasLazyRows()
        || lease.getHasOpaqueKeys()
        || lease.getLastEvent() > lease.getLastDeletedEvent();
  }

  /**
   * The first page begins at an empty key. What a closed snapshot gives is of no use.
   *
   * @param keyClockMillis the shard's key clock, by which the ages of keys are taken
   */
  public RowPage read(byte[] from, long keyClockMillis) {
    var page = new Gathering();
    byte[] marks = Rows.keyMark(object, "");
    page.scan(
        marks,
        from,
        (row, mark) -> {
          if (RowKey.of(row) instanceof RowKey.HashedMarkRow hashed) {
            page.addMark(hashed.hash(), row.length);
          } else {
            var key = new String(row, marks.length, row.length - marks.length, UTF_8);
            page.add(opaqueKey(key, ByteBuffer.wrap(mark).getLong(), keyClockMillis));
          }
        });
    page.scan(Rows.allSeries(object), from, page::add);
    addHashedResults(page, from, keyClockMillis);
    return new RowPage(page.piece.build(), page.next);
  }

  /**
   * A time before which the object has no UUIDv7 that is dated {@code fromMillis} or later. It is
   * the time of its first such key, unless other objects have too many rows to look through.
   */
  long firstKeyMillisFrom(long fromMillis) {
    long[] reachedMillis = {fromMillis};
    long[] leftBytes = {MOST_SEARCHED_BYTES};
    snapshot.scanSlice(
        Rows.firstKeyResultAt(fromMillis),
        Rows.firstKeyResultAt(Long.MAX_VALUE),
        (key, value) -> {
          leftBytes[0] -= key.length + value.length;
          if (!(RowKey.of(key) instanceof RowKey.KeyResultRow row)) {
            // Hashed results are filed under the end of their period, which may lie ahead too.
            return leftBytes[0] > 0;
          }
          reachedMillis[0] = row.millis();
          String spelledOut = RowKey.spelledOutKeyIn(key);
          boolean isUnderOwnTime = spelledOut == null || Keys.timeOf(spelledOut) == row.millis();
          return leftBytes[0] > 0 && !(isUnderOwnTime && row.object().equals(object));
        },
        _ -> {});
    return reachedMillis[0];
  }

  /** The table still has each period of the snapshot whose results have not all expired. */
  private void addHashedResults(Gathering page, byte[] from, long nowMillis) {
    KeyClock clock = Records.parse(KeyClock.parser(), table.get(Rows.keyClock()));
    for (long periodMillis : HashedKeys.periodsIn(table)) {
      page.scan(
          Rows.hashedResults(periodMillis, object),
          from,
          (row, result) -> {
            KeyRecord stored = Records.parse(KeyRecord.parser(), result);
            long filedMillis = HashedKeys.filedMillis(periodMillis, stored);
            if (filedMillis >= clock.getHorizonMillis() && stored.getErasures() >= erasures) {
              page.add(
                  OpaqueKey.newBuilder()
                      .setHash(RowKey.hashIn(row))
                      .setAgeMillis(Math.max(0, nowMillis - filedMillis))
                      .setResult(UnsafeByteOperations.unsafeWrap(result))
                      .build());
            } else {
              page.bytes += row.length + result.length;
            }
          });
    }
  }

  /** A key's mark says under which time its result is filed. */
  private OpaqueKey opaqueKey(String key, long filedMillis, long nowMillis) {
    OpaqueKey.Builder opaque =
        OpaqueKey.newBuilder().setKey(key).setAgeMillis(Math.max(0, nowMillis - filedMillis));
    byte[] result = table.get(Rows.markedKeyResult(filedMillis, object, key));
    if (result != null && Records.parse(KeyRecord.parser(), result).getErasures() >= erasures) {
      opaque.setResult(UnsafeByteOperations.unsafeWrap(result));
    }
    return opaque.build();
  }

  private final class Gathering {
    final MovePiece.Builder piece = MovePiece.newBuilder();
    byte[] next;
    long bytes;

    /** The prefixes must come in ascending order. It does nothing once the page has ended. */
    void scan(byte[] prefix, byte[] from, BiConsumer<byte[], byte[]> visitor) {
      if (next != null) {
        return;
      }
      snapshot.scanSlice(
          Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix,
          Rows.endOf(prefix),
          (key, value) -> {
            if (bytes >= Exporter.PAGE_BYTES) {
              next = key;
              return false;
            }
            visitor.accept(key, value);
            return true;
          },
          cut -> next = cut);
    }

    /** It counts as its whole row, which the target has to write. */
    void addMark(ByteString hash, int rowBytes) {
      bytes += rowBytes;
      piece.setKeyHashes(piece.getKeyHashes().concat(hash));
    }

    void add(OpaqueKey key) {
      bytes += key.getSerializedSize();
      piece.addKeys(key);
    }

    void add(byte[] key, byte[] value) {
      bytes += key.length + value.length;
      piece.addRows(
          ObjectPiece.Row.newBuilder()
              .setKey(UnsafeByteOperations.unsafeWrap(key))
              .setValue(UnsafeByteOperations.unsafeWrap(value)));
    }
  }
}
