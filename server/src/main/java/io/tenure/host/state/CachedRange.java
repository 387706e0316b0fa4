package io.tenure.host.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;

/**
 * Every entry that an object has from one key up to, but not including, another.
 *
 * <p>A host has millions of entries, and nearly each one that it touches is a miss in the
 * processor's cache. So an entry is a single array: two bytes of length, the key, and the value.
 */
public final class CachedRange {
  private static final int MOST_ENTRIES = 32;
  private static final int MOST_BYTES = 16 << 10;
  private static final int OVERHEAD_BYTES = 72;
  private static final int ENTRY_OVERHEAD_BYTES = 28;
  private static final int KEY_START = 2;
  private static final byte[][] NO_ENTRIES = {};
  private static final byte[] LAZY_KEYS = StateKeys.LAZY.toByteArray();

  final byte[] from;
  byte[] to;

  /** The batch with its latest write. Until that is applied, storage cannot give it back. */
  long lastBatch;

  int lastUsedTurn;

  private byte[][] entries = NO_ENTRIES;
  private int bytes = OVERHEAD_BYTES;

  CachedRange(byte[] from, byte[] to) {
    this.from = from;
    this.to = to;
  }

  int bytes() {
    return bytes;
  }

  int touch() {
    return to.length + (entries.length == 0 ? 0 : entries[entries.length / 2].length);
  }

  /** Reads a little of every entry. The sum means nothing. */
  int touchAll() {
    int sum = 0;
    for (byte[] entry : entries) {
      sum += entry.length;
    }
    for (byte[] entry : entries) {
      sum += entry[entry.length / 2] + entry[entry.length - 1];
    }
    return sum;
  }

  /** Returns null if there is no such key. */
  public ByteString get(byte[] key) {
    int index = search(key);
    return index < 0 ? null : valueOf(entries[index]);
  }

  /** How many entries lie below the key. */
  int countBelow(byte[] key) {
    int index = search(key);
    return index < 0 ? -index - 1 : index;
  }

  Map.Entry<ByteString, ByteString> entry(int index) {
    byte[] entry = entries[index];
    ByteString key = UnsafeByteOperations.unsafeWrap(entry, KEY_START, keyEnd(entry) - KEY_START);
    return Map.entry(key, valueOf(entry));
  }

  void put(byte[] key, ByteString value) {
    var entry = new byte[KEY_START + key.length + value.size()];
    ByteBuffer.wrap(entry).putChar((char) key.length).put(key);
    value.copyTo(entry, KEY_START + key.length);
    int index = search(key);
    if (index >= 0) {
      bytes -= sizeOf(entries[index]);
    } else {
      index = -index - 1;
      entries = Arrays.copyOf(entries, entries.length + 1);
      for (int i = entries.length - 1; i > index; i--) {
        entries[i] = entries[i - 1];
      }
    }
    entries[index] = entry;
    bytes += sizeOf(entry);
  }

  void remove(byte[] key) {
    int index = search(key);
    if (index >= 0) {
      bytes -= sizeOf(entries[index]);
      for (; index < entries.length - 1; index++) {
        entries[index] = entries[index + 1];
      }
      entries = Arrays.copyOf(entries, entries.length - 1);
    }
  }

  boolean isTooLarge() {
    return entries.length > MOST_ENTRIES || (entries.length > 1 && bytes > MOST_BYTES);
  }

  /** Gives up its upper half; or its logs' entries, which fall out of use while the rest stays. */
  CachedRange split() {
    int eager = countBelow(LAZY_KEYS);
    int kept = eager > 0 && eager < entries.length ? eager : entries.length / 2;
    byte[] border = Arrays.copyOfRange(entries[kept], KEY_START, keyEnd(entries[kept]));
    CachedRange upper = copy(border, to, kept, entries.length);
    to = border;
    entries = Arrays.copyOf(entries, kept);
    bytes -= upper.bytes - OVERHEAD_BYTES;
    return upper;
  }

  /** A copy of the part that lies within these bounds, or null if there is none. */
  CachedRange copyWithin(byte[] lower, byte[] upper) {
    byte[] start = Arrays.compareUnsigned(lower, from) > 0 ? lower : from;
    byte[] end = Arrays.compareUnsigned(upper, to) < 0 ? upper : to;
    return Arrays.compareUnsigned(start, end) < 0
        ? copy(start, end, countBelow(start), countBelow(end))
        : null;
  }

  CachedRange copy() {
    return copy(from, to, 0, entries.length);
  }

  private CachedRange copy(byte[] start, byte[] end, int firstIndex, int endIndex) {
    var copy = new CachedRange(start, end);
    copy.lastBatch = lastBatch;
    copy.lastUsedTurn = lastUsedTurn;
    copy.entries = Arrays.copyOfRange(entries, firstIndex, endIndex);
    for (byte[] entry : copy.entries) {
      copy.bytes += sizeOf(entry);
    }
    return copy;
  }

  /** Answers as {@link Arrays#binarySearch} does. A log grows at its end, so that comes first. */
  private int search(byte[] key) {
    int low = 0;
    int high = entries.length - 1;
    for (int index = high; low <= high; index = (low + high) >>> 1) {
      byte[] entry = entries[index];
      int order = Arrays.compareUnsigned(entry, KEY_START, keyEnd(entry), key, 0, key.length);
      if (order == 0) {
        return index;
      } else if (order < 0) {
        low = index + 1;
      } else {
        high = index - 1;
      }
    }
    return -low - 1;
  }

  private static int keyEnd(byte[] entry) {
    return KEY_START + ((entry[0] & 0xff) << Byte.SIZE | (entry[1] & 0xff));
  }

  private static ByteString valueOf(byte[] entry) {
    int start = keyEnd(entry);
    return UnsafeByteOperations.unsafeWrap(entry, start, entry.length - start);
  }

  private static int sizeOf(byte[] entry) {
    return entry.length + ENTRY_OVERHEAD_BYTES;
  }
}
