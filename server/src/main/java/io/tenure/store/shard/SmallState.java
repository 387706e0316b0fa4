package io.tenure.store.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tenure.wire.Entry;
import io.tenure.wire.Page;
import java.io.IOException;
import java.util.Arrays;

/**
 * Edits the state that lies in a lease: an encoded {@link Page} that has only entries, in the order
 * of their keys. Every replica does this for most writes, and decoding the page to encode it again
 * was a large part of the work.
 */
final class SmallState {
  /** Of all entries together, as they are encoded. */
  static final int MOST_BYTES = 128;

  private static final byte ENTRY_TAG = tag(Page.ENTRIES_FIELD_NUMBER);
  private static final byte KEY_TAG = tag(Entry.KEY_FIELD_NUMBER);

  private SmallState() {}

  /** The page after this write, or null if that would be too large. */
  static ByteString after(ByteString page, Entry write) {
    byte[] old = page.toByteArray();
    byte[] key = write.getKey().toByteArray();
    int totalBytes = write.hasValue() ? write.getSerializedSize() : 0;
    int endOfLower = 0;
    int startOfHigher = 0;
    for (int at = 0; at < old.length; ) {
      // Only the largest length takes a second byte, and no key is that long.
      int entryBytes = Byte.toUnsignedInt(old[at + 1]);
      int entry = at + headerBytes(entryBytes);
      int keyBytes = old[entry] == KEY_TAG ? old[entry + 1] : 0;
      int order = Arrays.compareUnsigned(old, entry + 2, entry + 2 + keyBytes, key, 0, key.length);
      at = entry + entryBytes;
      endOfLower = order < 0 ? at : endOfLower;
      startOfHigher = order <= 0 ? at : startOfHigher;
      totalBytes += order == 0 ? 0 : entryBytes;
    }
    return totalBytes > MOST_BYTES ? null : splice(old, endOfLower, write, startOfHigher);
  }

  private static ByteString splice(byte[] old, int endOfLower, Entry write, int startOfHigher) {
    int entryBytes = write.getSerializedSize();
    int writtenBytes = write.hasValue() ? headerBytes(entryBytes) + entryBytes : 0;
    int higherBytes = old.length - startOfHigher;
    byte[] page = new byte[endOfLower + writtenBytes + higherBytes];
    CodedOutputStream output = CodedOutputStream.newInstance(page);
    try {
      output.writeRawBytes(old, 0, endOfLower);
      if (write.hasValue()) {
        output.writeRawByte(ENTRY_TAG);
        output.writeUInt32NoTag(entryBytes);
        write.writeTo(output);
      }
      output.writeRawBytes(old, startOfHigher, higherBytes);
    } catch (IOException e) {
      throw new AssertionError("the page has room for all of it", e);
    }
    return UnsafeByteOperations.unsafeWrap(page);
  }

  /** A tag and a length. As a varint, 128 is the bytes 128 and 1. */
  private static int headerBytes(int entryBytes) {
    return entryBytes < 128 ? 2 : 3;
  }

  private static byte tag(int field) {
    return (byte) (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }
}
