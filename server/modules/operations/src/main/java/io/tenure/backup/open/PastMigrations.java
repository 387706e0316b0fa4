package io.tenure.backup.open;

import static java.util.stream.Collectors.toSet;

import io.tenure.backup.BackupException;
import io.tenure.backup.StateTable;
import io.tenure.code.Registry;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.runtime.shapes.TypeFields.Migration;
import io.tenure.runtime.sql.Migrations;
import io.tenure.wire.Entry;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.SqlMigration;
import io.tenure.wire.SqlMigrationRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds a past database that the running code would refuse, since it has had other migrations.
 *
 * <p>Hosts know the migrations only of a sample name, and another name's may differ. So a database
 * is held only to those that are no longer what the past's registry has recorded for that sample.
 */
public final class PastMigrations {
  /** Stands for any script, as a replacement does. */
  private static final Migration ANY = new Migration("00000000", "00000000", true);

  private final List<TypeFields> changed = new ArrayList<>();

  /** The table must have the registry. */
  public static PastMigrations of(StateTable past, List<TypeFields> running)
      throws BackupException, IOException {
    List<SqlMigration> recorded = new ArrayList<>();
    past.object(RegistryCalls.OBJECT)
        .forEachRow(
            row -> {
              if (row.getKey().equals(Registry.MIGRATIONS)) {
                recorded.addAll(SqlMigrationRecord.parseFrom(row.getValue()).getMigrationsList());
              }
            });
    return new PastMigrations(recorded, running);
  }

  private PastMigrations(List<SqlMigration> recorded, List<TypeFields> running) {
    for (TypeFields type : running) {
      List<Migration> declared = type.migrations();
      Set<Integer> versions =
          recorded.stream()
              .filter(it -> it.getType().equals(type.type()) && !isAmong(it, declared))
              .map(SqlMigration::getVersion)
              .collect(toSet());
      if (!versions.isEmpty() && !declared.isEmpty()) {
        changed.add(
            type.with(
                IntStream.range(0, declared.size())
                    .mapToObj(i -> versions.contains(i + 1) ? declared.get(i) : ANY)
                    .toList()));
      }
    }
  }

  private static boolean isAmong(SqlMigration earlier, List<Migration> declared) {
    String checksum = HexFormat.of().formatHex(earlier.getChecksum().toByteArray());
    return earlier.getVersion() <= declared.size()
        && declared.get(earlier.getVersion() - 1).checksum().equals(checksum);
  }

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
    return changed.stream().filter(it -> it.type().equals(type)).toList();
  }
}
