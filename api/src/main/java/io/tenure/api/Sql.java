package io.tenure.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An object's own SQLite database, with joins, indexes, JSON and full-text search.
 *
 * {@snippet :
 * public final class Notes extends DurableObject {
 *   public record Note(long id, String text) {}
 *
 *   public Notes() {
 *     sql().migrate(1, "CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT NOT NULL)");
 *   }
 *
 *   public void add(String text) { sql().execute("INSERT INTO notes (text) VALUES (?)", text); }
 *   public List<Note> all() { return sql().query(Note.class, "SELECT id, text FROM notes"); }
 * }
 * }
 *
 * <p>The turn is the transaction. If the method returns, its statements are saved together with its
 * cells, events, messages and calls. If it throws, none of them are.
 *
 * <p>A value or a column may be null, a {@code boolean}, an integer, a {@code double}, a {@code
 * String}, a {@code byte[]}, an enum, a {@code UUID}, an {@code Instant}, a {@code LocalDate} or
 * {@link Json}. One that would be rounded or cut on its way is refused.
 */
public interface Sql {
  /**
   * What a statement gave, as SQLite has it.
   *
   * @param columns their names, which need not differ
   * @param rows each has a value for each column: null, or a {@code Long}, {@code Double}, {@code
   *     String} or {@code byte[]}
   * @param changedRows how many rows the statement inserted, updated or deleted
   */
  record Rows(List<String> columns, List<Object[]> rows, int changedRows) {}

  /**
   * Runs a statement, with a value for each {@code ?}. Without values, the text may have several.
   *
   * @return how many rows the last statement inserted, updated or deleted
   * @throws SqlException if a statement fails. The turn may catch this and go on
   */
  int execute(String statement, Object... values);

  /**
   * Runs a statement, and gives all its rows. It may be a write with {@code RETURNING}.
   *
   * @param rowType a record, whose components take the columns of the same names, ignoring case and
   *     underscores; or the type of the only column
   * @throws SqlException if the statement fails, or its rows do not fit the type
   */
  <R> List<R> query(Class<R> rowType, String statement, Object... values);

  /** The same, for the first row. It is empty if there is none, or if that is a lone NULL. */
  <R> Optional<R> queryFirst(Class<R> rowType, String statement, Object... values);

  /**
   * Runs any one statement, and gives its rows by position. This is what a query builder needs.
   *
   * @throws SqlException if the statement fails
   */
  Rows queryArrays(String statement, Object... values);

  /**
   * Runs the work, and undoes its statements if it throws. The turn may catch that and go on.
   * Savepoints can be nested. Only SQL is undone, and not cells, events, messages or calls.
   */
  <T> T savepoint(Supplier<T> work);

  /** The same, for work without a result. */
  default void savepoint(Runnable work) {
    var _ =
        savepoint(
            () -> {
              work.run();
              return null;
            });
  }

  /**
   * Declares a script that each object's database gets once, before its next use. Call this while
   * the object is constructed, with versions that count up from 1, and never change a script that
   * has run: {@linkplain #withdrawMigration(int) withdraw} it.
   *
   * <p>The pending scripts are one transaction, which may exceed a turn's limits. If it fails, the
   * database stays as it was. After a rollback of the code, the older code works on the database as
   * the newer has left it.
   */
  Sql migrate(int version, String script);

  /**
   * The same, for a change that would mislead older code, such as a column's new meaning. Code that
   * lacks this migration fails, instead of using a database that has had it.
   */
  Sql migrateBreaking(int version, String script);

  /**
   * Takes the place of a migration that was wrong, and may have run in some databases. Those stay
   * in use, whichever script they have had under this version. The others skip it.
   *
   * <p>It undoes nothing, so later migrations and statements must fit both kinds of database.
   */
  default Sql withdrawMigration(int version) {
    return withdrawMigration(version, "");
  }

  /** The same, but the databases that have not had this version get the replacement. */
  Sql withdrawMigration(int version, String replacement);
}
