package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Sql;
import io.tenure.runtime.fields.GuardedState;
import io.tenure.runtime.shapes.DeclaredMigration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** Objects' SQL databases. The module {@code sql} provides them, and is built on this one. */
public interface SqlEngine {
  /** Empty only in the tests of modules that do without SQL. */
  Optional<SqlEngine> INSTALLED =
      ServiceLoader.load(SqlEngine.class, SqlEngine.class.getClassLoader()).findFirst();

  /** What the databases of one type share. */
  interface Databases {
    Database open(UserObject object, InstantSource clock);
  }

  /** One object's database, with what the turn around the object's code needs of it. */
  interface Database extends Sql {
    void forgetMigrations();

    /**
     * Tries the declared migrations on an empty database, outside any turn, and describes them. One
     * that fails even there can have run nowhere, and is left out with all that follow it.
     */
    List<DeclaredMigration> rehearseMigrations(String type);

    boolean hasWritten();

    /** For a turn whose code has returned. */
    void save(GuardedState state);

    /** Drops what the turn has not saved. */
    void close();
  }

  /**
   * Loads SQLite if the class calls {@code sql()}.
   *
   * @throws ApplicationException if it does, and the library is missing or unfit
   */
  Databases databasesOf(Class<?> objectClass);

  /** Runs an operator's read-only statement, which is the JSON {@code {"sql", "limit"}}. */
  Outcome query(ByteString request, TurnState state);

  /** One turn of erasing deleted data. */
  Outcome sweep(TurnState state, long nowMillis);

  /** Whether the stored rows say that a sweep has work to do. */
  boolean needsSweep(TurnState state);

  /** The row in words for an operator, or null if it tells nothing about a database. */
  String describe(ByteString key, ByteString value);
}
