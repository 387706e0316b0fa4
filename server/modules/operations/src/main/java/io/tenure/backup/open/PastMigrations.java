package io.tenure.backup.open;

import io.tenure.backup.BackupException;
import io.tenure.backup.StateTable;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.runtime.sql.Migrations;
import io.tenure.wire.Entry;
import io.tenure.wire.ObjectNames;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Finds a past database that the running code would refuse, since it has had other migrations. */
public record PastMigrations(List<TypeFields> running) {
  public void requireUsable(String object, StateTable states) throws BackupException, IOException {
    for (TypeFields type : migratingTypesOf(object)) {
      states.object(object).forEachRow(row -> requireUsable(object, row, type));
    }
  }

  private static void requireUsable(String object, Entry row, TypeFields type)
      throws BackupException {
    Optional<String> objection =
        Migrations.objectionTo(row.getKey(), row.getValue(), type.migrations());
    if (objection.isPresent()) {
      throw new BackupException(
          "the deployed code could not use the database that %s had then, so nothing was changed: %s. To restore it all the same, give --forget-shapes"
              .formatted(object.replaceAll("\\p{Cc}", "?"), objection.get()));
    }
  }

  /** During a rollout a type has two descriptions. */
  private List<TypeFields> migratingTypesOf(String object) {
    String type = ObjectNames.typeOf(object);
    return running.stream()
        .filter(it -> it.type().equals(type) && !it.migrations().isEmpty())
        .toList();
  }
}
