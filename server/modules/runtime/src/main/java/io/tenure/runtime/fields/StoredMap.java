package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableMap;
import io.tenure.api.Range;
import io.tenure.runtime.Rows;
import io.tenure.runtime.UserObject;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * A map is the keys with one prefix, and a head key.
 *
 * <p>To keep count of its entries, a write must know whether its key was there, and may have to
 * wait for storage to learn that. So a map starts to keep count only when a turn asks for its size.
 *
 * <p>Code that cannot read all of a value may not replace it, since that would drop the members
 * which it does not know. To spare {@link #put} that read, a map keeps the fingerprint of its value
 * type for as long as no other type has written to it.
 */
class StoredMap<V> extends StoredField<V, DurableMap<V>> implements DurableMap<V> {
  static final ByteString UNCOUNTED = ByteString.copyFrom(new byte[1]);

  final ByteString prefix;

  private final ByteString fingerprintKey;

  StoredMap(
      UserObject object,
      ByteString headKey,
      FieldCodec codec,
      ByteString prefix,
      ByteString fingerprintKey) {
    super(object, headKey, codec);
    this.prefix = prefix;
    this.fingerprintKey = fingerprintKey;
  }

  @Override
  public V get(String key) {
    ByteString stored = state().get(storedKey(key));
    return stored == null ? null : decode(stored);
  }

  @Override
  public SequencedMap<String, V> getAll(Collection<String> keys) {
    List<ByteString> distinct = new LinkedHashSet<>(keys).stream().map(this::storedKey).toList();
    List<ByteString> stored = state().getAll(distinct);
    var found = new Rows(distinct.size());
    for (int i = 0; i < distinct.size(); i++) {
      if (stored.get(i) != null) {
        found.add(distinct.get(i), stored.get(i));
      }
    }
    return entriesOf(found);
  }

  SequencedMap<String, V> entriesOf(Rows rows) {
    UnreadRows<V> unread = unread(rows);
    if (unread != null) {
      return new UnreadMap<>(prefix, unread);
    }
    LinkedHashMap<String, V> entries = LinkedHashMap.newLinkedHashMap(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      entries.put(FieldKeys.mapKey(prefix, rows, row), decode(rows.value(row)));
    }
    return entries;
  }

  @Override
  public boolean containsKey(String key) {
    return state().get(storedKey(key)) != null;
  }

  @Override
  public void put(String key, V value) {
    Objects.requireNonNull(value, "a map's values may not be null");
    GuardedState state = state();
    ByteString storedKey = storedKey(key);
    ByteString encoded = encode(value);
    ByteString head = state.get(headKey);
    ByteString recorded = state.get(fingerprintKey);
    // Early releases wrote entries without a head, and did not note their type.
    if (head == null && state.range(prefix, end(), 1, /* downwards= */ false).isEmpty()) {
      recordFingerprint();
    } else if (!isOwnFingerprint(recorded)) {
      requireReplaceable(state.get(storedKey));
      if (recorded != null) {
        state.delete(fingerprintKey);
      }
    }
    if (head == null) {
      state.put(headKey, UNCOUNTED);
    } else if (hasCount(head) && state.get(storedKey) == null) {
      setCount(longIn(head) + 1);
    }
    state.put(storedKey, encoded);
  }

  private boolean isOwnFingerprint(ByteString recorded) {
    return recorded != null && fingerprint().equals(OptionalLong.of(longIn(recorded)));
  }

  /** For a map that has no entries. */
  private void recordFingerprint() {
    fingerprint().ifPresent(own -> state().put(fingerprintKey, Longs.encode(own)));
  }

  @Override
  public void remove(String key) {
    GuardedState state = state();
    ByteString storedKey = storedKey(key);
    ByteString head = state.get(headKey);
    if (hasCount(head) && state.get(storedKey) != null) {
      setCount(longIn(head) - 1);
    }
    state.delete(storedKey);
  }

  @Override
  public long size() {
    GuardedState state = state();
    ByteString head = state.get(headKey);
    if (hasCount(head)) {
      return longIn(head);
    }
    long count = state.count(prefix, end());
    if (state.isWritable()) {
      if (count > 0 || objectHasFields()) {
        state.putDerived(headKey, Longs.encode(count));
      } else {
        state.deferDerived(headKey, Longs.encode(count));
      }
    }
    return count;
  }

  private boolean objectHasFields() {
    return !state()
        .range(FieldKeys.HEADS_START, FieldKeys.HEADS_END, 1, /* downwards= */ false)
        .isEmpty();
  }

  @Override
  public void clear() {
    GuardedState state = state();
    // A count that is deferred is 0 already, and storing it would bring the object into being.
    ByteString head = state.isDeferred(headKey) ? null : state.get(headKey);
    if (hasCount(head)) {
      setCount(0);
    }
    state.clear(prefix, end());
    if (head != null) {
      recordFingerprint();
    }
  }

  @Override
  public Range<V> from(String key) {
    return whole().from(key);
  }

  @Override
  public Range<V> after(String key) {
    return whole().after(key);
  }

  @Override
  public Range<V> before(String key) {
    return whole().before(key);
  }

  @Override
  public Range<V> withPrefix(String keyPrefix) {
    return whole().withPrefix(keyPrefix);
  }

  @Override
  public SequencedMap<String, V> first(int limit) {
    return whole().first(limit);
  }

  @Override
  public SequencedMap<String, V> last(int limit) {
    return whole().last(limit);
  }

  ByteString storedKey(String key) {
    return FieldKeys.mapEntry(prefix, key);
  }

  private Range<V> whole() {
    return new StoredRange<>(this, prefix, end());
  }

  private ByteString end() {
    return prefix.concat(FieldKeys.AFTER_TEXT);
  }

  private void setCount(long count) {
    state().put(headKey, Longs.encode(count));
  }

  static String describeHead(ByteString head) {
    return hasCount(head) ? "size " + longIn(head) : "size not counted";
  }

  private static boolean hasCount(ByteString head) {
    return head != null && head.size() == Long.BYTES;
  }

  private static long longIn(ByteString stored) {
    return Longs.at(stored, 0);
  }
}
