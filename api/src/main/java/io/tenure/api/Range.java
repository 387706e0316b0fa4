package io.tenure.api;

import java.util.SequencedMap;

/**
 * A stretch of a {@link DurableMap}. Narrow it, which reads nothing, and then read it:
 *
 * {@snippet :
 * scores.withPrefix("2027-").after(lastKeySeen).first(100)
 * }
 *
 * <p>What is read is a copy, in ascending order of keys; {@link SequencedMap#reversed} turns it
 * round.
 */
public interface Range<V> {
  /** Only this key and those above it. */
  Range<V> from(String key);

  /** Only the keys above this one. */
  Range<V> after(String key);

  /** Only the keys below this one. */
  Range<V> before(String key);

  /** Only the keys that start so. */
  Range<V> withPrefix(String prefix);

  /** The entries with the lowest keys, at most {@code limit} of them. */
  SequencedMap<String, V> first(int limit);

  /** The entries with the highest keys, at most {@code limit} of them. */
  SequencedMap<String, V> last(int limit);

  /** Every entry. */
  default SequencedMap<String, V> all() {
    return first(Integer.MAX_VALUE);
  }
}
