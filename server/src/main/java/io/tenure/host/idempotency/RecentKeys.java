package io.tenure.host.idempotency;

import io.tenure.wire.Hashes;
import io.tenure.wire.KeyRecord;
import java.time.Duration;

/**
 * The idempotency records of a tenancy's last moments: those that storage may not have yet, and for
 * a little longer, so that keys which arrive slightly out of order need no lookup.
 *
 * <p>Every write adds a record, and few are ever looked up. So the records are numbered, and kept
 * in a ring of arrays. Each names the previous one in its hash bucket, and such a chain simply ends
 * at a number that has been forgotten. So forgetting a record reads neither it nor the hash table,
 * which have both left the processor's cache by then.
 */
public final class RecentKeys {
  private static final long KEEP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_BYTES = 16 << 20;
  private static final int OVERHEAD_BYTES = 200;
  private static final int LEAST_CAPACITY = 16;

  /** The places of a record's figures. */
  private static final int KEY_MILLIS = 0;

  private static final int BATCH = 1;
  private static final int SINCE_NANOS = 2;
  private static final int BYTES = 3;
  private static final int HASH = 4;
  private static final int PREVIOUS = 5;
  private static final int FIGURES = 6;

  private final long salt;
  private KeyCheck[] owners = new KeyCheck[LEAST_CAPACITY];
  private KeyRecord[] records = new KeyRecord[LEAST_CAPACITY];
  private long[] figures = new long[FIGURES * LEAST_CAPACITY];
  private long[] newestByBucket = new long[LEAST_CAPACITY];
  private long oldestNumber = 1;
  private long nextNumber = 1;
  private long bytes;

  /** The salt keeps a client from choosing keys that all fall into one bucket. */
  public RecentKeys(long salt) {
    this.salt = salt;
  }

  public long bytes() {
    return bytes;
  }

  /** Returns the key's latest record, or null if it has none here. */
  KeyRecord find(KeyCheck owner, String key) {
    long hash = hashOf(owner, key);
    for (long number = newestByBucket[placeOf(hash)];
        number >= oldestNumber;
        number = figure(number, PREVIOUS)) {
      int place = placeOf(number);
      if (figure(number, HASH) == hash
          && owners[place].equals(owner)
          && records[place].getKey().equals(key)) {
        return records[place];
      }
    }
    return null;
  }

  public void add(KeyCheck owner, KeyRecord record, long keyMillis, long batch, long nowNanos) {
    owner.recorded(keyMillis, record.getValue().size());
    if (nextNumber - oldestNumber == owners.length) {
      resize(2 * owners.length);
    }
    int place = placeOf(nextNumber);
    owners[place] = owner;
    records[place] = record;
    figures[FIGURES * place + KEY_MILLIS] = keyMillis;
    figures[FIGURES * place + BATCH] = batch;
    figures[FIGURES * place + SINCE_NANOS] = nowNanos;
    figures[FIGURES * place + BYTES] = bytesOf(record);
    figures[FIGURES * place + HASH] = hashOf(owner, record.getKey());
    bytes += figure(nextNumber, BYTES);
    link(nextNumber++);
  }

  public void forgetOld(long lastAppliedBatch, long nowNanos) {
    while (oldestNumber < nextNumber
        && figure(oldestNumber, BATCH) <= lastAppliedBatch
        && (nowNanos - figure(oldestNumber, SINCE_NANOS) >= KEEP_NANOS || bytes >= MAX_BYTES)) {
      int place = placeOf(oldestNumber);
      owners[place].forgotten(figure(oldestNumber, KEY_MILLIS), figure(oldestNumber, BATCH));
      owners[place] = null;
      records[place] = null;
      bytes -= figure(oldestNumber++, BYTES);
    }
    if (owners.length > LEAST_CAPACITY && nextNumber - oldestNumber < owners.length / 8) {
      resize(owners.length / 2);
    }
  }

  private void resize(int capacity) {
    KeyCheck[] oldOwners = owners;
    KeyRecord[] oldRecords = records;
    long[] oldFigures = figures;
    owners = new KeyCheck[capacity];
    records = new KeyRecord[capacity];
    figures = new long[FIGURES * capacity];
    newestByBucket = new long[capacity];
    for (long number = oldestNumber; number < nextNumber; number++) {
      int oldPlace = (int) number & (oldOwners.length - 1);
      int place = placeOf(number);
      owners[place] = oldOwners[oldPlace];
      records[place] = oldRecords[oldPlace];
      System.arraycopy(oldFigures, FIGURES * oldPlace, figures, FIGURES * place, FIGURES);
      link(number);
    }
  }

  private void link(long number) {
    int bucket = placeOf(figure(number, HASH));
    figures[FIGURES * placeOf(number) + PREVIOUS] = newestByBucket[bucket];
    newestByBucket[bucket] = number;
  }

  private long figure(long number, int which) {
    return figures[FIGURES * placeOf(number) + which];
  }

  /** The capacity is a power of two. */
  private int placeOf(long numberOrHash) {
    return (int) numberOrHash & (owners.length - 1);
  }

  private long hashOf(KeyCheck owner, String key) {
    return Hashes.salted(Hashes.mix(salt + owner.hashCode()), key);
  }

  private static long bytesOf(KeyRecord record) {
    return (long) record.getValue().size()
        + record.getCallLog().getSerializedSize()
        + OVERHEAD_BYTES;
  }
}
