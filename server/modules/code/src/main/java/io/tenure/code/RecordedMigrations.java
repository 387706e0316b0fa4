package io.tenure.code;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.SqlMigration;
import io.tenure.wire.SqlMigrationRecord;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The registry's record of the SQL migrations that databases may have had. A database refuses code
 * with another script, so this finds that out before any object is affected.
 *
 * <p>It has a row of its own, which a node of format 5 passes over.
 */
final class RecordedMigrations {
  static final ByteString ROW = ByteString.copyFromUtf8("~migrations");

  private final TurnState state;
  private final SqlMigrationRecord stored;
  private final Set<SqlMigration> recorded;
  private final Set<String> types;

  RecordedMigrations(TurnState state) {
    this.state = state;
    ByteString bytes = Objects.requireNonNullElse(state.get(ROW), ByteString.EMPTY);
    this.stored = Bundles.parse(SqlMigrationRecord.parser(), bytes);
    this.recorded = new LinkedHashSet<>(stored.getMigrationsList());
    this.types = new TreeSet<>(stored.getTypesList());
  }

  /**
   * For a deploy: records the migrations of its code, or throws {@link CodeRefused}.
   *
   * <p>What has run before the record began counts as recorded.
   */
  void admitDeploy(ShapeOffer offer) {
    add(
        offer.getRunningMigrationsList().stream()
            .filter(it -> !types.contains(it.getType()))
            .toList());
    requireUnchanged(offer.getMigrationsList(), offer);
    for (SqlMigration migration : offer.getMigrationsList()) {
      if (!migration.getUnknownName().isEmpty() && !includes(migration)) {
        throw new CodeRefused(
            ("SQL migration %d of %s has an unknown name in double quotes, which SQLite would take"
                    + " for a text (%s). If it copies a column that the old table lacks, as"
                    + " drizzle-kit's can, take that out of both lists. Put a text in single quotes")
                .formatted(
                    migration.getVersion(), migration.getType(), migration.getUnknownName()));
      }
    }
    add(offer.getMigrationsList());
    save();
  }

  /**
   * The same for code that a host is about to run. It may always start with what is recorded, since
   * hosts change their own jars one at a time. Nothing tells whether another script is new or older
   * than the record, so its quotes are left to the databases' own check.
   */
  void admitStart(ShapeOffer offer) {
    if (!offer.getIsDeployed()) {
      requireUnchanged(
          offer.getMigrationsList().stream().filter(it -> !includes(it)).toList(), offer);
    }
    add(offer.getMigrationsList());
    save();
  }

  /** Drops the differing scripts that no database can have had. */
  private void requireUnchanged(List<SqlMigration> offered, ShapeOffer offer) {
    Map<String, List<SqlMigration>> byLabel =
        recorded.stream().collect(groupingBy(RecordedMigrations::labelOf));
    for (SqlMigration migration : offered) {
      for (SqlMigration earlier : byLabel.getOrDefault(labelOf(migration), List.of())) {
        if (!differs(migration, earlier)) {
          continue;
        } else if (mayHaveRun(earlier, offer)) {
          throw new CodeRefused(refusalOf(migration, earlier, offer.getMigrationsList()));
        }
        recorded.remove(earlier);
      }
    }
  }

  /** A replacement stands for whichever script it withdraws, but not for another replacement. */
  private static boolean differs(SqlMigration now, SqlMigration earlier) {
    return !now.getChecksum().equals(earlier.getChecksum())
        && (!now.getIsReplacement() || earlier.getIsReplacement());
  }

  private static boolean mayHaveRun(SqlMigration earlier, ShapeOffer offer) {
    return !isAmong(earlier, offer.getForgottenList())
        && (!offer.hasStored() || offer.getStored().getTypesList().contains(earlier.getType()));
  }

  private static String refusalOf(SqlMigration now, SqlMigration earlier, List<SqlMigration> all) {
    Optional<SqlMigration> moved =
        all.stream()
            .filter(it -> it.getType().equals(now.getType()) && !it.getIsReplacement())
            .filter(it -> it.getChecksum().equals(earlier.getChecksum()))
            .findFirst();
    String advice;
    if (earlier.getIsReplacement()) {
      advice =
          "Keep withdrawMigration(%1$d, …) as it was, and make the change in a further migration";
    } else if (moved.isPresent()) {
      // To withdraw the script that has taken its number would have it run a second time.
      advice =
          "That one is now migration "
              + moved.get().getVersion()
              + ". Give it its number back, and put new migrations after it";
    } else {
      advice =
          "Keep that one, and make the change in a further migration. If it was wrong, declare the"
              + " new script as withdrawMigration(%1$d, script)";
    }
    return ("%4$s\n  SQL migration %1$d of %2$s is not the one that its databases may have had. "
            + advice
            + ".\nIf you know that none has had it, say so with ./tenure deploy --forget '%3$s'")
        .formatted(now.getVersion(), now.getType(), labelOf(now), RegistryCalls.UNCERTAIN);
  }

  /** The name is that of a type, or the label of a migration. */
  boolean has(String name) {
    return recorded.stream().anyMatch(it -> isAmong(it, List.of(name)));
  }

  void forget(List<String> names) {
    recorded.removeIf(it -> isAmong(it, names));
    save();
  }

  private static boolean isAmong(SqlMigration migration, List<String> names) {
    return names.contains(labelOf(migration)) || names.contains(migration.getType());
  }

  /** As an operator names it, such as "notes:sql-2". */
  private static String labelOf(SqlMigration migration) {
    return migration.getType() + ":sql-" + migration.getVersion();
  }

  private boolean includes(SqlMigration migration) {
    return recorded.contains(asRecorded(migration));
  }

  private void add(List<SqlMigration> migrations) {
    for (SqlMigration migration : migrations) {
      recorded.add(asRecorded(migration));
      types.add(migration.getType());
    }
  }

  /** The complaint depends on the host's version of SQLite. */
  private static SqlMigration asRecorded(SqlMigration migration) {
    return migration.toBuilder().clearUnknownName().build();
  }

  private void save() {
    SqlMigrationRecord next =
        SqlMigrationRecord.newBuilder().addAllMigrations(recorded).addAllTypes(types).build();
    if (next.getSerializedSize() > Limits.VALUE_BYTES) {
      throw new CodeRefused(
          "the record of SQL migrations would exceed %d MiB. Drop those of unused types with ./tenure deploy --forget TYPE"
              .formatted(Limits.VALUE_BYTES >> 20));
    } else if (!next.equals(stored)) {
      state.put(ROW, next.toByteString());
    }
  }
}
