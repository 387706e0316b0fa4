package io.tenure.store.shard.leases;

import com.google.protobuf.WireFormat;
import io.tenure.group.Records;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Page;
import java.util.Arrays;
import java.util.List;

/**
 * The state that lies in an {@link OpenLease}: an encoded {@link Page} that has only entries, in
 * the order of their keys. Every replica changes it for most writes, so it is edited in place.
 */
public final class SmallState {
  /** Of all entries together, as they are encoded. */
  static final int MOST_BYTES = 128;

  private static final byte ENTRY_TAG = tag(Page.ENTRIES_FIELD_NUMBER);
  private static final byte KEY_TAG = tag(Entry.KEY_FIELD_NUMBER);
  private static final byte VALUE_TAG = tag(Entry.VALUE_FIELD_NUMBER);

  /** A tag, and the length of anything that fits. */
  private static final int FIELD_HEADER_BYTES = 2;

  byte[] bytes = new byte[0];
  public int size;

  void load(byte[] page, int from, int to) {
    size = to - from;
    reserve(size);
    System.arraycopy(page, from, bytes, 0, size);
  }

  public List<Entry> entries() {
    return Records.parse(Page.parser(), Arrays.copyOf(bytes, size)).getEntriesList();
  }

  public void setEntries(List<Entry> entries) {
    byte[] page = Page.newBuilder().addAllEntries(entries).build().toByteArray();
    load(page, 0, page.length);
  }

  /** Returns false, and changes nothing, if the page would become too large. */
  public boolean tryToWrite(Commit.Parts write) {
    int totalBytes = entryBytesOf(write);
    int endOfLower = 0;
    int startOfHigher = 0;
    for (int at = 0; at < size; ) {
      // Only the largest length takes a second byte, and no key is that long.
      int entryBytes = Byte.toUnsignedInt(bytes[at + 1]);
      int entry = at + headerBytes(entryBytes);
      int key = entry + FIELD_HEADER_BYTES;
      int keyEnd = key + (bytes[entry] == KEY_TAG ? bytes[entry + 1] : 0);
      int order =
          Arrays.compareUnsigned(
              bytes, key, keyEnd, write.bytes(), write.keyStart(), write.keyEnd());
      at = entry + entryBytes;
      endOfLower = order < 0 ? at : endOfLower;
      startOfHigher = order <= 0 ? at : startOfHigher;
      totalBytes += order == 0 ? 0 : entryBytes;
    }
    if (totalBytes > MOST_BYTES) {
      return false;
    }
    splice(endOfLower, write, startOfHigher);
    return true;
  }

  private static int entryBytesOf(Commit.Parts write) {
    int fields = write.keyStart() == write.keyEnd() ? 1 : 2;
    return write.hasValue() ? fields * FIELD_HEADER_BYTES + write.valueEnd() - write.keyStart() : 0;
  }

  private void splice(int endOfLower, Commit.Parts write, int startOfHigher) {
    int entryBytes = entryBytesOf(write);
    int end = endOfLower + (write.hasValue() ? headerBytes(entryBytes) + entryBytes : 0);
    int higherBytes = size - startOfHigher;
    size = end + higherBytes;
    reserve(size);
    System.arraycopy(bytes, startOfHigher, bytes, end, higherBytes);
    if (write.hasValue()) {
      bytes[endOfLower] = ENTRY_TAG;
      bytes[endOfLower + 1] = (byte) entryBytes;
      // The second byte of the largest length. Otherwise the entry overwrites it.
      bytes[endOfLower + 2] = 1;
      int at = end - entryBytes;
      if (write.keyStart() < write.keyEnd()) {
        at = putField(at, KEY_TAG, write.bytes(), write.keyStart(), write.keyEnd());
      }
      putField(at, VALUE_TAG, write.bytes(), write.keyEnd(), write.valueEnd());
    }
  }

  private int putField(int at, byte tag, byte[] source, int from, int to) {
    bytes[at] = tag;
    bytes[at + 1] = (byte) (to - from);
    System.arraycopy(source, from, bytes, at + FIELD_HEADER_BYTES, to - from);
    return at + FIELD_HEADER_BYTES + to - from;
  }

  private void reserve(int allBytes) {
    if (bytes.length < allBytes) {
      bytes = Arrays.copyOf(bytes, 2 * allBytes);
    }
  }

  /** A tag and a length. As a varint, 128 is the bytes 128 and 1. */
  private static int headerBytes(int entryBytes) {
    return entryBytes < 128 ? 2 : 3;
  }

  private static byte tag(int field) {
    return (byte) (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }
}
