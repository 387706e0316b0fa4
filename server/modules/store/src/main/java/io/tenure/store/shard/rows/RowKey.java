package io.tenure.store.shard.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.wire.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What the key of a row in a shard's table says about that row. This is the reverse of {@link
 * Rows}, and the only place where copying an object needs to know the table's layout.
 */
public sealed interface RowKey {
  /** A row that belongs to one object, and goes wherever that object goes. */
  sealed interface Owned extends RowKey {
    String object();
  }

  record LeaseRow(String object) implements Owned {}

  /** A row in any of an object's series, such as its state or its events. */
  record SeriesRow(String object, int seriesBytes) implements Owned {}

  record KeyMarkRow(String object) implements Owned {}

  record HashedMarkRow(String object, ByteString hash) implements Owned {}

  record HashedResultRow(String object, long periodMillis, ByteString hash) implements Owned {}

  record KeyResultRow(String object, long millis, boolean isOfTimedKey) implements Owned {}

  /** The shard's own records, and its indexes, which follow from the objects' leases. */
  record ShardRow() implements RowKey {}

  /** Not a key that this build writes. */
  record Unknown() implements RowKey {}

  static RowKey of(byte[] key) {
    if (startsWith(key, Rows.tenancies())
        || Arrays.equals(key, Rows.keyClock())
        || Arrays.equals(key, Rows.shareTable())
        || Arrays.equals(key, Rows.transferState())
        || Arrays.equals(key, Rows.purgeState())
        || startsWith(key, Rows.alarms())
        || startsWith(key, Rows.deadLetters())
        || Arrays.equals(key, Rows.deadLetterCount())
        || startsWith(key, Rows.moves())
        || startsWith(key, Rows.prepared())
        || startsWith(key, Rows.secondCopies())
        || startsWith(key, Rows.names())) {
      return new ShardRow();
    }
    RowKey found =
        switch (key.length == 0 ? 0 : key[0]) {
          case 'c' ->
              Arrays.equals(key, Rows.keyPeriods())
                      || Arrays.equals(key, Rows.deploymentMark())
                      || Arrays.equals(key, Rows.history())
                  ? new ShardRow()
                  : null;
          case Rows.HISTORY -> new ShardRow();
          case 'l' -> lease(key);
          case 'o' -> series(key);
          case 'k' -> keyMark(key);
          case 'r' -> keyResult(key);
          default -> null;
        };
    return found != null ? found : new Unknown();
  }

  private static RowKey lease(byte[] key) {
    String object = textAt(key, 1);
    return object != null && Arrays.equals(key, Rows.lease(object)) ? new LeaseRow(object) : null;
  }

  private static RowKey series(byte[] key) {
    String object = textAt(key, 1 + Integer.BYTES);
    if (object == null) {
      return null;
    }
    // The last byte of a series says what kind it is, and every kind is copied alike.
    byte[] prefix = Rows.allSeries(object);
    return key.length > prefix.length && startsWith(key, prefix)
        ? new SeriesRow(object, prefix.length + 1)
        : null;
  }

  private static RowKey keyMark(byte[] key) {
    String object = textAt(key, 1);
    if (object != null && Arrays.equals(key, Rows.hashedMark(object, hashIn(key)))) {
      return new HashedMarkRow(object, hashIn(key));
    }
    return object != null && startsWith(key, Rows.keyMark(object, ""))
        ? new KeyMarkRow(object)
        : null;
  }

  /** After the time comes the idempotency key, spelled out or shortened, and then the object. */
  private static RowKey keyResult(byte[] key) {
    int keyAt = 1 + Long.BYTES;
    if (key.length < keyAt + 1 + Short.BYTES) {
      return null;
    } else if (key[keyAt] == '#') {
      return hashedResult(key, textAt(key, keyAt + 1));
    }
    int objectAt =
        key[keyAt] == '"'
            ? keyAt + 1 + Short.BYTES + lengthAt(key, keyAt + 1)
            : keyAt + Rows.SHORTENED_KEY_BYTES;
    return objectAt < key.length
        ? new KeyResultRow(
            new String(key, objectAt, key.length - objectAt, UTF_8),
            ByteBuffer.wrap(key).getLong(1),
            key[keyAt] != '"' || Keys.timeOf(textAt(key, keyAt + 1)) != Keys.NO_TIME)
        : null;
  }

  private static RowKey hashedResult(byte[] key, String object) {
    long millis = ByteBuffer.wrap(key).getLong(1);
    return object != null && Arrays.equals(key, Rows.hashedResult(millis, object, hashIn(key)))
        ? new HashedResultRow(object, millis, hashIn(key))
        : null;
  }

  /** The end of the key, which in the rows of {@link HashedKeys} is the hash. */
  static ByteString hashIn(byte[] key) {
    int length = Math.min(key.length, HashedKeys.HASH_BYTES);
    return ByteString.copyFrom(key, key.length - length, length);
  }

  /** The idempotency key in the key of a {@link KeyResultRow}, or null if it is shortened. */
  static String spelledOutKeyIn(byte[] key) {
    int keyAt = 1 + Long.BYTES;
    return key[keyAt] == '"' ? textAt(key, keyAt + 1) : null;
  }

  /** Text that follows its length. Returns null if the key is too short for it. */
  private static String textAt(byte[] key, int at) {
    int start = at + Short.BYTES;
    return start <= key.length && start + lengthAt(key, at) <= key.length
        ? new String(key, start, lengthAt(key, at), UTF_8)
        : null;
  }

  private static int lengthAt(byte[] key, int at) {
    return Short.toUnsignedInt(ByteBuffer.wrap(key).getShort(at));
  }

  private static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
