package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableMap;
import io.tenure.api.Range;
import io.tenure.runtime.UserObject;
import java.util.Objects;
import java.util.SequencedMap;

/** A map is the keys with one prefix. A write reads no entry, so it does not wait for storage. */
final class StoredMap<V> extends StoredField<V, DurableMap<V>> implements DurableMap<V> {
  private static final ByteString WRITTEN = ByteString.copyFrom(new byte[1]);

  final ByteString prefix;
  private boolean hasHead;

  StoredMap(UserObject object, ByteString headKey, FieldCodec codec, ByteString prefix) {
    super(object, headKey, codec);
    this.prefix = prefix;
  }

  @Override
  public V get(String key) {
    ByteString stored = state().get(storedKey(key));
    return stored == null ? null : decode(stored);
  }

  @Override
  public boolean containsKey(String key) {
    return state().get(storedKey(key)) != null;
  }

  @Override
  public void put(String key, V value) {
    Objects.requireNonNull(value, "a map's values may not be null");
    GuardedState state = state();
    state.put(storedKey(key), encode(value));
    if (!hasHead && state.get(headKey) == null) {
      state.put(headKey, WRITTEN);
    }
    hasHead = true;
  }

  @Override
  public void remove(String key) {
    state().delete(storedKey(key));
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
    return new StoredRange<>(this, prefix, prefix.concat(FieldKeys.AFTER_TEXT));
  }
}
