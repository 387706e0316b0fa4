package io.tenure.backup.open;

import static java.util.stream.Collectors.toSet;

import io.tenure.backup.BackupException;
import io.tenure.backup.StateTable;
import io.tenure.runtime.fields.FieldRow;
import io.tenure.runtime.json.ShownValue;
import io.tenure.runtime.shapes.Objection;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.ShapeHistory;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.runtime.shapes.Written;
import io.tenure.wire.Entry;
import io.tenure.wire.ObjectNames;
import io.tenure.yjs.Yjs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Holds the running code to the shapes that a backup has recorded, as a deploy would. They differ
 * from the cluster's own if a deploy has since forgotten one, or if the backup is another's.
 */
public final class PastShapes {
  /** A field that the running code may misread or overlook. It may have several real names. */
  private record Doubt(Objection objection, Predicate<String> isName) {}

  private final List<Doubt> doubts = new ArrayList<>();

  /** The table must have the registry. It throws if nothing can be compared. */
  public static PastShapes of(StateTable past, List<TypeFields> running)
      throws BackupException, IOException {
    return new PastShapes(RecordedTypes.historyIn(past), running);
  }

  PastShapes(ShapeHistory history, List<TypeFields> running) throws BackupException {
    if (history.entries().isEmpty()
        && running.stream().anyMatch(it -> !it.type().equals(Yjs.TYPE) && !it.fields().isEmpty())) {
      throw new BackupException(
          "no record of them is here. A jurisdiction's place has none, so give that with --place-of");
    }
    running.forEach(type -> compare(history, type));
  }

  private void compare(ShapeHistory history, TypeFields type) {
    List<Place> places =
        type.fields().stream()
            .filter(it -> !it.shapes().isEmpty())
            .map(
                it ->
                    new Place(
                        type.language(),
                        type.type(),
                        it.kind(),
                        it.name(),
                        Collections.max(it.shapes().keySet()),
                        it.shapes()))
            .toList();
    Set<String> recorded =
        history.entries().stream()
            .filter(it -> it.type().equals(type.type()) && it.kind().isField())
            .map(Written::name)
            .collect(toSet());
    Predicate<String> isDeclared = isNameAmong(type.fields());
    // Java records a computed name as one sample gave it, so any unknown name may be that field's.
    Predicate<String> mayBeComputed =
        it ->
            type.language() == Place.Language.JAVA
                && !it.startsWith(Yjs.EMBEDDED_FIELDS)
                && !recorded.contains(it)
                && !isDeclared.test(it);
    for (Objection objection :
        history.objectionsTo(places, type.hasHiddenFields() ? List.of(type.type()) : List.of())) {
      String name = objection.earlier().name();
      List<TypeFields.Field> declared =
          type.fields().stream().filter(it -> it.name().equals(name)).toList();
      doubts.add(
          new Doubt(
              objection,
              declared.isEmpty()
                  ? isDeclared.negate().and(name::equals)
                  : isNameAmong(declared).or(mayBeComputed)));
    }
  }

  private static Predicate<String> isNameAmong(List<TypeFields.Field> fields) {
    List<Pattern> patterns = fields.stream().map(it -> Pattern.compile(it.pattern())).toList();
    return name -> patterns.stream().anyMatch(it -> it.matcher(name).matches());
  }

  /** Throws if the object has a value that may be of a shape which the code would misread. */
  public void requireReadable(String object, StateTable states)
      throws BackupException, IOException {
    if (doubtsAbout(object).findAny().isPresent()) {
      states.object(object).forEachRow(row -> requireReadable(object, row));
    }
  }

  void requireReadable(String object, Entry row) throws BackupException {
    Optional<Doubt> doubt = doubtsAbout(object).filter(it -> mayHave(row, it)).findFirst();
    if (doubt.isPresent()) {
      throw new BackupException(
          "the deployed code may misread what %s had then, so nothing was changed. %s If it has no value of that shape, give --forget-shapes"
              .formatted(object.replaceAll("\\p{Cc}", "?"), doubt.get().objection().text()));
    }
  }

  private Stream<Doubt> doubtsAbout(String object) {
    String type = ObjectNames.typeOf(object);
    return doubts.stream().filter(it -> it.objection().earlier().type().equals(type));
  }

  private static boolean mayHave(Entry row, Doubt doubt) {
    String field =
        switch (FieldRow.of(row.getKey()).orElse(null)) {
          case FieldRow.CellValue(String name) -> name;
          case FieldRow.MapEntry(String name, _) -> name;
          case FieldRow.LogEntry(String name, _) -> name;
          case null, default -> null;
        };
    Written earlier = doubt.objection().earlier();
    return field != null
        && doubt.isName().test(field)
        && ShownValue.of(row.getValue(), () -> Optional.of(earlier.language()))
            .map(it -> it.version().orElseThrow() == earlier.version())
            .orElse(true);
  }
}
