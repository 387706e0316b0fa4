package io.tenure.runtime.sql;

import io.tenure.api.SqlException;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import java.time.InstantSource;

/**
 * The SQL of one run of a turn. Its statements form one transaction, which {@link #save} turns into
 * writes to the turn's state. From there on they share the fate of the turn's other writes.
 *
 * <p>Nothing here outlives the run, and nobody has to say when its writes are dropped: the next run
 * finds another stamp in the state, and so trusts no page that a connection has kept.
 *
 * <p>A {@link SqlException} fails one statement, and the turn may go on. After anything else that
 * is thrown, the turn must fail, even if the object's code catches it. One thread uses this, and
 * must close it.
 */
public final class SqlTurn implements AutoCloseable {
  /** Half of what a turn may write. */
  private static final int MOST_MIGRATED_PAGES = 2048;

  private final TurnState state;
  private final Migrations migrations;
  private final InstantSource clock;
  private final InstantSource migrationClock;

  /** Both are null until the first statement. */
  private Database database;

  private Connection connection;

  /** The size that its migrations have given to a new database. */
  private int migratedPages;

  /** False while something is under way, and for good if that has failed. */
  private boolean isSound = true;

  /**
   * @param migrations null to take the database as it is, whichever it has had
   * @param clock gives each run of the turn the same readings
   * @param migrationClock for migrations and erasing, which only some of the runs do
   */
  public SqlTurn(
      TurnState state, Migrations migrations, InstantSource clock, InstantSource migrationClock) {
    this.state = state;
    this.migrations = migrations;
    this.clock = clock;
    this.migrationClock = migrationClock;
  }

  /**
   * Runs a statement. If there are no values and no rows are wanted, the text may have several.
   *
   * @param values of the kinds that a {@link SqlResult} has
   */
  public SqlResult run(String text, Object[] values, int mostRows, boolean mayWrite) {
    begin();
    try {
      if (connection == null) {
        connect();
      }
      connection.takeRoomThrough(state.readListener());
      SqlResult result = connection.run(text, values, mostRows, mayWrite);
      isSound = true;
      return result;
    } catch (SqlException e) {
      isSound = true;
      throw e;
    } catch (Violation e) {
      throw connection == null
          ? e
          : new Violation(Limits.shorten(e.getMessage() + ", in: " + text.strip()), e);
    }
  }

  private void begin() {
    if (!isSound) {
      throw new Violation("the turn has already failed");
    }
    isSound = false;
  }

  private void connect() {
    SqliteLibrary.require();
    database = new Database(state, migrationClock);
    if (migrations != null && migrations.arePendingIn(database.schema())) {
      if (database.isStored()) {
        throw demandMigration();
      } else if (state.isOfExistingObject()) {
        saveFirstMigrations();
      } else {
        // It is part of the turn, so that a read or a failed call creates no object.
        migrations.applyTo(database, migrationClock);
        migratedPages = database.pages();
      }
    }
    connection = IdleConnections.OF_PROCESS.take(database);
    connection.attach(database, clock);
  }

  /** To end the run would end a kept instance, so one that can wait saves them on its way. */
  private void saveFirstMigrations() {
    if (!state.canSaveAhead()) {
      throw demandMigration();
    }
    state.saveAhead(
        early -> {
          var first = new Database(early, migrationClock);
          migrations.applyTo(first, migrationClock);
          if (first.pages() > MOST_MIGRATED_PAGES) {
            throw demandMigration();
          }
          first.save();
        });
    database = new Database(state, migrationClock);
  }

  private Error demandMigration() {
    return state.demandUpkeep(own -> migrations.applyAsUpkeep(own, migrationClock));
  }

  /**
   * For a turn that is about to be saved. If a new database's migrations would use up its limits,
   * they get a commit of their own, and the turn runs again.
   */
  public void saveLargeMigrationsFirst() {
    if (migratedPages > MOST_MIGRATED_PAGES) {
      throw demandMigration();
    }
  }

  /** Whether any statement that can write has been run. */
  public boolean hasWritten() {
    return connection != null && connection.isWriting();
  }

  /** Writes the changes to the turn's state. No statement may follow. */
  public void save() {
    begin();
    if (connection != null) {
      if (connection.isWriting()) {
        connection.commit();
      }
      database.save();
    }
    isSound = true;
  }

  /** Drops what has not been saved. If this throws, it may be called again. */
  @Override
  public void close() {
    if (connection == null) {
      return;
    }
    if (isSound && tryToRollBack()) {
      Connection idle = connection;
      connection = null;
      IdleConnections.OF_PROCESS.giveBack(idle);
    } else {
      connection.close();
      connection = null;
    }
  }

  private boolean tryToRollBack() {
    try {
      connection.rollBackIfSimple();
      return !connection.isInTransaction();
    } catch (RuntimeException | Error _) {
      // A turn that is being stopped, for one, can run no further statement.
      isSound = false;
      return false;
    }
  }
}
