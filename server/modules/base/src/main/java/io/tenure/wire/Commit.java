package io.tenure.wire;

import static io.tenure.wire.PartBuffer.HEADER_BYTES;
import static io.tenure.wire.PartBuffer.checkedEndOf;
import static io.tenure.wire.PartBuffer.checkedEndOfCounted;
import static io.tenure.wire.PartBuffer.endOf;
import static io.tenure.wire.PartBuffer.intAt;
import static io.tenure.wire.PartBuffer.kindAt;
import static io.tenure.wire.PartBuffer.longAt;
import static io.tenure.wire.PartBuffer.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * All that one turn did, as the bytes that its host has written and that every replica reads.
 *
 * <p>After the epoch and the sequence come its <em>parts</em>, each with the header of a {@link
 * PartBuffer}. Numbers are little-endian.
 *
 * <pre>
 * write    the key's length (4), the key, the value
 * delete   the key
 * event    its data
 * key      at most one: see {@link CommitKey}
 * rare     at most one: {@link RareParts}
 * </pre>
 *
 * <p>It is a view of a larger array, such as its batch. Whoever keeps it for long takes a {@link
 * #copy}.
 */
public final class Commit {
  static final int WRITE = 1;
  static final int DELETE = 2;
  static final int EVENT = 3;
  static final int UUID_KEY = 4;
  static final int TEXT_KEY = 5;
  static final int RARE = 6;

  private static final int FIXED_BYTES = 2 * Long.BYTES;
  private static final int ABSENT = -1;
  private static final int FIRST_ALARMS_BYTE = StateKeys.ALARMS.byteAt(0);
  private static final int FIRST_LASTING_BYTE = Byte.toUnsignedInt(StateKeys.LASTING.byteAt(0));

  /** What a write takes beside its key and value. No other part takes more beside its data. */
  public static final int WRITE_OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

  public static final Commit EMPTY = newBuilder().build();

  private final byte[] bytes;
  private final int start;
  private final int end;
  private int writes;
  private int events;
  private int keyAt = ABSENT;
  private int rareAt = ABSENT;
  private boolean hasSystemWrites;
  private RareParts rare;

  /** Null until it is asked for. Two threads may both make it. */
  private List<Entry> systemWrites;

  /** Checks the form of every part, so that nothing else has to. Rare parts are decoded later. */
  Commit(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    require(end - start >= FIXED_BYTES, "a commit is cut short");
    for (int at = start + FIXED_BYTES, next; at < end; at = next) {
      next = checkedEndOf(bytes, at, end);
      int body = at + HEADER_BYTES;
      switch (kindAt(bytes, at)) {
        case WRITE -> noteWrite(body + Integer.BYTES, checkedEndOfCounted(bytes, body, next));
        case DELETE -> noteWrite(body, next);
        case EVENT -> events++;
        case UUID_KEY, TEXT_KEY -> {
          require(keyAt == ABSENT, "a commit has two keys");
          CommitKey.check(bytes, at, next);
          keyAt = at;
        }
        case RARE -> {
          require(rareAt == ABSENT, "a commit has its rare parts twice");
          rareAt = at;
        }
        default -> throw new UnreadableRecordException("a commit has a part of an unknown kind");
      }
    }
  }

  private void noteWrite(int keyStart, int keyEnd) {
    writes++;
    hasSystemWrites |= isSystemKey(keyStart, keyEnd);
  }

  private boolean isSystemKey(int keyStart, int keyEnd) {
    return keyStart < keyEnd
        && (Byte.toUnsignedInt(bytes[keyStart]) >= FIRST_LASTING_BYTE
            || (bytes[keyStart] == FIRST_ALARMS_BYTE && keyEnd - keyStart == 1));
  }

  /** Throws {@link UnreadableRecordException} unless all of it is sound. */
  public static Commit parse(ByteString encoded) {
    var shared = new SharedBytes(encoded);
    var commit = new Commit(shared.bytes, shared.start, shared.end());
    var _ = commit.rare();
    return commit;
  }

  /** For a commit in an array of its own. One for a batch comes from {@link Operations.Builder}. */
  public static Builder newBuilder() {
    return new Builder(new PartBuffer(0));
  }

  public long epoch() {
    return longAt(bytes, start);
  }

  public long sequence() {
    return longAt(bytes, start + Long.BYTES);
  }

  public int size() {
    return end - start;
  }

  public int writeCount() {
    return writes;
  }

  public int eventCount() {
    return events;
  }

  public Parts parts() {
    return new Parts();
  }

  public boolean hasKey() {
    return keyAt != ABSENT;
  }

  /** Only if it {@link #hasKey}. */
  public CommitKey key() {
    return new CommitKey(bytes, keyAt, rare().getRestOfKey());
  }

  public RareParts rare() {
    if (rareAt == ABSENT) {
      return RareParts.getDefaultInstance();
    } else if (rare == null) {
      try {
        rare = RareParts.parseFrom(rareBytes());
      } catch (InvalidProtocolBufferException e) {
        throw new UnreadableRecordException("a commit's rare parts are malformed", e);
      }
    }
    return rare;
  }

  private ByteBuffer rareBytes() {
    int body = rareAt + HEADER_BYTES;
    return ByteBuffer.wrap(bytes, body, endOf(bytes, rareAt) - body);
  }

  /** As {@link FieldCount#count} would if all of it were protobuf. */
  long countFields(long before) throws IOException {
    long count = FieldCount.checked(before + 3L * writes + events);
    return rareAt == ABSENT
        ? count
        : FieldCount.count(rareBytes(), RareParts.getDescriptor(), count);
  }

  public boolean deletesObject() {
    return rare().getDeletesObject();
  }

  /**
   * The writes of the rows that hosts and shards look into: the table of alarms, and the lasting
   * rows. Most commits have none. They share the commit's array.
   */
  public List<Entry> systemWrites() {
    if (!hasSystemWrites) {
      return List.of();
    }
    List<Entry> known = systemWrites;
    if (known == null) {
      known = findSystemWrites();
      systemWrites = known;
    }
    return known;
  }

  private List<Entry> findSystemWrites() {
    List<Entry> found = new ArrayList<>();
    for (Parts parts = parts(); parts.nextWrite(); ) {
      if (isSystemKey(parts.keyStart, parts.keyEnd)) {
        found.add(parts.sharedEntry());
      }
    }
    return List.copyOf(found);
  }

  /** Copies of all its writes, in order. */
  public List<Entry> copyOfWrites() {
    List<Entry> found = new ArrayList<>(writes);
    for (Parts parts = parts(); parts.nextWrite(); ) {
      found.add(parts.copyOfEntry());
    }
    return found;
  }

  public List<ByteString> copyOfEvents() {
    List<ByteString> found = new ArrayList<>(events);
    for (Parts parts = parts(); parts.nextEvent(); ) {
      found.add(parts.copyOfValue());
    }
    return found;
  }

  public Commit copy() {
    return new Commit(Arrays.copyOfRange(bytes, start, end), 0, size());
  }

  /** It shares the commit's array. */
  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes, start, size());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Commit that
        && Arrays.equals(bytes, start, end, that.bytes, that.start, that.end);
  }

  @Override
  public int hashCode() {
    return toByteString().hashCode();
  }

  @Override
  public String toString() {
    return "commit %d of epoch %d, with %d writes and %d events"
        .formatted(sequence(), epoch(), writes, events);
  }

  /** Steps through the writes, or through the events. An event has an empty key. */
  public final class Parts {
    private int kind;
    private int keyStart;
    private int keyEnd;
    private int valueEnd = start + FIXED_BYTES;

    private Parts() {}

    /** A deletion counts as a write without a value. Returns false after the last. */
    public boolean nextWrite() {
      while (next()) {
        if (kind == WRITE) {
          keyEnd = keyStart + Integer.BYTES + intAt(bytes, keyStart);
          keyStart += Integer.BYTES;
          return true;
        } else if (kind == DELETE) {
          keyEnd = valueEnd;
          return true;
        }
      }
      return false;
    }

    public boolean nextEvent() {
      while (next()) {
        if (kind == EVENT) {
          keyEnd = keyStart;
          return true;
        }
      }
      return false;
    }

    private boolean next() {
      int at = valueEnd;
      if (at == end) {
        return false;
      }
      kind = kindAt(bytes, at);
      keyStart = at + HEADER_BYTES;
      valueEnd = endOf(bytes, at);
      return true;
    }

    /** Has the key, and the value right after it. Nobody may write it. */
    public byte[] bytes() {
      return bytes;
    }

    public int keyStart() {
      return keyStart;
    }

    public int keyEnd() {
      return keyEnd;
    }

    public int valueEnd() {
      return valueEnd;
    }

    public boolean hasValue() {
      return kind != DELETE;
    }

    /** From 0 to 255, and 0 for an empty key. */
    public int firstKeyByte() {
      return keyStart == keyEnd ? 0 : Byte.toUnsignedInt(bytes[keyStart]);
    }

    public boolean isLasting() {
      return firstKeyByte() >= FIRST_LASTING_BYTE;
    }

    public byte[] copyOfKey() {
      return Arrays.copyOfRange(bytes, keyStart, keyEnd);
    }

    public ByteString copyOfValue() {
      return ByteString.copyFrom(bytes, keyEnd, valueEnd - keyEnd);
    }

    public Entry copyOfEntry() {
      return entry(UnsafeByteOperations.unsafeWrap(copyOfKey()), copyOfValue());
    }

    private Entry sharedEntry() {
      return entry(
          UnsafeByteOperations.unsafeWrap(bytes, keyStart, keyEnd - keyStart),
          UnsafeByteOperations.unsafeWrap(bytes, keyEnd, valueEnd - keyEnd));
    }

    private Entry entry(ByteString key, ByteString value) {
      Entry.Builder entry = Entry.newBuilder().setKey(key);
      return (hasValue() ? entry.setValue(value) : entry).build();
    }
  }

  /** Encodes each part as it is given. */
  public static final class Builder {
    private final PartBuffer out;
    private final int start;
    private RareParts.Builder rare;

    Builder(PartBuffer out) {
      this.out = out;
      this.start = out.size;
      out.addLong(0);
      out.addLong(0);
    }

    public Builder setEpoch(long epoch) {
      out.setLong(start, epoch);
      return this;
    }

    public Builder setSequence(long sequence) {
      out.setLong(start + Long.BYTES, sequence);
      return this;
    }

    public Builder put(ByteString key, ByteString value) {
      int part = out.begin(Integer.BYTES + key.size() + value.size());
      out.addInt(key.size());
      out.add(key);
      out.add(value);
      out.end(part, WRITE);
      return this;
    }

    public Builder put(byte[] key, byte[] value, int from, int to) {
      int part = out.begin(Integer.BYTES + key.length + to - from);
      out.addInt(key.length);
      out.add(key, 0, key.length);
      out.add(value, from, to);
      out.end(part, WRITE);
      return this;
    }

    /** A null value deletes the key. */
    public Builder write(byte[] key, ByteString value) {
      int part = out.begin(Integer.BYTES + key.length + (value == null ? 0 : value.size()));
      if (value != null) {
        out.addInt(key.length);
      }
      out.add(key, 0, key.length);
      if (value != null) {
        out.add(value);
      }
      out.end(part, value == null ? DELETE : WRITE);
      return this;
    }

    public Builder delete(ByteString key) {
      return add(DELETE, key);
    }

    public Builder write(EntryOrBuilder write) {
      return write.hasValue() ? put(write.getKey(), write.getValue()) : delete(write.getKey());
    }

    /** It makes room for all at once, so that a large commit is not copied as it grows. */
    public Builder writeAll(Collection<Entry> writes) {
      int allBytes = 0;
      for (Entry write : writes) {
        allBytes += WRITE_OVERHEAD_BYTES + write.getKey().size() + write.getValue().size();
      }
      out.reserve(allBytes);
      writes.forEach(this::write);
      return this;
    }

    public Builder emit(ByteString event) {
      return add(EVENT, event);
    }

    private Builder add(int kind, ByteString body) {
      int part = out.begin(body.size());
      out.add(body);
      out.end(part, kind);
      return this;
    }

    /** At most once. */
    public Builder setKey(KeyDraft record) {
      CommitKey.write(record, out);
      KeyRecord rest = record.rest == null ? null : record.rest.build();
      if (rest != null && rest.getSerializedSize() > 0) {
        rare().setRestOfKey(rest);
      }
      return this;
    }

    public Builder setKey(KeyRecord record) {
      return setKey(KeyDraft.of(record));
    }

    public RareParts.Builder rare() {
      rare = rare != null ? rare : RareParts.newBuilder();
      return rare;
    }

    /** Nothing may be added afterwards. */
    public Commit build() {
      RareParts parts = rare == null ? RareParts.getDefaultInstance() : rare.build();
      rare = null;
      if (parts.getSerializedSize() > 0) {
        int part = out.begin(parts.getSerializedSize());
        out.add(parts);
        out.end(part, RARE);
      }
      var commit = new Commit(out.bytes, start, out.size);
      commit.rare = parts;
      return commit;
    }
  }
}
