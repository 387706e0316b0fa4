package io.tenure.host.turn;

import static java.util.Arrays.compareUnsigned;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Ranges of keys in which a turn has deleted every row, as its reads have found. A later read
 * passes such a hole in one step, however many deletions it has. Holes never overlap.
 */
final class Holes {
  /** The keys from one up to, but not including, another. */
  @SuppressWarnings("ArrayRecordComponent") // Spans are never compared, and keys never change.
  record Span(byte[] from, byte[] to) {
    static Span of(byte[] key) {
      return new Span(key, keyAfter(key));
    }
  }

  private final TreeMap<byte[], Span> byStart = new TreeMap<>(Arrays::compareUnsigned);

  static byte[] keyAfter(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The hole that has a deleted key, which may be just that key. */
  Span around(byte[] deletedKey) {
    Span hole = find(deletedKey);
    return hole != null ? hole : Span.of(deletedKey);
  }

  /** Makes one of two holes that have no row between them. */
  Span join(Span lower, Span upper) {
    var joined = new Span(lower.from, upper.to);
    byStart.subMap(joined.from, joined.to).clear();
    add(joined);
    return joined;
  }

  /** Takes out a key that is about to be written. */
  void exclude(byte[] key) {
    Span hole = find(key);
    if (hole != null) {
      byStart.remove(hole.from);
      add(new Span(hole.from, key));
      add(new Span(keyAfter(key), hole.to));
    }
  }

  private void add(Span hole) {
    if (compareUnsigned(hole.from, hole.to) < 0) {
      byStart.put(hole.from, hole);
    }
  }

  private Span find(byte[] key) {
    Map.Entry<byte[], Span> below = byStart.floorEntry(key);
    return below != null && compareUnsigned(key, below.getValue().to) < 0 ? below.getValue() : null;
  }
}
