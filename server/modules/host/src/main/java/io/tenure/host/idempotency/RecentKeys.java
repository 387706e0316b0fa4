package io.tenure.host.idempotency;

import io.tenure.wire.CallerKeys;
import io.tenure.wire.CommitKey;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The idempotency records of a tenancy's last moments: those that storage may not have yet, and for
 * a little longer, so that keys which arrive slightly out of order need no lookup.
 *
 * <p>Every write adds a record, and few are ever looked up. So the records' bytes are copied end to
 * end into pages, which gives the collector nothing to follow. They are numbered, and their figures
 * are kept in a ring. Each names the previous one in its hash bucket, and such a chain simply ends
 * at a number that has been forgotten. So forgetting a record reads neither it nor the hash table,
 * which have both left the processor's cache by then. Records are put into their buckets only when
 * something is looked up, so that their waits for memory overlap.
 */
public final class RecentKeys {
  private static final long KEEP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_BYTES = 16 << 20;

  /** A record's share of the arrays, which are between an eighth full and full. */
  private static final int OVERHEAD_BYTES = 144;

  private static final int LEAST_CAPACITY = 16;
  private static final int LARGEST_PAGE_BYTES = 32 << 10;

  /** The places of a record's figures. */
  private static final int KEY_MILLIS = 0;

  private static final int BATCH = 1;
  private static final int SINCE_NANOS = 2;
  private static final int HASH = 3;
  private static final int PREVIOUS = 4;
  private static final int PAGE = 5;

  /** Where it starts in its page, and above that how many bytes it is counted with. */
  private static final int EXTENT = 6;

  private static final int FIGURES = 7;

  private final long salt;
  private final List<byte[]> pages = new ArrayList<>();
  private long firstPage;
  private int lastPageBytes;
  private KeyCheck[] owners = new KeyCheck[LEAST_CAPACITY];
  private long[] figures = new long[FIGURES * LEAST_CAPACITY];
  private long[] newestByBucket = new long[LEAST_CAPACITY];
  private long oldestNumber = 1;
  private long firstUnlinkedNumber = 1;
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
    linkAll();
    long hash = hashOf(owner, key);
    for (long number = newestByBucket[placeOf(hash)];
        number >= oldestNumber;
        number = figure(number, PREVIOUS)) {
      if (figure(number, HASH) == hash && owners[placeOf(number)].equals(owner)) {
        byte[] page = pages.get((int) (figure(number, PAGE) - firstPage));
        KeyRecord record = CommitKey.readCopy(page, (int) figure(number, EXTENT)).toRecord();
        if (record.getKey().equals(key)) {
          return record;
        }
        for (KeyRecord marker : CallerKeys.markersOf(record)) {
          if (marker.getKey().equals(key)) {
            return marker;
          }
        }
      }
    }
    return null;
  }

  /** Adds the record, and the markers that it names. */
  public void add(KeyCheck owner, CommitKey key, long batch, long nowNanos) {
    long millis = key.millis();
    KeyRecord rest = key.rest();
    owner.recorded(millis, key.resultEnd() - key.resultStart(), !rest.getMarkerKey().isEmpty());
    int size = key.copyBytes();
    byte[] page = pageWithRoomFor(size);
    int start = lastPageBytes;
    key.copyTo(page, start);
    lastPageBytes += size;

    if (!rest.getMarkerKey().isEmpty()) {
      add(owner, hashOf(owner, rest.getMarkerKey()), millis, start, 0, batch, nowNanos);
      if (!rest.getTokenMarkerKey().isEmpty()) {
        add(owner, hashOf(owner, rest.getTokenMarkerKey()), millis, start, 0, batch, nowNanos);
      }
    }
    long hash =
        key.isPacked() ? hashOf(owner, key.uuidHigh(), key.uuidLow()) : hashOf(owner, key.text());
    add(owner, hash, millis, start, size, batch, nowNanos);
  }

  private void add(
      KeyCheck owner, long hash, long keyMillis, int start, int size, long batch, long nowNanos) {
    if (nextNumber - oldestNumber == owners.length) {
      resize(2 * owners.length);
    }
    int place = placeOf(nextNumber++);
    owners[place] = owner;
    figures[FIGURES * place + KEY_MILLIS] = keyMillis;
    figures[FIGURES * place + BATCH] = batch;
    figures[FIGURES * place + SINCE_NANOS] = nowNanos;
    figures[FIGURES * place + HASH] = hash;
    figures[FIGURES * place + PAGE] = firstPage + pages.size() - 1;
    figures[FIGURES * place + EXTENT] = (long) (size + OVERHEAD_BYTES) << Integer.SIZE | start;
    bytes += size + OVERHEAD_BYTES;
  }

  /** A quiet tenancy has small pages, and a large record has its own. */
  private byte[] pageWithRoomFor(int size) {
    if (pages.isEmpty() || size > pages.getLast().length - lastPageBytes) {
      boolean isLarge = size > LARGEST_PAGE_BYTES / 8;
      pages.add(new byte[isLarge ? size : Math.clamp(bytes / 8, size, LARGEST_PAGE_BYTES)]);
      lastPageBytes = 0;
    }
    return pages.getLast();
  }

  public void forgetOld(long lastAppliedBatch, long nowNanos) {
    while (oldestNumber < nextNumber
        && figure(oldestNumber, BATCH) <= lastAppliedBatch
        && (nowNanos - figure(oldestNumber, SINCE_NANOS) >= KEEP_NANOS || bytes >= MAX_BYTES)) {
      int place = placeOf(oldestNumber);
      owners[place].forgotten(figure(oldestNumber, KEY_MILLIS), figure(oldestNumber, BATCH));
      owners[place] = null;
      bytes -= figure(oldestNumber++, EXTENT) >>> Integer.SIZE;
    }
    long firstInUse =
        oldestNumber < nextNumber ? figure(oldestNumber, PAGE) : firstPage + pages.size();
    if (firstInUse > firstPage) {
      pages.subList(0, (int) (firstInUse - firstPage)).clear();
      firstPage = firstInUse;
    }
    if (owners.length > LEAST_CAPACITY && nextNumber - oldestNumber < owners.length / 8) {
      resize(owners.length / 2);
    }
  }

  private void resize(int capacity) {
    KeyCheck[] oldOwners = owners;
    long[] oldFigures = figures;
    owners = new KeyCheck[capacity];
    figures = new long[FIGURES * capacity];
    newestByBucket = new long[capacity];
    firstUnlinkedNumber = oldestNumber;
    for (long number = oldestNumber; number < nextNumber; number++) {
      int oldPlace = (int) number & (oldOwners.length - 1);
      int place = placeOf(number);
      owners[place] = oldOwners[oldPlace];
      System.arraycopy(oldFigures, FIGURES * oldPlace, figures, FIGURES * place, FIGURES);
    }
  }

  private void linkAll() {
    for (long number = Math.max(firstUnlinkedNumber, oldestNumber); number < nextNumber; number++) {
      int bucket = placeOf(figure(number, HASH));
      figures[FIGURES * placeOf(number) + PREVIOUS] = newestByBucket[bucket];
      newestByBucket[bucket] = number;
    }
    firstUnlinkedNumber = nextNumber;
  }

  private long figure(long number, int which) {
    return figures[FIGURES * placeOf(number) + which];
  }

  /** The capacity is a power of two. */
  private int placeOf(long numberOrHash) {
    return (int) numberOrHash & (owners.length - 1);
  }

  private long hashOf(KeyCheck owner, String key) {
    UUID packed = Keys.packed(key);
    return packed != null
        ? hashOf(owner, packed.getMostSignificantBits(), packed.getLeastSignificantBits())
        : Hashes.salted(Hashes.mix(salt + owner.hashCode()), key);
  }

  private long hashOf(KeyCheck owner, long uuidHigh, long uuidLow) {
    return Hashes.mix(Hashes.mix(Hashes.mix(salt + owner.hashCode()) ^ uuidHigh) ^ uuidLow);
  }
}
