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
  private static final ByteString OUTLINE = ByteString.copyFromUtf8("\1outline");
  private static final ByteString UPDATES_FROM = ByteString.copyFromUtf8("@\7updates");

  /** The keys of that map are hexadecimal numbers. */
  private static final ByteString UPDATES_TO = UPDATES_FROM.concat(ByteString.copyFromUtf8("g"));

  private static final ValueCodec BYTES =
      new ValueCodec(new DeclaredTypes(Yjs.class.getClassLoader()), byte[].class);

  private StoredAuthors() {}

  /** May throw {@link TurnState.NotLoaded}. */
  static Set<Long> in(TurnState state) {
    Set<Long> authors = new TreeSet<>();
    ByteString outline = state.get(OUTLINE);
    state
        .range(UPDATES_FROM, UPDATES_TO, Integer.MAX_VALUE, /* downwards= */ false)
        .forEach(row -> addAuthorsOf(row.getValue(), authors));
    if (outline != null) {
      addAuthorsOf(outline, authors);
    }
    return authors;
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
