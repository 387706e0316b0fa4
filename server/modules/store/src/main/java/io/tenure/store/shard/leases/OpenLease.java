package io.tenure.store.shard.leases;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static io.tenure.store.shard.rows.StoredFields.addBytes;
import static io.tenure.store.shard.rows.StoredFields.addFlag;
import static io.tenure.store.shard.rows.StoredFields.addNumber;

import io.tenure.group.Records;
import io.tenure.kv.Row;
import io.tenure.store.shard.rows.LeaseKey;
import io.tenure.wire.Lease;
import java.util.Arrays;

/**
 * A {@link Lease} that a log entry is working on. It has the fields that commits read or change,
 * and keeps all others as they were encoded, so a field that is added to the message needs no code
 * here. {@link Leases} uses it again for another object once the entry has ended.
 */
public final class OpenLease {
  private static final byte[] EMPTY = {};

  public final LeaseKey key = new LeaseKey();
  public final SmallState smallState = new SmallState();

  public long tenancy;
  public long epoch;
  public long sequence;
  public long lastEvent;
  public long newestKeyMillis;
  public boolean hasOpaqueKeys;
  public boolean hasEagerRows;
  public boolean hasLazyRows;
  public boolean hasNoOldKeys;
  public long alarmMillis;
  public boolean isListed;
  public long lastDeletedEvent;
  public int largestResultBytes;
  public long newestDoubtfulKeyMillis;
  public long doubtedUntilMillis;
  public long outboxMillis;
  public boolean hasLastingRows;
  public long preparedSequence;
  public int leavingTo;
  public long erasures;

  boolean isLoaded;
  public boolean isChanged;

  /** The number of the last batch in which the fence met it, and where its commits had got to. */
  public long judgedBatch;

  public long reachedEpoch;
  public long reachedSequence;

  private byte[] others = EMPTY;
  private int othersBytes;

  /** Where {@link #load} has got to. */
  private int at;

  /** One that no {@link Leases} knows of. */
  public static OpenLease of(String object, Lease message) {
    var lease = new OpenLease();
    lease.key.set(object);
    lease.load(message);
    return lease;
  }

  public String object() {
    return key.object();
  }

  public void load(Lease message) {
    byte[] encoded = message.toByteArray();
    load(encoded, 0, encoded.length);
  }

  /** Takes what a shard has stored, which has checksums. */
  void load(byte[] stored, int from, int to) {
    clear();
    for (at = from; at < to; ) {
      int start = at;
      int tag = (int) readVarint(stored);
      if (!tryToRead(stored, tag)) {
        keep(stored, start, at);
      }
    }
    if (at != to) {
      throw new IllegalStateException("a stored lease is unreadable");
    }
    isLoaded = true;
  }

  /** Passes over the field's value in any case. */
  private boolean tryToRead(byte[] stored, int tag) {
    switch (tag & 7) {
      case WIRETYPE_VARINT -> {
        return tryToSet(tag >>> 3, readVarint(stored));
      }
      case WIRETYPE_LENGTH_DELIMITED -> {
        int length = (int) readVarint(stored);
        at += length;
        if (tag >>> 3 == Lease.SMALL_STATE_FIELD_NUMBER) {
          smallState.load(stored, at - length, at);
          return true;
        }
      }
      case WIRETYPE_FIXED64 -> at += Long.BYTES;
      case WIRETYPE_FIXED32 -> at += Integer.BYTES;
      // The start or the end of a group, which nothing writes.
      default -> {}
    }
    return false;
  }

  private boolean tryToSet(int field, long value) {
    switch (field) {
      case Lease.TENANCY_FIELD_NUMBER -> tenancy = value;
      case Lease.EPOCH_FIELD_NUMBER -> epoch = value;
      case Lease.SEQUENCE_FIELD_NUMBER -> sequence = value;
      case Lease.LAST_EVENT_FIELD_NUMBER -> lastEvent = value;
      case Lease.NEWEST_KEY_MILLIS_FIELD_NUMBER -> newestKeyMillis = value;
      case Lease.HAS_OPAQUE_KEYS_FIELD_NUMBER -> hasOpaqueKeys = value != 0;
      case Lease.HAS_EAGER_ROWS_FIELD_NUMBER -> hasEagerRows = value != 0;
      case Lease.HAS_LAZY_ROWS_FIELD_NUMBER -> hasLazyRows = value != 0;
      case Lease.HAS_NO_OLD_KEYS_FIELD_NUMBER -> hasNoOldKeys = value != 0;
      case Lease.ALARM_MILLIS_FIELD_NUMBER -> alarmMillis = value;
      case Lease.IS_LISTED_FIELD_NUMBER -> isListed = value != 0;
      case Lease.LAST_DELETED_EVENT_FIELD_NUMBER -> lastDeletedEvent = value;
      case Lease.LARGEST_RESULT_BYTES_FIELD_NUMBER -> largestResultBytes = (int) value;
      case Lease.NEWEST_DOUBTFUL_KEY_MILLIS_FIELD_NUMBER -> newestDoubtfulKeyMillis = value;
      case Lease.DOUBTED_UNTIL_MILLIS_FIELD_NUMBER -> doubtedUntilMillis = value;
      case Lease.OUTBOX_MILLIS_FIELD_NUMBER -> outboxMillis = value;
      case Lease.HAS_LASTING_ROWS_FIELD_NUMBER -> hasLastingRows = value != 0;
      case Lease.PREPARED_SEQUENCE_FIELD_NUMBER -> preparedSequence = value;
      case Lease.ERASURES_FIELD_NUMBER -> erasures = value;
      case Lease.LEAVING_TO_FIELD_NUMBER -> leavingTo = (int) value;
      default -> {
        return false;
      }
    }
    return true;
  }

  private long readVarint(byte[] stored) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = stored[at++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private void keep(byte[] stored, int from, int to) {
    if (others.length - othersBytes < to - from) {
      others = Arrays.copyOf(others, 2 * (othersBytes + to - from));
    }
    System.arraycopy(stored, from, others, othersBytes, to - from);
    othersBytes += to - from;
  }

  private void clear() {
    tenancy = 0;
    epoch = 0;
    sequence = 0;
    lastEvent = 0;
    newestKeyMillis = 0;
    hasOpaqueKeys = false;
    hasEagerRows = false;
    hasLazyRows = false;
    hasNoOldKeys = false;
    alarmMillis = 0;
    isListed = false;
    lastDeletedEvent = 0;
    largestResultBytes = 0;
    newestDoubtfulKeyMillis = 0;
    doubtedUntilMillis = 0;
    outboxMillis = 0;
    hasLastingRows = false;
    preparedSequence = 0;
    leavingTo = 0;
    erasures = 0;
    smallState.size = 0;
    othersBytes = 0;
  }

  /** Adds the stored form to a row whose value has begun. */
  void addTo(Row row) {
    addNumber(row, Lease.TENANCY_FIELD_NUMBER, tenancy);
    addNumber(row, Lease.EPOCH_FIELD_NUMBER, epoch);
    addNumber(row, Lease.SEQUENCE_FIELD_NUMBER, sequence);
    addNumber(row, Lease.LAST_EVENT_FIELD_NUMBER, lastEvent);
    addNumber(row, Lease.NEWEST_KEY_MILLIS_FIELD_NUMBER, newestKeyMillis);
    addFlag(row, Lease.HAS_OPAQUE_KEYS_FIELD_NUMBER, hasOpaqueKeys);
    addBytes(row, Lease.SMALL_STATE_FIELD_NUMBER, smallState.bytes, 0, smallState.size);
    addFlag(row, Lease.HAS_EAGER_ROWS_FIELD_NUMBER, hasEagerRows);
    addFlag(row, Lease.HAS_LAZY_ROWS_FIELD_NUMBER, hasLazyRows);
    addFlag(row, Lease.HAS_NO_OLD_KEYS_FIELD_NUMBER, hasNoOldKeys);
    addNumber(row, Lease.ALARM_MILLIS_FIELD_NUMBER, alarmMillis);
    addFlag(row, Lease.IS_LISTED_FIELD_NUMBER, isListed);
    addNumber(row, Lease.LAST_DELETED_EVENT_FIELD_NUMBER, lastDeletedEvent);
    addNumber(
        row, Lease.LARGEST_RESULT_BYTES_FIELD_NUMBER, Integer.toUnsignedLong(largestResultBytes));
    addNumber(row, Lease.NEWEST_DOUBTFUL_KEY_MILLIS_FIELD_NUMBER, newestDoubtfulKeyMillis);
    addNumber(row, Lease.DOUBTED_UNTIL_MILLIS_FIELD_NUMBER, doubtedUntilMillis);
    addNumber(row, Lease.OUTBOX_MILLIS_FIELD_NUMBER, outboxMillis);
    addFlag(row, Lease.HAS_LASTING_ROWS_FIELD_NUMBER, hasLastingRows);
    addNumber(row, Lease.PREPARED_SEQUENCE_FIELD_NUMBER, preparedSequence);
    addNumber(row, Lease.LEAVING_TO_FIELD_NUMBER, Integer.toUnsignedLong(leavingTo));
    addNumber(row, Lease.ERASURES_FIELD_NUMBER, erasures);
    row.add(others, 0, othersBytes);
  }

  /**
   * All that decides who may have the lease: its tenancy, epoch and sequence, and the fields that
   * are kept encoded, which few leases have. It costs a fraction of the whole message.
   */
  public Lease standing() {
    Lease rare =
        othersBytes == 0
            ? Lease.getDefaultInstance()
            : Records.parse(Lease.parser(), Arrays.copyOf(others, othersBytes));
    return rare.toBuilder().setTenancy(tenancy).setEpoch(epoch).setSequence(sequence).build();
  }

  public Lease toMessage() {
    Row encoded = new Row().beginValue();
    addTo(encoded);
    return Records.parse(Lease.parser(), encoded.copyOfValue());
  }
}
