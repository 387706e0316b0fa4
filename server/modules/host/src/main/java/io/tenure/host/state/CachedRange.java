package io.tenure.host.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.flow.HeapSizes;
import io.tenure.runtime.Rows;
import io.tenure.runtime.values.ByteSpan;
import io.tenure.wire.StateKeys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Every entry that an object has from one key up to, but not including, another.
 *
 * <p>A host has millions of entries, and every pointer that it follows to a cold one costs a wait
 * for memory and a call into the collector. So a range packs its entries into one array of rows. A
 * row is the lengths of its key and its value, and then those two.
 *
 * <p>Rows are only ever appended. When the array is full, the live rows move to a new one. So a
 * value that has been read never changes, and a copy of the range can share the array.
 *
 * <p>The exception is a small value that is not an entry, such as a counter or a log's extent. It
 * is copied when it is read, and overwritten where it lies unless the array is shared. Otherwise
 * each such write would leave a new array for the collector to keep.
 *
 * <p>A large value has a range to itself, and is not copied.
 */
public final class CachedRange {
  private static final int MOST_ENTRIES = 32;
  private static final int MOST_BYTES = 16 << 10;
  static final int MOST_COPIED_BYTES = 256 << 10;
  private static final int MOST_OVERWRITTEN_BYTES = 32;
  private static final int OVERHEAD_BYTES = 80;

  /** A new array has this share to spare, so a byte that is written moves about so many others. */
  private static final int SPARE_PARTS = 4;

  private static final int VALUE_LENGTH_START = Character.BYTES;
  private static final int KEY_START = VALUE_LENGTH_START + Integer.BYTES;
  private static final int CACHE_LINE_BYTES = 64;
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final byte[] NO_ROWS = {};
  private static final int[] NO_SLOTS = {};
  private static final byte[] LAZY_KEYS = StateKeys.LAZY.toByteArray();

  final byte[] from;
  byte[] to;

  /** The batch with its latest write. Until that is applied, storage cannot give it back. */
  long lastBatch;

  int lastUsedTurn;

  private byte[] rows = NO_ROWS;

  /** Mostly null. Otherwise it is the value of the only row, which has just the key. */
  private ByteString largeValue;

  /**
   * One for each entry, in the order of the keys. The upper half is the key's hash, so that finding
   * a key reads no other row. The lower half is where its row starts.
   */
  private int[] slots = NO_SLOTS;

  /** Where the next row goes. Only one of the ranges that share an array has any room left. */
  private int end;

  private int liveBytes;

  /** Whether another range may have the same array of rows. */
  private boolean isShared;

  CachedRange(byte[] from, byte[] to) {
    this.from = from;
    this.to = to;
  }

  int bytes() {
    int largeBytes = largeValue == null ? 0 : HeapSizes.HERE.ofArray(largeValue.size());
    return OVERHEAD_BYTES + largeBytes + rows.length + Integer.BYTES * slots.length;
  }

  /**
   * Reads what lies so many links from here, to bring it into the processor's cache. Most turns
   * begin with a field's head, which is among the first rows, and many add a row after the last.
   */
  int touch(int depth) {
    if (depth == 0) {
      return lastUsedTurn + (int) lastBatch + (largeValue == null ? 0 : 1);
    } else if (depth == 1) {
      return slots.length + rows.length + from.length + to.length;
    }

    int last = slots.length - 1;
    return last <= 0
        ? 0
        : rows[startOf(0)]
            + rows[startOf(1)]
            + rows[startOf(last)]
            + rows[Math.min(end, rows.length - 1)];
  }

  /**
   * Asks memory for some rows at once, whereas a reader would wait for each in turn. Their lengths
   * are not known yet, so unless they are most of the range it asks only for their starts.
   */
  void touchRows(int firstIndex, int endIndex) {
    byte[] all = rows;
    int sum = 0;
    if (2 * (endIndex - firstIndex) > slots.length) {
      for (int at = 0; at < end; at += CACHE_LINE_BYTES) {
        sum += all[at];
      }
    } else {
      for (int index = firstIndex; index < endIndex; index++) {
        sum += all[startOf(index)];
      }
    }
    keep(sum);
  }

  /** The same for all keys, before a search that would wait for one after another. */
  void touchKeys() {
    int sum = 0;
    for (int slot : slots) {
      sum += rows[(char) slot];
    }
    keep(sum);
  }

  /** Keeps the compiler from leaving the reads out, without a field in every range. */
  private static void keep(int sumOfBytes) {
    if (sumOfBytes == Integer.MIN_VALUE) {
      throw new AssertionError("so few bytes cannot have that sum");
    }
  }

  boolean isEmpty() {
    return slots.length == 0;
  }

  /** Takes over the keys of the empty range that starts where this one ends. */
  void extendOver(CachedRange empty) {
    to = empty.to;
    lastBatch = Math.max(lastBatch, empty.lastBatch);
    lastUsedTurn = Math.max(lastUsedTurn, empty.lastUsedTurn);
  }

  boolean startsAbove(byte[] key) {
    return Arrays.compareUnsigned(key, from) < 0;
  }

  boolean endsAbove(byte[] key) {
    byte[] limit = to;
    boolean differAtOnce = key.length > 0 && limit.length > 0 && key[0] != limit[0];
    return differAtOnce
        ? Byte.compareUnsigned(key[0], limit[0]) < 0
        : Arrays.compareUnsigned(key, limit) < 0;
  }

  /** Returns null if there is no such key. */
  public ByteString get(byte[] key) {
    int index = indexOf(key);
    return index < 0 ? null : valueAt(startOf(index));
  }

  /** How many entries lie below the key. A log grows at its end, so that is tried first. */
  int countBelow(byte[] key) {
    int low = 0;
    int high = slots.length - 1;
    for (int index = high; low <= high; index = (low + high) >>> 1) {
      int start = startOf(index);
      if (Arrays.compareUnsigned(rows, start + KEY_START, keyEnd(start), key, 0, key.length) < 0) {
        low = index + 1;
      } else {
        high = index - 1;
      }
    }
    return low;
  }

  void addTo(Rows found, int index) {
    int start = startOf(index);
    int keyEnd = keyEnd(start);
    if (largeValue == null && !mayBeOverwritten(start)) {
      found.add(rows, start + KEY_START, keyEnd, keyEnd + valueLength(start));
    } else {
      found.add(UnsafeByteOperations.unsafeWrap(keyOf(index)), valueAt(start));
    }
  }

  /** Returns false if the range has to be {@linkplain #splitFor split} first. */
  boolean tryToPut(byte[] key, ByteString value) {
    int index = indexOf(key);
    if (index >= 0 && tryToOverwrite(startOf(index), value)) {
      return true;
    }
    boolean isLarge = value.size() > MOST_COPIED_BYTES;
    ByteString copied = isLarge ? ByteString.EMPTY : value;
    int rowBytes = KEY_START + key.length + copied.size();
    int otherBytes = liveBytes - (index < 0 ? 0 : lengthOf(index));
    if (otherBytes > 0
        && (isLarge
            || largeValue != null
            || otherBytes + rowBytes > MOST_BYTES
            || (index < 0 && slots.length == MOST_ENTRIES))) {
      return false;
    }
    if (index < 0) {
      index = countBelow(key);
      int[] more = Arrays.copyOf(slots, slots.length + 1);
      System.arraycopy(slots, index, more, index + 1, slots.length - index);
      slots = more;
    }
    if (rowBytes > rows.length - end) {
      repack(
          otherBytes + Math.max(otherBytes / SPARE_PARTS, spareToGrow(otherBytes)) + rowBytes,
          index);
    }
    CHARS.set(rows, end, (char) key.length);
    INTS.set(rows, end + VALUE_LENGTH_START, copied.size());
    System.arraycopy(key, 0, rows, end + KEY_START, key.length);
    copied.copyTo(rows, end + KEY_START + key.length);
    largeValue = isLarge ? ByteSpan.withoutWaste(value) : null;
    assert end <= Character.MAX_VALUE : "a larger array holds a single row, and has no room left";
    slots[index] = hashOf(key) << Character.SIZE | end;
    end += rowBytes;
    liveBytes = otherBytes + rowBytes;
    return true;
  }

  /**
   * A range that others come before is a small part of its object. So it doubles until it is half
   * full, and a log's entries move less often.
   */
  private int spareToGrow(int heldBytes) {
    boolean isSmallPart = from.length > 0 && slots.length <= MOST_ENTRIES / 2;
    return isSmallPart ? Math.min(heldBytes, MOST_BYTES / 4) : 0;
  }

  private boolean tryToOverwrite(int start, ByteString value) {
    boolean fits =
        !isShared
            && largeValue == null
            && valueLength(start) == value.size()
            && mayBeOverwritten(start);
    if (fits) {
      value.copyTo(rows, keyEnd(start));
    }
    return fits;
  }

  private boolean mayBeOverwritten(int start) {
    return valueLength(start) <= MOST_OVERWRITTEN_BYTES
        && keyLength(start) > 0
        && Byte.compareUnsigned(rows[start + KEY_START], LAZY_KEYS[0]) < 0;
  }

  void remove(byte[] key) {
    int index = indexOf(key);
    if (index < 0) {
      return;
    }
    largeValue = null;
    liveBytes -= lengthOf(index);
    int[] fewer = Arrays.copyOf(slots, slots.length - 1);
    System.arraycopy(slots, index + 1, fewer, index, fewer.length - index);
    slots = fewer;
    if (liveBytes < rows.length / 2) {
      repack(liveBytes, -1);
    }
  }

  /**
   * Gives up its upper half; or its logs' entries, which fall out of use while the rest stays. If
   * the key comes after all of its entries, as in a log, they stay where they are. If it has only
   * one entry, it parts that from the key.
   */
  CachedRange splitFor(byte[] key) {
    int eager = countBelow(LAZY_KEYS);
    byte[] border;
    if (eager > 0 && eager < slots.length) {
      border = keyOf(eager);
    } else if (countBelow(key) == slots.length) {
      byte[] last = keyOf(slots.length - 1);
      var empty = new CachedRange(Arrays.copyOf(last, last.length + 1), to);
      empty.lastBatch = lastBatch;
      empty.lastUsedTurn = lastUsedTurn;
      to = empty.from;
      return empty;
    } else {
      border = keyOf(slots.length / 2);
    }
    int kept = countBelow(border);
    CachedRange upper = copy(border, to, kept, slots.length);
    to = border;
    keepOnly(0, kept);
    return upper;
  }

  /** A copy of the part that lies within these bounds, or null if there is none. */
  CachedRange copyWithin(byte[] lower, byte[] upper) {
    byte[] start = Arrays.compareUnsigned(lower, from) > 0 ? lower : from;
    byte[] stop = Arrays.compareUnsigned(upper, to) < 0 ? upper : to;
    return Arrays.compareUnsigned(start, stop) < 0
        ? copy(start, stop, countBelow(start), countBelow(stop))
        : null;
  }

  CachedRange copy() {
    return copy(from, to, 0, slots.length);
  }

  private CachedRange copy(byte[] start, byte[] stop, int firstIndex, int endIndex) {
    var copy = new CachedRange(start, stop);
    copy.lastBatch = lastBatch;
    copy.lastUsedTurn = lastUsedTurn;
    copy.rows = rows;
    copy.isShared = true;
    isShared = true;
    copy.largeValue = largeValue;
    copy.slots = slots;
    copy.end = rows.length;
    copy.liveBytes = liveBytes;
    copy.keepOnly(firstIndex, endIndex);
    return copy;
  }

  /** Afterwards the range shares its slots with no other. */
  private void keepOnly(int firstIndex, int endIndex) {
    boolean keepsAll = endIndex - firstIndex == slots.length;
    slots = Arrays.copyOfRange(slots, firstIndex, endIndex);
    if (!keepsAll) {
      largeValue = null;
      liveBytes = 0;
      for (int i = 0; i < slots.length; i++) {
        liveBytes += lengthOf(i);
      }
      repack(liveBytes, -1);
    }
  }

  /** Moves the rows to a new array, in the order of their keys. It may leave one slot's out. */
  private void repack(int capacityBytes, int skippedIndex) {
    var packed = new byte[capacityBytes];
    end = 0;
    for (int i = 0; i < slots.length; i++) {
      if (i != skippedIndex) {
        int length = lengthOf(i);
        System.arraycopy(rows, startOf(i), packed, end, length);
        slots[i] += end - startOf(i);
        end += length;
      }
    }
    rows = packed;
    isShared = false;
  }

  /** Returns -1 if there is no such key. */
  private int indexOf(byte[] key) {
    int hash = hashOf(key);
    int[] all = slots;
    for (int i = 0; i < all.length; i++) {
      int start = (char) all[i];
      if (all[i] >>> Character.SIZE == hash
          && Arrays.equals(rows, start + KEY_START, keyEnd(start), key, 0, key.length)) {
        return i;
      }
    }
    return -1;
  }

  private static char hashOf(byte[] key) {
    return (char) Arrays.hashCode(key);
  }

  private int startOf(int index) {
    return (char) slots[index];
  }

  private int lengthOf(int index) {
    int start = startOf(index);
    return KEY_START + keyLength(start) + valueLength(start);
  }

  private byte[] keyOf(int index) {
    int start = startOf(index);
    return Arrays.copyOfRange(rows, start + KEY_START, keyEnd(start));
  }

  private ByteString valueAt(int start) {
    if (largeValue != null) {
      return largeValue;
    }
    return mayBeOverwritten(start)
        ? ByteString.copyFrom(rows, keyEnd(start), valueLength(start))
        : UnsafeByteOperations.unsafeWrap(rows, keyEnd(start), valueLength(start));
  }

  private int keyEnd(int start) {
    return start + KEY_START + keyLength(start);
  }

  private int keyLength(int start) {
    return (char) CHARS.get(rows, start);
  }

  private int valueLength(int start) {
    return (int) INTS.get(rows, start + VALUE_LENGTH_START);
  }
}
