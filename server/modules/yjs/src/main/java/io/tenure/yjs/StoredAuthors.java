package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.UnfitValue;
import io.tenure.runtime.values.ValueCodec;
import java.util.Set;
import java.util.TreeSet;

/**
 * Reads the ids of a document's authors straight from its rows. A deletion runs none of its
 * object's code, so that it also works on a room that is quarantined. The keys are those that
 * {@code FieldKeys} gives to two fields of {@link Yjs}, which between them name every author.
 */
final class StoredAuthors {
  private static final ValueCodec BYTES =
      new ValueCodec(new DeclaredTypes(Yjs.class.getClassLoader()), byte[].class);

  private StoredAuthors() {}

  /** May throw {@link TurnState.NotLoaded}. */
  static Set<Long> in(TurnState state, String fieldPrefix) {
    Set<Long> authors = new TreeSet<>();
    ByteString outline = state.get(keyOfCell(fieldPrefix + "outline"));
    String updates = fieldPrefix + "updates";
    ByteString from = ByteString.copyFromUtf8("@" + (char) updates.length() + updates);
    // The keys of that map are hexadecimal numbers.
    ByteString to = from.concat(ByteString.copyFromUtf8("g"));
    state
        .range(from, to, Integer.MAX_VALUE, /* downwards= */ false)
        .forEach(row -> addAuthorsOf(row.getValue(), authors));
    if (outline != null) {
      addAuthorsOf(outline, authors);
    }
    return authors;
  }

  static ByteString keyOfCell(String name) {
    return ByteString.copyFromUtf8("\1" + name);
  }

  private static void addAuthorsOf(ByteString row, Set<Long> authors) {
    try {
      byte[] update = (byte[]) BYTES.decode(row);
      var _ =
          UpdateReader.readStructs(
              ByteString.copyFrom(update), it -> authors.add(it.id().client()));
    } catch (UnfitValue | MalformedException _) {
      // A damaged row must not keep the room from being deleted.
    }
  }
}
