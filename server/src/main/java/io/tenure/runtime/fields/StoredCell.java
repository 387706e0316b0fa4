package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.binding.Codec;

/** A cell is one key, absent until it is first set. */
public final class StoredCell<T> implements Cell<T> {
  private final UserObject object;
  private final ByteString key;
  private final Codec codec;
  private final ByteString initial;

  public StoredCell(UserObject object, ByteString key, Codec codec, ByteString initial) {
    this.object = object;
    this.key = key;
    this.codec = codec;
    this.initial = initial;
  }

  @Override
  public T get() {
    ByteString stored = object.state().get(key);
    return codec.decode(stored == null ? initial : stored);
  }

  @Override
  public void set(T value) {
    object.state().put(key, codec.encode(value));
  }
}
