package io.tenure.store.shard.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.legacy.OldKeys;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.KeySpellings;
import io.tenure.wire.Keys;
import io.tenure.wire.Status;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * The opaque idempotency keys whose outcome is final, kept in as few bytes as possible.
 *
 * <p>Such a key must be refused for good, so its <em>mark</em> is never deleted. The mark is 96
 * bits of the key's SHA-256, under the object's name, and has no value. Two keys of one object are
 * taken for the same only if those bits agree, and the second is then refused, never applied twice.
 *
 * <p>The mark therefore does not say where the key's result is. Instead, time is divided into
 * <em>periods</em>, a result is filed under the end of its period, and a lookup that has found a
 * mark tries each period that the horizon has not passed. A record that may yet be replaced is not
 * kept here, because that search could not tell it from its replacement. journal/key-marks.md has
 * the reasons.
 */
public final class HashedKeys {
  public static final int HASH_BYTES = 12;

  /** More would lengthen a lookup. With fewer, expired results would stay on disk for longer. */
  private static final int PERIODS_PER_WINDOW = 16;

  /** For a shard whose first leader has not set its clock yet. */
  private static final long ASSUMED_WINDOW_MILLIS = Duration.ofHours(1).toMillis();

  /** These keys are a stored format. */
  private static final String LIKE_A_CALLERS_HASH = "erased-" + "0".repeat(36);

  private static final String IN_QUOTES = '"' + LIKE_A_CALLERS_HASH + '"';

  private final Table table;
  private final MessageDigest sha256;

  /** The ends of the periods that may have results. Their lengths follow the window. */
  private final NavigableSet<Long> periodsMillis;

  public HashedKeys(Table table) {
    this.table = table;
    this.periodsMillis = periodsIn(table);
    this.sha256 = newDigest();
  }

  public static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  /** As of the table's last commit. Any thread may call this. */
  public static NavigableSet<Long> periodsIn(Table table) {
    NavigableSet<Long> periods = new TreeSet<>();
    byte[] row = table.get(Rows.keyPeriods());
    for (var ends = ByteBuffer.wrap(row == null ? new byte[0] : row); ends.hasRemaining(); ) {
      periods.add(ends.getLong());
    }
    return periods;
  }

  /** Whether no later call replaces this record. An object may insist on a call that has failed. */
  public static boolean isFinal(KeyRecord record) {
    boolean mayBeAnObjects = record.hasCallNumber() || Keys.mayBeOfSavedWork(record.getKey());
    return record.getStatus() == Status.OK
        || (!Keys.leavesKeyFree(record.getStatus()) && !mayBeAnObjects);
  }

  /** The time from which the window of a stored result runs. */
  public static long filedMillis(long periodMillis, KeyRecord stored) {
    return periodMillis - stored.getEarlierMillis();
  }

  public ByteString hashOf(String key) {
    return hashOf(key, sha256);
  }

  public static ByteString hashOf(String key, MessageDigest sha256) {
    return ByteString.copyFrom(sha256.digest(key.getBytes(UTF_8)), 0, HASH_BYTES);
  }

  /**
   * The hash that refuses the same calls as this mark, which spells out its key. Empty for any
   * other row, and for a {@linkplain #standInFor stand-in}.
   */
  public static Optional<ByteString> hashForMark(ByteString row) {
    return keyInMark(row)
        .filter(key -> !key.equals(LIKE_A_CALLERS_HASH) && !key.equals(IN_QUOTES))
        .map(key -> hashOf(key, newDigest()));
  }

  /**
   * The form of some keys tells a host to look for {@link OldKeys}. The hash of such a mark needs
   * this mark beside it, which has the same form and nothing of the key. Empty for any other row.
   */
  public static Optional<ByteString> standInFor(String object, ByteString row) {
    return keyInMark(row)
        .filter(key -> !KeySpellings.usual(key).equals(key) || OldKeys.mayBeCallersHash(key))
        .map(key -> OldKeys.mayBeCallersHash(key) ? LIKE_A_CALLERS_HASH : IN_QUOTES)
        .map(key -> ByteString.copyFrom(Rows.keyMark(object, key)));
  }

  /** Empty unless the row is a mark that spells out its key. */
  public static Optional<String> keyInMark(ByteString row) {
    return RowKey.of(row.toByteArray()) instanceof RowKey.KeyMarkRow(String object)
        ? Optional.of(row.substring(Rows.keyMark(object, "").length).toStringUtf8())
        : Optional.empty();
  }

  /** Takes any number of hashes, one after another. */
  public void mark(String object, ByteString hashes) {
    for (int at = 0; at + HASH_BYTES <= hashes.size(); at += HASH_BYTES) {
      table.put(Rows.hashedMark(object, hashes.substring(at, at + HASH_BYTES)), new byte[0]);
    }
  }

  /** Stores a key's result with {@code put}, unless it has expired by this clock. */
  public void file(
      String object,
      ByteString hash,
      KeyRecord result,
      long filedMillis,
      KeyClock clock,
      BiConsumer<byte[], byte[]> put) {
    if (filedMillis < clock.getHorizonMillis()) {
      return;
    }
    long windowMillis =
        clock.getWindowMillis() > 0 ? clock.getWindowMillis() : ASSUMED_WINDOW_MILLIS;
    long lengthMillis = Math.ceilDiv(windowMillis, PERIODS_PER_WINDOW);
    long periodMillis = Math.ceilDiv(filedMillis, lengthMillis) * lengthMillis;
    if (periodsMillis.add(periodMillis)) {
      savePeriods();
    }
    KeyRecord.Builder stored =
        result.toBuilder().clearKey().clearMarkerKey().clearTokenMarkerKey().clearRecordedMillis();
    put.accept(
        Rows.hashedResult(periodMillis, object, hash),
        stored.setEarlierMillis(periodMillis - filedMillis).build().toByteArray());
  }

  /** Empty if the key has no mark here. */
  public Optional<FoundKey> find(String object, String key, long horizonMillis) {
    ByteString hash = hashOf(key);
    if (table.get(Rows.hashedMark(object, hash)) == null) {
      return Optional.empty();
    }
    // Most repeats are of recent calls.
    for (long periodMillis : periodsMillis.reversed()) {
      byte[] row = table.get(Rows.hashedResult(periodMillis, object, hash));
      KeyRecord stored = Records.parse(KeyRecord.parser(), row);
      if (row != null && filedMillis(periodMillis, stored) >= horizonMillis) {
        return Optional.of(
            FoundKey.newBuilder().setRecord(stored.toBuilder().clearEarlierMillis()).build());
      }
    }
    return Optional.of(FoundKey.newBuilder().setExpired(true).build());
  }

  /** Reads what {@link #find} will, so that the table has it in its cache. On any thread. */
  public void fetchAhead(String object, ByteString hash) {
    if (table.get(Rows.hashedMark(object, hash)) != null) {
      for (long periodMillis : periodsIn(table).reversed()) {
        if (table.get(Rows.hashedResult(periodMillis, object, hash)) != null) {
          return;
        }
      }
    }
  }

  /** The caller deletes the rows of those periods, together with all other expired results. */
  public void forgetPeriodsBefore(long horizonMillis) {
    if (periodsMillis.removeIf(periodMillis -> periodMillis < horizonMillis)) {
      savePeriods();
    }
  }

  private void savePeriods() {
    ByteBuffer ends = ByteBuffer.allocate(periodsMillis.size() * Long.BYTES);
    periodsMillis.forEach(ends::putLong);
    table.put(Rows.keyPeriods(), ends.array());
  }
}
