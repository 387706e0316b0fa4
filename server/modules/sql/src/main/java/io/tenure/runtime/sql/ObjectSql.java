package io.tenure.runtime.sql;

import io.tenure.api.Sql;
import io.tenure.api.SqlException;
import io.tenure.runtime.SqlEngine;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.Violation;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.shapes.DeclaredMigration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** The {@link Sql} of one object. Between turns it holds nothing but the migrations. */
public final class ObjectSql implements SqlEngine.Database {
  /** The statements around the work of {@link #savepoint}. Each finds the innermost of the name. */
  public enum SavepointStep {
    SET("SAVEPOINT tenure_savepoint"),
    UNDO("ROLLBACK TO tenure_savepoint"),
    RELEASE("RELEASE tenure_savepoint");

    private final String statement;

    SavepointStep(String statement) {
      this.statement = statement;
    }
  }

  private final UserObject object;
  private final TypeSql type;
  private final InstantSource clock;
  private Migrations migrations;

  /** Null unless the running turn has used the database. */
  private SqlTurn turn;

  ObjectSql(UserObject object, TypeSql type, InstantSource clock) {
    this.object = object;
    this.type = type;
    this.clock = clock;
    this.migrations = type.noMigrations;
  }

  @Override
  public Sql migrate(int version, String script) {
    return declare(version, script, Migrations.Kind.PLAIN);
  }

  @Override
  public Sql migrateBreaking(int version, String script) {
    return declare(version, script, Migrations.Kind.BREAKING);
  }

  @Override
  public Sql withdrawMigration(int version, String replacement) {
    return declare(version, replacement, Migrations.Kind.REPLACEMENT);
  }

  private Sql declare(int version, String script, Migrations.Kind kind) {
    if (!object.state().isConstructing() || turn != null) {
      throw new Violation(
          "SQL migrations must be declared while the object is constructed, before any query");
    }
    migrations = migrations.then(version, Objects.requireNonNull(script, "script"), kind);
    return this;
  }

  /** For an object that is about to be constructed again. */
  @Override
  public void forgetMigrations() {
    migrations = type.noMigrations;
  }

  @Override
  public List<DeclaredMigration> rehearseMigrations(String typeName) {
    return migrations.rehearse(typeName, clock);
  }

  @Override
  public int execute(String statement, Object... values) {
    return Math.toIntExact(run(statement, values, 0).changedRows());
  }

  @Override
  public <R> List<R> query(Class<R> rowType, String statement, Object... values) {
    return read(rowType, statement, values, Integer.MAX_VALUE);
  }

  @Override
  public <R> Optional<R> queryFirst(Class<R> rowType, String statement, Object... values) {
    List<R> rows = read(rowType, statement, values, 1);
    return rows.isEmpty() ? Optional.empty() : Optional.ofNullable(rows.getFirst());
  }

  @Override
  public Rows queryArrays(String statement, Object... values) {
    SqlResult result = run(statement, values, Integer.MAX_VALUE);
    return new Rows(result.columns(), result.rows(), Math.toIntExact(result.changedRows()));
  }

  @Override
  public <T> T savepoint(Supplier<T> work) {
    Objects.requireNonNull(work, "work");
    GuardedState state = object.state();
    take(SavepointStep.SET);
    boolean hasReturned = false;
    try {
      T result = work.get();
      hasReturned = true;
      return result;
    } finally {
      if (state.fault() == null) {
        if (!hasReturned) {
          take(SavepointStep.UNDO);
        }
        take(SavepointStep.RELEASE);
      }
    }
  }

  /** A failure fails the turn, because code that caught it would take the work for undone. */
  public void take(SavepointStep step) {
    try {
      var _ = run(step.statement, Connection.NO_VALUES, 0);
    } catch (SqlException e) {
      String hint =
          step == SavepointStep.SET
              ? ""
              : ". Its work may not delete the object, or end an outer savepoint";
      throw object
          .state()
          .remember(new Violation("a savepoint has failed: " + e.reason() + hint, e));
    }
  }

  @SuppressWarnings("unchecked") // A RowType makes instances of its class, or of its wrapper.
  private <R> List<R> read(Class<R> rowType, String statement, Object[] values, int mostRows) {
    RowType reader = type.rowType(rowType);
    SqlResult result = run(statement, values, mostRows);
    try {
      return (List<R>) reader.read(result, statement);
    } catch (SqlException e) {
      // Code that catches a SqlException takes the statement for undone, but this one has finished.
      throw result.isWrite() ? object.state().remember(new Violation(e.getMessage(), e)) : e;
    }
  }

  /** Runs a statement, and gives its rows as SQLite has them. */
  public SqlResult run(String statement, Object[] values, int mostRows) {
    Objects.requireNonNull(statement, "statement");
    GuardedState state = object.state();
    // Java passes a lone null as the array itself.
    var converted = new Object[values == null ? 1 : values.length];
    for (int i = 0; values != null && i < values.length; i++) {
      converted[i] = SqlValues.toSql(values[i]);
    }
    try {
      turn = turn != null ? turn : new SqlTurn(state, migrations, object::now, clock);
      return turn.run(statement, converted, mostRows, state.isWritable());
    } catch (SqlException e) {
      throw e;
    } catch (RuntimeException e) {
      throw state.remember(e);
    } catch (Error e) {
      throw state.remember(e);
    }
  }

  /**
   * For a turn whose code has returned. A new database is kept only if the turn writes anything.
   */
  @Override
  public void save(GuardedState state) {
    if (turn != null && (turn.hasWritten() || state.leavesWrittenObject())) {
      // The deletion is not saved yet, so a commit of their own would meet the old database.
      if (!state.deletesObject()) {
        turn.saveLargeMigrationsFirst();
      }
      turn.save();
    }
  }

  @Override
  public boolean hasWritten() {
    return turn != null && turn.hasWritten();
  }

  /** Drops what the turn has not saved. A later statement starts afresh. */
  @Override
  public void close() {
    if (turn != null) {
      turn.close();
      turn = null;
    }
  }
}
