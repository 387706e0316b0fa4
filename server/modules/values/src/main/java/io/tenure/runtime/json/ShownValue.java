package io.tenure.runtime.json;

import com.google.protobuf.ByteString;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.values.Tree;
import io.tenure.runtime.values.ValueCodec;
import io.tenure.runtime.values.ValueJson;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * A stored value as feeds and exports show it.
 *
 * @param version empty if its language is unknown and matters. The JSON is then the stored text
 * @param isExact whether an import makes the same value of just the JSON and the version
 */
public record ShownValue(String json, OptionalInt version, Notes notes, boolean isExact) {
  /**
   * Empty if JSON cannot show it.
   *
   * @param language that of its type. It is asked only for text that may have TypeScript's marks
   */
  public static Optional<ShownValue> of(ByteString stored, Supplier<Optional<Language>> language) {
    Optional<ValueJson.Shown> shown = ValueJson.show(stored);
    Optional<String> json = shown.map(ValueJson.Shown::json);
    boolean isText = ValueJson.isText(stored);
    if (json.isPresent() && isText && Marks.mayBeIn(json.get())) {
      Optional<Language> known = language.get();
      if (known.isEmpty()) {
        return Optional.of(new ShownValue(json.get(), OptionalInt.empty(), Notes.NONE, false));
      } else if (known.get() == Language.TYPESCRIPT) {
        return withoutMarks(json.get());
      }
    }
    return shown.map(
        it ->
            new ShownValue(
                it.json(), OptionalInt.of(ValueCodec.versionOf(stored)), Notes.of(it), isText));
  }

  private static Optional<ShownValue> withoutMarks(String stored) {
    try {
      Marks.Versioned whole = Marks.versioned(Tree.parse(stored));
      String json = Marks.plain(whole.value()).toString();
      return Optional.of(
          new ShownValue(json, OptionalInt.of(whole.version()), Notes.of(whole.value()), false));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
