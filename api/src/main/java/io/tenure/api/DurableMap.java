package io.tenure.api;

import java.util.Collection;
import java.util.SequencedMap;

/**
 * A durable map, ordered by its keys' UTF-8 bytes. Entries are stored one by one, so a write costs
 * the same however large the map is. Neither keys nor values may be null.
 */
public interface DurableMap<V> extends Range<V>, Versioned<V, DurableMap<V>> {
  /** A copy of the key's value, or null if it has none. */
  V get(String key);

  /**
   * Copies of the entries with these keys, in the order given. A key that has no value is left out.
   * Those that are not in memory are fetched together, which is much quicker than one by one.
   */
  SequencedMap<String, V> getAll(Collection<String> keys);

  /** Whether the key has a value. */
  boolean containsKey(String key);

  /**
   * Gives the key this value, in place of any other. The call fails if another version of the code
   * stored a value there that this one cannot read.
   */
  void put(String key, V value);

  /** Removes the key, if it is there. */
  void remove(String key);

  /**
   * How many entries there are. Storage counts them all, until this has once been called in a turn
   * that may write. From then on the map keeps count, and each put or remove reads its key.
   */
  long size();

  /** Removes every entry, without reading any. */
  void clear();
}
