package io.tenure.store.shard.keys;

import static io.tenure.store.shard.rows.StoredFields.addBytes;
import static io.tenure.store.shard.rows.StoredFields.addFixed;
import static io.tenure.store.shard.rows.StoredFields.addNumber;

import com.google.protobuf.ByteString;
import io.tenure.group.Records;
import io.tenure.kv.Row;
import io.tenure.kv.Table;
import io.tenure.legacy.EarlierFormats;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.RowKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.CommitKey;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import io.tenure.wire.OpaqueKey;
import io.tenure.wire.Status;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What each idempotency key got. Results are filed by time, and dropped as the horizon passes them.
 * A key is never applied again after that, and there are three ways to know it:
 *
 * <ul>
 *   <li>A UUIDv7 is filed under the time that it carries, and is later refused by that time alone.
 *   <li>An opaque key is filed under the key clock's time, and leaves a mark for good. Those with a
 *       final outcome are kept by {@link HashedKeys}.
 *   <li>A UUIDv7 that is more than a window ahead of the key clock is filed like an opaque key, or
 *       its sender could have the result kept for ever. Its mark lies where the result would have
 *       been, and so goes when the key's own time is enough to refuse it.
 * </ul>
 *
 * <p>Results may also be missing beyond the horizon, after shares have come from a shard with a
 * later one, or the clock was set back. There a UUIDv7 without a result is refused unless it is
 * later than every key that its object had by then. So a clock that was ahead does not bar fresh
 * keys.
 *
 * <p>No key is refused for being early, since nobody can tell whose clock is wrong.
 */
public final class KeyRecords {
  /**
   * Keys that are this close to their host's clock arrive in about the order of their times, as
   * {@link Table#putExpiring} wants. The key clock would not do, since it may lag for good.
   */
  private static final long IN_ORDER_MILLIS = 60_000;

  private final Table table;
  private final HashedKeys hashed;
  private final Function<String, Lease> leases;

  private KeyClock clock;
  private boolean mayHash;
  private boolean tracksDroppedKeys;

  public KeyRecords(Table table, Function<String, Lease> leases) {
    this.leases = leases;
    this.table = table;
    this.hashed = new HashedKeys(table);
    this.clock = Records.parse(KeyClock.parser(), table.get(Rows.keyClock()));
  }

  public KeyClock clock() {
    return clock;
  }

  /** To be called before each entry is applied, with its format. */
  public void useFormat(int format) {
    mayHash = EarlierFormats.hashesKeys(format);
    tracksDroppedKeys = EarlierFormats.tracksDroppedKeys(format);
  }

  /** Whether the clock may go back although it has dropped results. */
  boolean tracksDroppedKeys() {
    return tracksDroppedKeys;
  }

  /** Stores the record, and notes on the lease what a host needs in order to skip lookups. */
  public void add(CommitKey key, OpenLease lease) {
    if (key.rest().getErasures() != lease.erasures) {
      add(CommitKey.of(key.toRecord().toBuilder().setErasures(lease.erasures).build()), lease);
      return;
    }
    if (!key.rest().getMarkerKey().isEmpty()) {
      CallerKeys.markersOf(key.toRecord()).forEach(marker -> add(CommitKey.of(marker), lease));
    }
    noteDoubtfulKeys(lease);
    int resultBytes = key.resultEnd() - key.resultStart();
    if (resultBytes > Math.max(Keys.TINY_RESULT_BYTES, lease.largestResultBytes)) {
      lease.largestResultBytes = resultBytes;
    }
    if (key.statusValue() == Status.KEY_EXPIRED_VALUE) {
      keepRefusing(key.text(), lease);
      return;
    }
    long keyMillis = key.millis();
    long presentMillis =
        clock.getNowMillis() == 0 ? key.recordedMillis() : KeyClockKeeper.latestNextMillis(clock);
    if (keyMillis == Keys.NO_TIME) {
      addOpaque(key, presentMillis, lease);
      return;
    }
    lease.newestKeyMillis = Math.max(lease.newestKeyMillis, keyMillis);
    Row row = Rows.keyResult(table.newRow(), lease.key, key);
    if (keyMillis > presentMillis + KeyClockKeeper.windowMillis(clock)) {
      table.put(
          row.shareValue(
              KeyRecord.newBuilder()
                  .setFiledMillis(presentMillis)
                  .setErasures(lease.erasures)
                  .build()
                  .toByteArray()));
      fileMarked(lease.object(), key, presentMillis, /* isInOrder= */ true);
    } else {
      file(row, keyMillis, key, Math.abs(keyMillis - key.recordedMillis()) <= IN_ORDER_MILLIS);
    }
  }

  private void addOpaque(CommitKey key, long presentMillis, OpenLease lease) {
    KeyRecord record = key.toRecord();
    lease.hasOpaqueKeys = true;
    if (mayHash && HashedKeys.isFinal(record)) {
      addHashed(
          lease.object(),
          hashed.hashOf(record.getKey()),
          record,
          presentMillis,
          table::putExpiring);
    } else {
      byte[] mark = ByteBuffer.allocate(Long.BYTES).putLong(presentMillis).array();
      table.put(Rows.keyMark(lease.object(), record.getKey()), mark);
      fileMarked(lease.object(), key, presentMillis, /* isInOrder= */ true);
    }
  }

  /** To be called before the object's newest key changes. */
  private void noteDoubtfulKeys(OpenLease lease) {
    long untilMillis = clock.getRefusedUntilMillis();
    if (untilMillis <= clock.getHorizonMillis()) {
      lease.newestDoubtfulKeyMillis = 0;
      lease.doubtedUntilMillis = 0;
    } else if (tracksDroppedKeys && lease.doubtedUntilMillis != untilMillis) {
      lease.newestDoubtfulKeyMillis = lease.newestKeyMillis;
      lease.doubtedUntilMillis = untilMillis;
    }
  }

  /** Whether this UUIDv7 may have had a result that has gone, although the horizon is before it. */
  private boolean isDoubtful(String object, long keyMillis) {
    if (keyMillis >= clock.getRefusedUntilMillis()) {
      return false;
    }
    Lease lease = leases.apply(object);
    boolean knowsItsKeys =
        lease.getNewestKeyMillis() > 0 && lease.getMovedTo() == 0 && lease.getIncomingPieces() == 0;
    long newestMillis =
        lease.getDoubtedUntilMillis() == clock.getRefusedUntilMillis()
            ? lease.getNewestDoubtfulKeyMillis()
            : lease.getNewestKeyMillis();
    return !knowsItsKeys || keyMillis <= newestMillis;
  }

  /**
   * The horizon may go back, and the key would then be taken for new. Noting the refusal does not
   * count as forgetting, or it would pin a clock that is wrong.
   */
  private void keepRefusing(String key, OpenLease lease) {
    long keyMillis = Keys.timeOf(key);
    if (keyMillis == Keys.NO_TIME || (hasForgotten(clock) && !tracksDroppedKeys)) {
      return;
    }
    if (hasForgotten(clock) && keyMillis < clock.getHorizonMillis()) {
      // This is enough to make it doubtful if the horizon goes back.
      lease.newestKeyMillis = Math.max(lease.newestKeyMillis, keyMillis);
      return;
    }
    byte[] row = Rows.keyResult(keyMillis, lease.object(), key);
    if (table.get(row) == null) {
      table.put(row, KeyRecord.newBuilder().setStatus(Status.KEY_EXPIRED).build().toByteArray());
      lease.newestKeyMillis = Math.max(lease.newestKeyMillis, keyMillis);
    }
  }

  private void addHashed(
      String object,
      ByteString hash,
      KeyRecord record,
      long millis,
      BiConsumer<byte[], byte[]> put) {
    noteKeyAt(millis);
    hashed.mark(object, hash);
    hashed.file(object, hash, record, millis, clock, put);
  }

  public void noteKeyAt(long millis) {
    if (clock.getFirstKeyMillis() == 0 || millis + 1 < clock.getFirstKeyMillis()) {
      save(clock.toBuilder().setFirstKeyMillis(millis + 1));
    }
  }

  private void fileMarked(String object, CommitKey key, long millis, boolean isInOrder) {
    file(
        table.newRow().add(Rows.markedKeyResult(millis, object, key.text())),
        millis,
        key,
        isInOrder);
  }

  /** The row's value is the key's record, without the key, its markers and its time. */
  private void file(Row row, long millis, CommitKey key, boolean isInOrder) {
    noteKeyAt(millis);
    if (millis < clock.getHorizonMillis()) {
      return;
    }
    row.beginValue();
    addFixed(row, KeyRecord.FINGERPRINT_FIELD_NUMBER, key.fingerprint());
    addNumber(row, KeyRecord.STATUS_FIELD_NUMBER, key.statusValue());
    addBytes(row, KeyRecord.VALUE_FIELD_NUMBER, key.bytes(), key.resultStart(), key.resultEnd());
    if (key.rest().getSerializedSize() > 0) {
      row.add(
          CommitKey.restOf(key.rest())
              .clearMarkerKey()
              .clearTokenMarkerKey()
              .build()
              .toByteArray());
    }
    if (isInOrder) {
      table.putExpiring(row);
    } else {
      table.put(row);
    }
  }

  public FoundKey find(String object, String key) {
    long keyMillis = Keys.timeOf(key);
    if (keyMillis == Keys.NO_TIME) {
      // A final outcome comes after any other that the key has had.
      Optional<FoundKey> last = hashed.find(object, key, clock.getHorizonMillis());
      if (last.isPresent()) {
        return last.get();
      }
      byte[] mark = table.get(Rows.keyMark(object, key));
      return mark == null
          ? FoundKey.getDefaultInstance()
          : findMarked(ByteBuffer.wrap(mark).getLong(), object, key);
    }
    FoundKey found = read(Rows.keyResult(keyMillis, object, key), keyMillis);
    long filedMillis = found.getRecord().getFiledMillis();
    if (filedMillis != 0) {
      found = findMarked(filedMillis, object, key);
    }
    // Another shard may have replaced an outcome that is not final, and forgotten that since.
    return isDoubtful(object, keyMillis) && !isFinal(found, key)
        ? FoundKey.newBuilder().setExpired(true).build()
        : found;
  }

  private static boolean isFinal(FoundKey found, String key) {
    return found.hasRecord()
        && HashedKeys.isFinal(found.getRecord().toBuilder().setKey(key).build());
  }

  /**
   * The reads of the disk that should be done on another thread before {@link #find} looks for this
   * opaque key, or empty if it is plainly new. The marks of years do not fit into memory.
   */
  public Optional<Runnable> readsBeforeFinding(String object, String key) {
    ByteString hash = hashed.hashOf(key);
    byte[] spelledOut = Rows.keyMark(object, key);
    if (table.isKnownToLack(Rows.hashedMark(object, hash)) && table.isKnownToLack(spelledOut)) {
      return Optional.empty();
    }
    return Optional.of(
        () -> {
          hashed.fetchAhead(object, hash);
          table.get(spelledOut);
        });
  }

  /** Whether this opaque key was used so lately that its mark is still in memory. */
  public boolean hasMarkInMemory(String object, String key) {
    byte[] hashedMark = Rows.hashedMark(object, hashed.hashOf(key));
    return table.hasInMemory(hashedMark)
        || (table.isKnownToLack(hashedMark) && table.hasInMemory(Rows.keyMark(object, key)));
  }

  /** A mark without a result has come from a shard that had already forgotten that result. */
  private FoundKey findMarked(long filedMillis, String object, String key) {
    FoundKey found = read(Rows.markedKeyResult(filedMillis, object, key), filedMillis);
    return found.hasRecord() ? found : FoundKey.newBuilder().setExpired(true).build();
  }

  /** Files a key that has moved here, for what was left of its window in the other shard. */
  public void adopt(String object, OpaqueKey key) {
    long filedMillis = Math.max(0, KeyClockKeeper.latestNextMillis(clock) - key.getAgeMillis());
    KeyRecord record = Records.parse(KeyRecord.parser(), key.getResult());
    if (key.getHash().size() == HashedKeys.HASH_BYTES) {
      addHashed(object, key.getHash(), record, filedMillis, table::put);
      return;
    }
    byte[] mark = ByteBuffer.allocate(Long.BYTES).putLong(filedMillis).array();
    table.put(Rows.keyMark(object, key.getKey()), mark);
    if (key.hasResult()) {
      CommitKey result = CommitKey.of(record.toBuilder().setKey(key.getKey()).build());
      fileMarked(object, result, filedMillis, /* isInOrder= */ false);
    }
  }

  /** Takes the marks of hashed keys from another shard or a backup. */
  public void adoptMarks(String object, ByteString hashes) {
    hashed.mark(object, hashes);
  }

  /** For an object that lives in another shard. Its results here expire as usual. */
  public void eraseMarks(String object, Lease lease) {
    if (lease.getHasOpaqueKeys()) {
      byte[] first = Rows.keyMark(object, "");
      table.deleteRange(first, Rows.endOf(first));
    }
  }

  private FoundKey read(byte[] row, long millis) {
    if (millis < clock.getHorizonMillis()) {
      return FoundKey.newBuilder().setExpired(true).build();
    }
    byte[] result = table.get(row);
    if (result == null) {
      return FoundKey.getDefaultInstance();
    }
    KeyRecord record = Records.parse(KeyRecord.parser(), result);
    return record.getIsWithdrawn()
        ? FoundKey.newBuilder()
            .setExpired(true)
            .setIsWithdrawn(true)
            .setWasHalfDone(record.getMayHaveChangedOthers())
            .build()
        : FoundKey.newBuilder().setRecord(record).build();
  }

  /**
   * Takes a leader's step. Once something has been forgotten, neither the time nor the horizon goes
   * back, but each moves on by itself: after the window was raised, the horizon waits and the time
   * does not.
   *
   * <p>Until then both may go back. That undoes the harm of a first leader whose wall clock was far
   * ahead, which would otherwise refuse every key until that time. If it {@link
   * #tracksDroppedKeys}, a long step back is taken in any case, and what was forgotten stays
   * refused.
   */
  public void move(KeyClock step) {
    KeyClock.Builder next =
        step.toBuilder()
            .setFirstKeyMillis(clock.getFirstKeyMillis())
            .setRefusedUntilMillis(clock.getRefusedUntilMillis());
    boolean isSetBack =
        tracksDroppedKeys
            && step.getNowMillis() < clock.getNowMillis() - step.getWindowMillis() / 2;
    if (hasForgotten(clock) && isSetBack) {
      next.setRefusedUntilMillis(
          Math.max(clock.getHorizonMillis(), clock.getRefusedUntilMillis() + 1));
    } else if (hasForgotten(clock)) {
      next.setNowMillis(Math.max(step.getNowMillis(), clock.getNowMillis()));
      next.setHorizonMillis(Math.max(step.getHorizonMillis(), clock.getHorizonMillis()));
    }
    resume(next.build());
  }

  /** Takes the clock as it is, and drops what its horizon has passed. */
  public void resume(KeyClock next) {
    if (next.getHorizonMillis() > clock.getHorizonMillis()) {
      table.deleteRange(
          Rows.firstKeyResultAt(clock.getHorizonMillis()),
          Rows.firstKeyResultAt(next.getHorizonMillis()));
      hashed.forgetPeriodsBefore(next.getHorizonMillis());
    }
    save(next.toBuilder());
  }

  /**
   * Prepares for objects from a shard with that clock. Whatever that shard has forgotten must be
   * refused here too. The horizon stays, since it may lag by hours, and moving it would drop fresh
   * results that this shard has filed by its own clock.
   */
  public void adoptRefusals(KeyClock source) {
    long firstMillis = source.getFirstKeyMillis();
    if (firstMillis != 0
        && (clock.getFirstKeyMillis() == 0 || firstMillis < clock.getFirstKeyMillis())) {
      save(clock.toBuilder().setFirstKeyMillis(firstMillis));
    }
    long untilMillis = refusedUntilMillis(source);
    if (tracksDroppedKeys && source.getRefusedUntilMillis() > 0) {
      // What the arriving leases say of doubtful keys held only beside the source's horizon.
      untilMillis = Math.max(untilMillis, source.getRefusedUntilMillis() + 1);
    }
    refuseUntil(untilMillis);
  }

  private void refuseUntil(long millis) {
    if (millis > clock.getRefusedUntilMillis()) {
      save(clock.toBuilder().setRefusedUntilMillis(millis));
    }
  }

  /** The same for a restore, which has dated all results afresh, so that the horizon may move. */
  public void adoptClock(KeyClock source) {
    // Without its horizon, a clock of an earlier format sets nothing that such a release lacks.
    adoptRefusals(source.toBuilder().clearHorizonMillis().build());
    boolean wouldBarFreshKeys =
        clock.getNowMillis() > 0 && source.getHorizonMillis() > clock.getNowMillis();
    if (hasForgotten(source) && wouldBarFreshKeys && tracksDroppedKeys) {
      refuseUntil(source.getHorizonMillis());
    } else if (hasForgotten(source) && source.getHorizonMillis() > clock.getHorizonMillis()) {
      move(
          clock.toBuilder()
              .setNowMillis(Math.max(clock.getNowMillis(), source.getNowMillis()))
              .setHorizonMillis(source.getHorizonMillis())
              .build());
    }
  }

  /** Keeps another shard's row for a result, unless its time has passed here. */
  public void adoptResult(long millis, byte[] row, byte[] value) {
    if (millis >= clock.getHorizonMillis()) {
      table.put(row, value);
    }
  }

  /** The same for a hashed key. This shard's periods may differ from the other's. */
  public void adoptResult(RowKey.HashedResultRow row, byte[] value) {
    KeyRecord stored = Records.parse(KeyRecord.parser(), value);
    long filedMillis = HashedKeys.filedMillis(row.periodMillis(), stored);
    hashed.file(row.object(), row.hash(), stored, filedMillis, clock, table::put);
  }

  /** A shard with this clock never takes a used UUIDv7 from before this time for new. */
  public static long refusedUntilMillis(KeyClock clock) {
    return Math.max(
        hasForgotten(clock) ? clock.getHorizonMillis() : 0, clock.getRefusedUntilMillis());
  }

  public static boolean hasForgotten(KeyClock clock) {
    return clock.getFirstKeyMillis() != 0 && clock.getFirstKeyMillis() <= clock.getHorizonMillis();
  }

  private void save(KeyClock.Builder next) {
    clock = next.build();
    table.put(Rows.keyClock(), clock.toByteArray());
  }
}
