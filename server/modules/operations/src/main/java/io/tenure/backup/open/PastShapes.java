package io.tenure.backup.open;

import io.tenure.admin.RestoreClient;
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
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Holds the running code to the shapes that a backup has recorded, as a deploy would. They differ
 * from the cluster's own if a deploy has since forgotten one, or if the backup is another's.
 */
public final class PastShapes {
  /** The pattern is that of the field's real names. */
  private record Doubt(Objection objection, Pattern names) {}

  private final List<Doubt> doubts = new ArrayList<>();

  /** The table must have the registry. */
  public PastShapes(StateTable past, RestoreClient cluster)
      throws BackupException, IOException, InterruptedException {
    ShapeHistory history = RecordedTypes.historyIn(past);
    TargetTypes.runningIn(cluster).forEach(type -> compare(history, type));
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
    // A field that is gone is not misread.
    for (Objection objection : history.objectionsTo(places, List.of(type.type()))) {
      type.fields().stream()
          .filter(it -> it.name().equals(objection.earlier().name()))
          .forEach(it -> doubts.add(new Doubt(objection, Pattern.compile(it.pattern()))));
    }
  }

  /** Throws if the object has a value that may be of a shape which the code would misread. */
  public void requireReadable(String object, StateTable states)
      throws BackupException, IOException {
    List<Doubt> own =
        doubts.stream()
            .filter(it -> it.objection().earlier().type().equals(ObjectNames.typeOf(object)))
            .toList();
    if (own.isEmpty()) {
      return;
    }
    states
        .object(object)
        .forEachRow(
            row -> {
              for (Doubt doubt : own) {
                if (mayHave(row, doubt)) {
                  throw new BackupException(
                      "the deployed code may misread what %s had then, so nothing was changed. %s If it has no value of that shape, give --forget-shapes"
                          .formatted(object.replaceAll("\\p{Cc}", "?"), doubt.objection().text()));
                }
              }
            });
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
        && doubt.names().matcher(field).matches()
        && ShownValue.of(row.getValue(), () -> Optional.of(earlier.language()))
            .map(it -> it.version().orElseThrow() == earlier.version())
            .orElse(true);
  }
}
