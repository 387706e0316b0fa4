package io.tenure.host.turn;

import static java.util.Arrays.compareUnsigned;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.wire.Entry;
import io.tenure.wire.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A turn's writes in the order of their keys, with only the last one to each key.
 *
 * <p>Most turns have one or two, and some have a million. So this is a skip list whose nodes are
 * the writes themselves, and whose first few nodes skip nothing.
 */
final class TurnWrites {
  private static final int PLAIN_WRITES = 8;
  private static final Write[] NO_SKIPS = {};

  static final class Write {
    final byte[] key;

    /** Null for a deletion. */
    ByteString value;

    /** The write with the next higher key, or null. */
    Write next;

    private Write[] skips = NO_SKIPS;

    /** Kept once it is made, because each step of a transaction lists all writes so far. */
    private Entry entry;

    private Write(byte[] key) {
      this.key = key;
    }

    Entry toEntry() {
      if (entry == null) {
        Entry.Builder made = Entry.newBuilder().setKey(UnsafeByteOperations.unsafeWrap(key));
        entry = (value == null ? made : made.setValue(value)).build();
      }
      return entry;
    }

    void set(ByteString newValue, Entry asEntry) {
      value = newValue;
      entry = asEntry;
    }
  }

  private final Write head = new Write(null);
  private int size;
  private int added;

  /** Null until a read meets a deletion. */
  private Holes holes;

  int size() {
    return size;
  }

  /** Null if there is none. */
  Write first() {
    return head.next;
  }

  /** The first write to this key or a higher one, or null. */
  Write firstFrom(byte[] key) {
    return lastBelow(key, null).next;
  }

  /** The lowest write of [from, to), or null. */
  Write firstWithin(byte[] from, byte[] to) {
    Write found = firstFrom(from);
    return isBelow(found, to) ? found : null;
  }

  /** The highest write of [from, to), or null. */
  Write lastWithin(byte[] from, byte[] to) {
    Write found = lastBelow(to, null);
    return found.equals(head) || isBelow(found, from) ? null : found;
  }

  Holes holes() {
    holes = holes != null ? holes : new Holes();
    return holes;
  }

  /** For when rows have been stored beneath these writes. */
  void forgetHoles() {
    holes = null;
  }

  /** Null if the key has not been written. */
  Write find(byte[] key) {
    Write found = firstFrom(key);
    return found != null && Arrays.equals(found.key, key) ? found : null;
  }

  /** The key's write, which is a deletion if it is new. */
  Write findOrAdd(byte[] key) {
    if (holes != null) {
      holes.exclude(key);
    }
    int height = added < PLAIN_WRITES ? 0 : Long.numberOfTrailingZeros(Hashes.mix(added)) / 2;
    if (height > head.skips.length) {
      head.skips = Arrays.copyOf(head.skips, height);
    }
    Write[] trail = height == 0 ? null : new Write[head.skips.length];
    Write before = lastBelow(key, trail);
    if (before.next != null && Arrays.equals(before.next.key, key)) {
      return before.next;
    }
    var write = new Write(key);
    write.next = before.next;
    before.next = write;
    if (trail != null) {
      write.skips = new Write[height];
      for (int level = 0; level < height; level++) {
        write.skips[level] = trail[level].skips[level];
        trail[level].skips[level] = write;
      }
    }
    size++;
    added++;
    return write;
  }

  /** Those of [from, to). */
  List<Write> within(byte[] from, byte[] to) {
    List<Write> found = new ArrayList<>();
    for (Write each = firstFrom(from); isBelow(each, to); each = each.next) {
      found.add(each);
    }
    return found;
  }

  /** Forgets those of [from, to). */
  void remove(byte[] from, byte[] to) {
    var trail = new Write[head.skips.length];
    Write before = lastBelow(from, trail);
    for (Write gone = before.next; isBelow(gone, to); gone = gone.next) {
      before.next = gone.next;
      for (int level = 0; level < gone.skips.length; level++) {
        trail[level].skips[level] = gone.skips[level];
      }
      size--;
    }
  }

  /** The trail, unless it is null, gets the last node below the key at each level. */
  private Write lastBelow(byte[] key, Write[] trail) {
    Write at = head;
    for (int level = head.skips.length - 1; level >= 0; level--) {
      while (isBelow(at.skips[level], key)) {
        at = at.skips[level];
      }
      if (trail != null) {
        trail[level] = at;
      }
    }
    while (isBelow(at.next, key)) {
      at = at.next;
    }
    return at;
  }

  private static boolean isBelow(Write write, byte[] key) {
    return write != null && compareUnsigned(write.key, key) < 0;
  }
}
