package io.tenure.store.shard;

import io.tenure.raft.api.Records;
import io.tenure.store.kv.Table;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyClock;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import io.tenure.wire.Lease;
import java.nio.ByteBuffer;

/**
 * What each idempotency key got. Results are dropped as the horizon passes them. A key that carries
 * its time is then refused by that time alone; any other leaves a mark by which to refuse it.
 */
final class KeyRecords {
  private final Table table;
  private KeyClock clock;

  KeyRecords(Table table) {
    this.table = table;
    this.clock = Records.parse(KeyClock.parser(), table.get(Rows.keyClock()));
  }

  KeyClock clock() {
    return clock;
  }

  /** Stores the record, and notes on the lease what a host needs in order to skip lookups. */
  void add(String object, KeyRecord record, Lease.Builder lease) {
    String key = record.getKey();
    long millis = Keys.timeOf(key);
    if (millis == Keys.NO_TIME) {
      millis = clock.getNowMillis() == 0 ? record.getRecordedMillis() : latestNowMillis();
      table.put(Rows.keyMark(object, key), ByteBuffer.allocate(Long.BYTES).putLong(millis).array());
      lease.setHasOpaqueKeys(true);
    } else {
      lease.setNewestKeyMillis(Math.max(lease.getNewestKeyMillis(), millis));
    }
    if (clock.getFirstKeyMillis() == 0 || millis + 1 < clock.getFirstKeyMillis()) {
      save(clock.toBuilder().setFirstKeyMillis(millis + 1));
    }
    if (millis >= clock.getHorizonMillis()) {
      byte[] result = record.toBuilder().clearKey().clearRecordedMillis().build().toByteArray();
      table.put(Rows.keyResult(millis, object, key), result);
    }
  }

  private long latestNowMillis() {
    long windowMillis = clock.getNowMillis() - clock.getHorizonMillis();
    return clock.getNowMillis() + KeyClockKeeper.longestStepMillis(windowMillis);
  }

  FoundKey find(String object, String key) {
    long millis = Keys.timeOf(key);
    if (millis == Keys.NO_TIME) {
      byte[] mark = table.get(Rows.keyMark(object, key));
      if (mark == null) {
        return FoundKey.getDefaultInstance();
      }
      millis = ByteBuffer.wrap(mark).getLong();
    }
    if (millis < clock.getHorizonMillis()) {
      return FoundKey.newBuilder().setExpired(true).build();
    }
    byte[] result = table.get(Rows.keyResult(millis, object, key));
    return result == null
        ? FoundKey.getDefaultInstance()
        : FoundKey.newBuilder().setRecord(Records.parse(KeyRecord.parser(), result)).build();
  }

  /**
   * Until something has been forgotten the horizon may also go back. That undoes the harm of a
   * first leader whose wall clock was far ahead, which would otherwise refuse every key until that
   * time.
   */
  void move(KeyClock next) {
    if (next.getHorizonMillis() > clock.getHorizonMillis()) {
      table.deleteRange(
          Rows.firstKeyResultAt(clock.getHorizonMillis()),
          Rows.firstKeyResultAt(next.getHorizonMillis()));
    } else if (hasForgotten(clock)) {
      return;
    }
    save(next.toBuilder().setFirstKeyMillis(clock.getFirstKeyMillis()));
  }

  static boolean hasForgotten(KeyClock clock) {
    return clock.getFirstKeyMillis() != 0 && clock.getFirstKeyMillis() <= clock.getHorizonMillis();
  }

  private void save(KeyClock.Builder next) {
    clock = next.build();
    table.put(Rows.keyClock(), clock.toByteArray());
  }
}
