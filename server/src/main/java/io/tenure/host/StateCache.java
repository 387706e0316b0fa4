package io.tenure.host;

import com.google.protobuf.ByteString;
import io.tenure.app.TurnState;
import io.tenure.wire.Entry;
import io.tenure.wire.Page;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The part of an object's state that is in memory. Within a known range it is the truth, absent
 * keys included, and newer than storage. Outside them it holds nothing.
 */
final class StateCache {
  static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  private static final ByteString ZERO = ByteString.copyFrom(new byte[1]);
  private static final int OVERHEAD_BYTES = 96;

  private final TreeMap<ByteString, ByteString> entries = new TreeMap<>(ORDER);

  /** From the start of each known range to just past its end. No two of them touch. */
  private final TreeMap<ByteString, ByteString> known = new TreeMap<>(ORDER);

  private long bytes;

  /** For an object that has never been written. */
  static StateCache knownToBeEmpty() {
    var cache = new StateCache();
    cache.known.put(ByteString.EMPTY, TurnState.END_OF_KEYS);
    return cache;
  }

  /** The very next key. */
  static ByteString after(ByteString key) {
    return key.concat(ZERO);
  }

  /** Roughly how much memory this takes. */
  long bytes() {
    return bytes + (long) known.size() * OVERHEAD_BYTES;
  }

  ByteString get(ByteString key) {
    return entries.get(key);
  }

  NavigableMap<ByteString, ByteString> between(ByteString from, ByteString to) {
    return entries.subMap(from, true, to, false);
  }

  boolean knows(ByteString key) {
    return ORDER.compare(knownUpFrom(key), key) > 0;
  }

  /** The first key at or above this one that is not known. */
  ByteString knownUpFrom(ByteString from) {
    Map.Entry<ByteString, ByteString> range = known.floorEntry(from);
    return range != null && ORDER.compare(range.getValue(), from) > 0 ? range.getValue() : from;
  }

  /** The lowest key from which everything below {@code to} is known. */
  ByteString knownDownFrom(ByteString to) {
    Map.Entry<ByteString, ByteString> range = known.lowerEntry(to);
    return range != null && ORDER.compare(range.getValue(), to) >= 0 ? range.getKey() : to;
  }

  void write(Entry write) {
    ByteString key = write.getKey();
    store(key, write.hasValue() ? write.getValue() : null);
    if (!knows(key)) {
      learn(key, after(key));
    }
  }

  /** Takes from storage whatever is not known better here. */
  void fill(Page page) {
    for (Entry entry : page.getEntriesList()) {
      if (!knows(entry.getKey())) {
        store(entry.getKey(), entry.getValue());
      }
    }
    if (ORDER.compare(page.getFrom(), page.getTo()) < 0) {
      learn(page.getFrom(), page.getTo());
    }
  }

  private void store(ByteString key, ByteString value) {
    ByteString old = value == null ? entries.remove(key) : entries.put(key, value);
    bytes += sizeOf(key, value) - sizeOf(key, old);
  }

  private static long sizeOf(ByteString key, ByteString value) {
    return value == null ? 0 : (long) key.size() + value.size() + OVERHEAD_BYTES;
  }

  private void learn(ByteString from, ByteString to) {
    ByteString start = knownDownFrom(from);
    ByteString end = knownUpFrom(to);
    known.subMap(start, true, end, false).clear();
    known.put(start, end);
  }
}
