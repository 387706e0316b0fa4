package io.tenure.app;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;

/** A cell is one key, absent until it is first set. */
final class StoredCell<T> implements Cell<T> {
  private final UserObject object;
  private final ByteString key;
  private final Codec codec;
  private final ByteString initial;

  StoredCell(UserObject object, ByteString key, Codec codec, ByteString initial) {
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
