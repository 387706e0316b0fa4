package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.runtime.UserObject;

/** A cell is one key, absent until it is first set. */
final class StoredCell<T> extends StoredField<T, Cell<T>> implements Cell<T> {
  private final ByteString initial;

  StoredCell(UserObject object, ByteString key, FieldCodec codec, T initial, Fields fields) {
    super(object, key, codec);
    this.initial = initial == null ? null : fields.share(encode(initial));
  }

  @Override
  public T get() {
    ByteString stored = state().get(headKey);
    if (stored != null) {
      return decode(stored);
    }
    return initial == null ? null : decodeInitial(initial);
  }

  @Override
  public void set(T value) {
    state().put(headKey, encode(value));
  }
}
