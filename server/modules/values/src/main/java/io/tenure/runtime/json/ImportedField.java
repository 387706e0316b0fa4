package io.tenure.runtime.json;

import static java.util.stream.Collectors.toCollection;

import com.google.protobuf.ByteString;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.values.Tree;
import io.tenure.runtime.values.ValueCodec;
import io.tenure.runtime.values.ValueJson;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Turns an import's values into those that one field stores. Its methods throw an {@link
 * IllegalArgumentException} for a value whose meaning is not certain.
 */
public final class ImportedField {
  private static final List<Shape> ANYTHING = List.of(new Shape.Any());

  private final Language language;
  private final Place.Kind kind;
  private final List<Map<Integer, List<Shape>>> declarations;
  private final SortedSet<Integer> versions;

  /**
   * @param declarations the shapes by version. There are none for a field that the code does not
   *     show, and several during a rollout, or if computed names may coincide
   */
  public ImportedField(
      Language language, Place.Kind kind, List<Map<Integer, List<Shape>>> declarations) {
    this.language = language;
    this.kind = kind;
    this.declarations = declarations;
    this.versions =
        declarations.stream()
            .flatMap(it -> it.keySet().stream())
            .collect(toCollection(TreeSet::new));
  }

  /** Takes JSON without white space, as do the other methods. */
  public ByteString of(String json, int version) {
    return of(json, version, Notes.NONE);
  }

  public ByteString of(String json, int version, Notes notes) {
    require(
        versions.isEmpty() || versions.contains(version),
        "the deployed code reads only its versions " + versions);
    if (language == Language.JAVA) {
      require(notes.ofScript().isEmpty(), "only a TypeScript value has such 'notes'");
      require(kind == Place.Kind.CELL || !json.equals("null"), "Java stores no null there");
      return notes.hasFields()
          ? ofFields(json, version, notes)
          : ValueCodec.ofJson(ByteString.copyFromUtf8(json), version);
    }
    Tree value = Tree.parse(json);
    Set<String> stored = new HashSet<>();
    IllegalArgumentException misfit = null;
    for (List<Shape> shapes : shapesOf(version)) {
      try {
        stored.add(Marks.withVersion(ScriptPlacing.of(value, shapes, notes), version));
      } catch (IllegalArgumentException e) {
        misfit = e;
      }
    }
    if (stored.isEmpty()) {
      throw misfit;
    }
    require(stored.size() == 1, "the deployed code has several types for it, which store it apart");
    return asScriptText(stored.iterator().next());
  }

  private ByteString ofFields(String json, int version, Notes notes) {
    Tree value = Tree.parse(json);
    List<List<Shape>> fitting =
        shapesOf(version).stream().filter(it -> JavaForms.mayShowAs(it, value)).toList();
    require(!fitting.isEmpty(), "it does not fit its declared type");
    fitting.forEach(it -> JavaDoubts.requireNone(value, it, notes));
    return ValueCodec.ofShownJson(json, notes.unshown(), version);
  }

  /** For a value that names no version. */
  public ByteString of(String json) {
    require(
        !versions.isEmpty(), "the code does not show that field, so give the value's 'version'");
    require(
        versions.size() == 1,
        "it has the versions %s, so give the value's 'version'".formatted(versions));
    require(
        language == Language.JAVA || !Marks.mayBeIn(json) || !Marks.areIn(Tree.parse(json)),
        "it has a '$' as in what TypeScript stores. Give its 'version' if it is plain JSON");
    return of(json, versions.first());
  }

  /**
   * For a value without stored bytes in an export that names no versions. Such an export has text
   * as it was stored, and has stored bytes for all else, unless somebody has removed them.
   */
  public ByteString ofStoredText(String json) {
    if (language == Language.JAVA) {
      for (int later : versions.tailSet(ValueCodec.FIRST_VERSION + 1)) {
        require(
            shapesOf(later).stream().noneMatch(it -> JavaForms.mayShowAs(it, Tree.parse(json))),
            "it may have version 1 or %d. Give its 'version', or export it again".formatted(later));
      }
      return of(json, ValueCodec.FIRST_VERSION);
    } else if (!Marks.mayBeIn(json)) {
      return asScriptText(json);
    }
    Tree stored = Tree.parse(json);
    if (!Marks.areIn(stored)) {
      return of(json, ValueCodec.FIRST_VERSION);
    }
    require(
        Marks.explainAllOf(Marks.versioned(stored).value()),
        "it has TypeScript's marks, and other objects with a '$'");
    return asScriptText(json);
  }

  /** Throws unless these bytes are shown with this JSON and this version, if either is given. */
  public void requireAgreement(ByteString stored, Optional<String> json, OptionalInt version) {
    require(
        language == Language.JAVA || versions.isEmpty() || ValueJson.isText(stored),
        "Java has written its 'stored', which TypeScript cannot read");
    if (json.isEmpty() && version.isEmpty()) {
      return;
    }
    Optional<ShownValue> shown = ShownValue.of(stored, () -> Optional.of(language));
    boolean isStoredText = version.isEmpty() && json.equals(ValueJson.of(stored));
    require(
        json.isEmpty() || isStoredText || shown.map(ShownValue::json).equals(json),
        "its 'value' is not what its 'stored' holds. Remove the one that is not to count");
    require(
        version.isEmpty() || shown.map(ShownValue::version).equals(Optional.of(version)),
        "its 'version' is not that of its 'stored'. Remove the one that is not to count");
  }

  private ByteString asScriptText(String json) {
    boolean isNullEntry = kind != Place.Kind.CELL && json.equals("null");
    return ByteString.copyFromUtf8(isNullEntry ? Marks.NULL_ENTRY.toString() : json);
  }

  private List<List<Shape>> shapesOf(int version) {
    return versions.isEmpty()
        ? List.of(ANYTHING)
        : declarations.stream()
            .filter(it -> it.containsKey(version))
            .map(it -> it.get(version))
            .toList();
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
