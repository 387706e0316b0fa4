package io.tenure.runtime.sql;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.tenure.api.SqlException;
import io.tenure.runtime.EmptyState;
import io.tenure.runtime.HostFault;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import io.tenure.runtime.shapes.DeclaredMigration;
import io.tenure.runtime.shapes.TypeFields;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The numbered scripts that some code wants its databases to have had. Any thread may use it. */
public final class Migrations {
  enum Kind {
    PLAIN,
    /** Code that lacks it must keep off a database that has had it. */
    BREAKING,
    /** It stands for a withdrawn one, so a database may have had any script in its place. */
    REPLACEMENT
  }

  private final List<MigrationScript> scripts;
  private final ByteString checksums;
  private final ByteString earlierChecksums;
  private final int leastVersion;

  /** The last result of {@link #then}. Objects that declare the same scripts thus share them. */
  private volatile Migrations next;

  private Migrations(
      List<MigrationScript> scripts,
      ByteString checksums,
      ByteString earlierChecksums,
      int leastVersion) {
    this.scripts = scripts;
    this.checksums = checksums;
    this.earlierChecksums = earlierChecksums;
    this.leastVersion = leastVersion;
  }

  public static Migrations none() {
    return new Migrations(List.of(), ByteString.EMPTY, ByteString.EMPTY, 0);
  }

  /** These and one more. */
  Migrations then(int version, String text, Kind kind) {
    if (version != scripts.size() + 1) {
      throw new Violation(
          "SQL migrations count up from 1, so the next is %d, and not %d"
              .formatted(scripts.size() + 1, version));
    }
    var script = new MigrationScript(text, kind);
    Migrations known = next;
    if (known == null || !known.scripts.getLast().equals(script)) {
      known =
          new Migrations(
              Stream.concat(scripts.stream(), Stream.of(script)).toList(),
              checksums.concat(Checksums.ofTokens(text)),
              earlierChecksums.concat(Checksums.ofLetters(text)),
              kind == Kind.BREAKING ? version : leastVersion);
      next = known;
    }
    return known;
  }

  /** Whether the database lacks some of these. Throws if this code may not use it at all. */
  boolean arePendingIn(Schema schema) {
    if (schema.checksums().equals(checksums) || schema.checksums().equals(earlierChecksums)) {
      return false;
    }
    for (int i = 0; i < Math.min(checksums.size(), schema.checksums().size()); i += Integer.BYTES) {
      ByteString stored = schema.checksums().substring(i, i + Integer.BYTES);
      int version = i / Integer.BYTES + 1;
      if (scripts.get(version - 1).kind() != Kind.REPLACEMENT
          && !checksums.substring(i).startsWith(stored)
          && !earlierChecksums.substring(i).startsWith(stored)) {
        requireNotRenumbered(stored, version);
        // Bringing the other script back would run it in every database that has not had it yet.
        throw Violation.jarMismatch(
            ("SQL migration %d is not the one that this database has had. Declare it as"
                    + " withdrawMigration(%d, script). This database then stays as it is, and only"
                    + " those that have not had migration %d get the script")
                .formatted(version, version, version),
            null);
      }
    }
    if (scripts.size() < schema.leastVersion()) {
      throw Violation.jarMismatch(
          "the database has had the breaking migration %d, which this code lacks"
              .formatted(schema.leastVersion()),
          null);
    }
    return scripts.size() > schema.version();
  }

  /**
   * Why code with these migrations would refuse the database of this row. Most rows tell nothing.
   */
  public static Optional<String> objectionTo(
      ByteString key, ByteString value, List<TypeFields.Migration> declared) {
    if (!key.equals(SqlKeys.SCHEMA)) {
      return Optional.empty();
    }
    var described =
        new Migrations(
            declared.stream()
                .map(
                    it ->
                        new MigrationScript("", it.isReplacement() ? Kind.REPLACEMENT : Kind.PLAIN))
                .toList(),
            ByteString.fromHex(declared.stream().map(it -> it.checksum()).collect(joining())),
            ByteString.fromHex(
                declared.stream().map(it -> it.earlierChecksum()).collect(joining())),
            /* leastVersion= */ 0);
    try {
      var _ = described.arePendingIn(Schema.decode(value));
      return Optional.empty();
    } catch (Violation refusal) {
      return Optional.of(refusal.getMessage());
    }
  }

  /** To withdraw the script that has taken its number would have it run a second time. */
  private void requireNotRenumbered(ByteString stored, int version) {
    for (int later = version + 1; later <= scripts.size(); later++) {
      int offset = (later - 1) * Integer.BYTES;
      if (checksums.substring(offset).startsWith(stored)
          || earlierChecksums.substring(offset).startsWith(stored)) {
        throw Violation.jarMismatch(
            ("SQL migration %d is not the one that this database has had, which is now migration"
                    + " %d. Give that its number back, and put new migrations after it")
                .formatted(version, later),
            null);
      }
    }
  }

  /** Migrates a stored database, in a transaction of its own and of any size. */
  void applyAsUpkeep(TurnState state, InstantSource clock) {
    var database = new Database(state, clock);
    database.allowStaging(scripts.size());
    try {
      applyTo(database, clock);
      database.save();
    } catch (Violation | HostFault e) {
      database.dropStagedPages();
      throw e;
    }
  }

  /** Runs all that are pending, or throws. */
  void applyTo(Database database, InstantSource clock) {
    var connection = new Connection(/* isForMigration= */ true);
    connection.attach(database, clock);
    int version = database.schema().version();
    try {
      if (!database.isStored()) {
        // This makes the first page, even if the scripts change nothing.
        connection.run("PRAGMA user_version = 0", Connection.NO_VALUES, 0, /* mayWrite= */ true);
      }
      while (version < scripts.size()) {
        scripts.get(version++).runOn(connection, database.isStored());
      }
      requireSoundForeignKeys(connection);
      connection.commit();
      Schema schema = database.schema();
      database.setSchema(
          new Schema(
              schema.fingerprint(),
              Math.max(leastVersion, schema.leastVersion()),
              schema.checksums().concat(checksums.substring(schema.checksums().size())),
              schema.attempts()));
    } catch (SqlException | Violation e) {
      String detail =
          "SQL migration %d failed, and the database is unchanged: %s"
              .formatted(version, e.getMessage());
      throw Violation.jarMismatch(Limits.shorten(detail), e);
    } finally {
      connection.close();
    }
  }

  /** See {@link io.tenure.runtime.SqlEngine.Database#rehearseMigrations}. */
  List<DeclaredMigration> rehearse(String type, InstantSource clock) {
    List<DeclaredMigration> sound = new ArrayList<>();
    if (scripts.isEmpty() || SqliteLibrary.problem().isPresent()) {
      return sound;
    }
    var connection = new Connection(/* isForMigration= */ true);
    connection.attach(new Database(new EmptyState(), clock), clock);
    try {
      for (MigrationScript script : scripts) {
        sound.add(
            new DeclaredMigration(
                type,
                sound.size() + 1,
                Checksums.ofTokens(script.text()),
                Checksums.ofLetters(script.text()),
                script.kind() == Kind.REPLACEMENT,
                script.rehearseOn(connection).map(Limits::shorten).orElse("")));
      }
    } catch (SqlException | Violation _) {
      // Its objects say why when they meet it.
    } finally {
      connection.close();
    }
    return sound;
  }

  static void requireSoundForeignKeys(Connection connection) {
    List<Object[]> broken =
        connection
            .run("PRAGMA foreign_key_check", Connection.NO_VALUES, 1, /* mayWrite= */ false)
            .rows();
    if (!broken.isEmpty()) {
      throw new Violation(
          "a row of %s would refer to a row that %s does not have"
              .formatted(broken.getFirst()[0], broken.getFirst()[2]));
    }
  }
}
