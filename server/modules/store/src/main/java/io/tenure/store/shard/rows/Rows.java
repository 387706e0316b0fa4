package io.tenure.store.shard.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.kv.Row;
import io.tenure.kv.Table;
import io.tenure.wire.CommitKey;
import io.tenure.wire.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;

/** The keys of a shard's table. The first byte says what kind of row it is. */
public final class Rows {
  // Every row that belongs to an object begins with one of these. ShareCopy and Sweep list them.
  public static final char KEY_MARK = 'k';
  public static final char LEASE = 'l';
  public static final char SERIES = 'o';
  public static final char KEY_RESULT = 'r';

  /** The changes that wait for the archive. They stay with the shard. */
  static final char HISTORY = 'h';

  /** What a result's row keeps of a UUIDv7 after its time. */
  static final int SHORTENED_KEY_BYTES = 10;

  /** Comes before the hash of a key. No text has this byte, so no key can pass for a hash. */
  private static final byte HASHED = (byte) 0xfe;

  private Rows() {}

  public static byte[] tenancies() {
    return new byte[] {'t'};
  }

  public static byte[] heirs() {
    return new byte[] {'t', 'h'};
  }

  public static byte[] deploymentMark() {
    return new byte[] {'c', 'd'};
  }

  public static byte[] keyClock() {
    return new byte[] {'c'};
  }

  /** The periods of {@link HashedKeys}. */
  static byte[] keyPeriods() {
    return new byte[] {'c', 'p'};
  }

  /** The record of {@code ShardShares}. */
  public static byte[] shareTable() {
    return new byte[] {'c', 's'};
  }

  /** The record of {@code TransferRules}. */
  public static byte[] transferState() {
    return new byte[] {'c', 't'};
  }

  /** The record of the {@code History}. */
  public static byte[] history() {
    return new byte[] {'c', 'h'};
  }

  /** A {@code HistoryRow}. In a series, these would fill the table's buffers far sooner. */
  public static byte[] historyHead(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) HISTORY).putLong(number).array();
  }

  /** The operations that go with it, if it is a batch's. */
  public static byte[] historyBatch(long number) {
    return Table.keyAfter(historyHead(number));
  }

  /** The record of {@code PurgeRules}. */
  public static byte[] purgeState() {
    return new byte[] {'c', 'x'};
  }

  /** A series, by time and then by object. */
  public static byte[] alarms() {
    return "alarm".getBytes(UTF_8);
  }

  /** A series, by "type/name". */
  public static byte[] names() {
    return "names".getBytes(UTF_8);
  }

  /** A series, by "type/name", of the objects that have dead letters. */
  public static byte[] deadLetters() {
    return "dead/".getBytes(UTF_8);
  }

  /** A series, by "type/name", of the objects that are prepared. */
  public static byte[] prepared() {
    return "prep/".getBytes(UTF_8);
  }

  /** A series, by "type/name", of the {@code SecondCopies}. */
  public static byte[] secondCopies() {
    return "dupl/".getBytes(UTF_8);
  }

  public static byte[] deadLetterCount() {
    return new byte[] {'D'};
  }

  /** A series, by {@link #move}. */
  public static byte[] moves() {
    return "moves".getBytes(UTF_8);
  }

  public static byte[] move(String object, long move) {
    return start('m', object, Long.BYTES).putLong(move).array();
  }

  /** What all of an object's series start with. */
  public static byte[] allSeries(String object) {
    byte[] state = state(object);
    return Arrays.copyOf(state, state.length - 1);
  }

  /** Higher than all the keys that go on from this prefix with text, or with the hash of a key. */
  public static byte[] endOf(byte[] prefix) {
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    end[prefix.length] = (byte) 0xff;
    return end;
  }

  /** How the series of all objects begin whose names have this hash. */
  public static byte[] seriesWithHash(int hash) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put((byte) SERIES).putInt(hash).array();
  }

  public static byte[] lease(String object) {
    return lease(new Row(), LeaseKey.of(object)).copyOfKey();
  }

  public static Row lease(Row row, LeaseKey object) {
    return object.addTo(row.addByte(LEASE).addShort(object.size));
  }

  /** A series, by the object's own keys. */
  public static byte[] state(String object) {
    return state(new Row(), LeaseKey.of(object)).copyOfKey();
  }

  public static Row state(Row row, LeaseKey object) {
    return series(row, 's', object);
  }

  /** A series, by {@link #event}. */
  public static byte[] events(String object) {
    return events(new Row(), LeaseKey.of(object)).copyOfKey();
  }

  public static Row events(Row row, LeaseKey object) {
    return series(row, 'e', object);
  }

  public static byte[] event(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  public static long eventNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong();
  }

  /** The mark that an opaque key leaves for good: see {@link HashedKeys}. */
  public static byte[] hashedMark(String object, ByteString hash) {
    return hashed(KEY_MARK, object, hash);
  }

  /** The object comes before the hash, so that a move finds its results in each period at once. */
  public static byte[] hashedResult(long periodMillis, String object, ByteString hash) {
    return result(periodMillis, hashed('#', object, hash), "");
  }

  /** What all of an object's hashed results in one period start with. */
  public static byte[] hashedResults(long periodMillis, String object) {
    return result(periodMillis, start('#', object, 0).array(), "");
  }

  private static byte[] hashed(char kind, String object, ByteString hash) {
    return start(kind, object, 1 + hash.size()).put(HASHED).put(hash.toByteArray()).array();
  }

  /** The mark of an opaque key that is not hashed. It holds the time of the key's result. */
  public static byte[] keyMark(String object, String key) {
    byte[] keyBytes = key.getBytes(UTF_8);
    return start(KEY_MARK, object, keyBytes.length).put(keyBytes).array();
  }

  /**
   * The result of a UUIDv7, under the time that it carries. Results sort by time first, so that one
   * range deletion expires them for all objects.
   */
  public static byte[] keyResult(long millis, String object, String key) {
    return result(millis, shortened(key), object);
  }

  /** The same for the key in a commit. */
  public static Row keyResult(Row row, LeaseKey object, CommitKey key) {
    if (!key.isPacked()) {
      return row.add(keyResult(key.millis(), object.object(), key.text()));
    }
    int end = key.uuidStart() + CommitKey.UUID_BYTES;
    row.addByte(KEY_RESULT).addLong(key.millis());
    return object.addTo(row.add(key.bytes(), end - SHORTENED_KEY_BYTES, end));
  }

  /** The result of a key that is not filed under a time of its own, and so is spelled out. */
  public static byte[] markedKeyResult(long filedMillis, String object, String key) {
    return result(filedMillis, spelledOut(key), object);
  }

  private static byte[] result(long millis, byte[] key, String object) {
    byte[] name = object.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Long.BYTES + key.length + name.length)
        .put((byte) KEY_RESULT)
        .putLong(millis)
        .put(key)
        .put(name)
        .array();
  }

  /** Of a UUIDv7 as it is usually written, only the ten bytes after its time. */
  private static byte[] shortened(String key) {
    if (!key.equals(key.toLowerCase(Locale.ROOT))) {
      return spelledOut(key);
    }
    // These start with the version, 7, and so never with a quotation mark.
    return Keys.bytesAfterTime(key);
  }

  private static byte[] spelledOut(String key) {
    return start('"', key, 0).array();
  }

  public static byte[] firstKeyResultAt(long millis) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) KEY_RESULT).putLong(millis).array();
  }

  /**
   * A hash makes up the rest of the {@link Table#TELLING_BYTES}, since names start alike. The kind
   * comes last, so that an object's events lie beside its state, which they mostly repeat: within
   * one block, compression stores the text once.
   */
  private static Row series(Row row, char kind, LeaseKey object) {
    row.addByte(SERIES).addInt(object.storedHash()).addShort(object.size);
    return object.addTo(row).addByte(kind).endSeries();
  }

  /** The length comes first, or one object's rows could pass for those of a longer name. */
  private static ByteBuffer start(char kind, String object, int moreBytes) {
    byte[] name = object.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + Short.BYTES + name.length + moreBytes)
        .put((byte) kind)
        .putShort((short) name.length)
        .put(name);
  }
}
