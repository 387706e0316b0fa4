package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableMap;
import io.tenure.api.Range;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.binding.Codec;
import java.util.Objects;
import java.util.SequencedMap;

/** A map is the keys with one prefix. Its writes read nothing, so they never wait for storage. */
public record StoredMap<V>(UserObject object, ByteString prefix, Codec codec)
    implements DurableMap<V> {
  @Override
  public V get(String key) {
    ByteString stored = object.state().get(storedKey(key));
    return stored == null ? null : codec.decode(stored);
  }

  @Override
  public boolean containsKey(String key) {
    return object.state().get(storedKey(key)) != null;
  }

  @Override
  public void put(String key, V value) {
    Objects.requireNonNull(value, "a map's values may not be null");
    object.state().put(storedKey(key), codec.encode(value));
  }

  @Override
  public void remove(String key) {
    object.state().delete(storedKey(key));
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
