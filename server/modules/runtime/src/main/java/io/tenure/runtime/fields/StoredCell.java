package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.runtime.UserObject;

/**
 * A cell is one key, absent until it is first set. Code that cannot read all of the stored value
 * may not replace it either, since that would drop the members which it does not know.
 */
final class StoredCell<T> extends StoredField<T, Cell<T>> implements Cell<T> {
  private final ByteString initial;

  /** Once it is known it stays so, because only this instance writes the cell while it lives. */
  private boolean isKnownReadable;

  /** Whether the stored value has something in a member that this code lacks. */
  private boolean hasUnknownMember;

  StoredCell(UserObject object, ByteString key, FieldCodec codec, T initial, Fields fields) {
    super(object, key, codec);
    this.initial = initial == null ? null : fields.share(encode(initial));
  }

  @Override
  public T get() {
    ByteString stored = state().get(headKey);
    if (stored != null) {
      T value = decode(stored, _ -> hasUnknownMember = true);
      isKnownReadable = true;
      return value;
    }
    return initial == null ? null : decodeInitial(initial);
  }

  @Override
  public void set(T value) {
    if (!isKnownReadable || hasUnknownMember) {
      requireReplaceable(state().get(headKey));
    }
    state().put(headKey, encode(value));
    isKnownReadable = true;
    hasUnknownMember = false;
  }
}
