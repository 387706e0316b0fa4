package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.util.List;

/** Reads a cell that a document of either kind has, and runs none of the object's code. */
final class OwnCell<T> {
  private final String field;
  private final Class<T> type;
  private final T initial;
  private final ValueCodec codec;

  OwnCell(String field, Class<T> type, T initial) {
    this.field = field;
    this.type = type;
    this.initial = initial;
    this.codec = new ValueCodec(new DeclaredTypes(Yjs.class.getClassLoader()), type);
  }

  /** May throw {@link TurnState.NotLoaded}. */
  T in(TurnState state) {
    for (String prefix : List.of("", EmbeddedYjs.FIELD_PREFIX)) {
      ByteString row = state.get(StoredAuthors.keyOfCell(prefix + field));
      try {
        Object value = row == null ? null : codec.decode(row);
        if (type.isInstance(value)) {
          return type.cast(value);
        }
      } catch (UnfitValue _) {
        // A damaged row must not keep sockets out of the room, or stop a restore.
      }
    }
    return initial;
  }
}
