package io.tenure.runtime.sql;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tenure.runtime.Limits;
import io.tenure.runtime.sandbox.StopCheck;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.stream.LongStream;

/** The limits and settings of every connection. None is left to how the library was built. */
final class ConnectionSetup {
  static final String PRAGMAS =
      """
      PRAGMA page_size = 4096; PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF;
      PRAGMA temp_store = FILE; PRAGMA locking_mode = NORMAL; PRAGMA auto_vacuum = NONE;
      PRAGMA recursive_triggers = OFF; PRAGMA trusted_schema = ON; PRAGMA automatic_index = ON;
      """;

  static final String PRAGMAS_FOR_TURNS =
      "PRAGMA journal_mode = MEMORY; PRAGMA cache_size = 500; PRAGMA foreign_keys = ON";

  /**
   * A migration is undone by dropping its pages, so it needs no journal. With foreign keys on, the
   * usual way to rebuild a table would delete the rows that refer to it. They are checked at the
   * end.
   */
  static final String PRAGMAS_FOR_MIGRATIONS =
      "PRAGMA journal_mode = OFF; PRAGMA cache_size = 2000; PRAGMA foreign_keys = OFF";

  private static final int LIMIT_LENGTH = 0;
  private static final int LIMIT_SQL_LENGTH = 1;
  private static final int LIMIT_COLUMN = 2;
  private static final int LIMIT_EXPR_DEPTH = 3;
  private static final int LIMIT_COMPOUND_SELECT = 4;
  private static final int LIMIT_FUNCTION_ARG = 6;
  private static final int LIMIT_ATTACHED = 7;
  private static final int LIMIT_LIKE_PATTERN_LENGTH = 8;
  private static final int LIMIT_VARIABLE_NUMBER = 9;
  private static final int LIMIT_TRIGGER_DEPTH = 10;
  private static final int LIMIT_WORKER_THREADS = 11;
  private static final int DBCONFIG_DEFENSIVE = 1010;
  private static final int DBCONFIG_DQS_DML = 1013;
  private static final int DBCONFIG_DQS_DDL = 1014;
  private static final int MOST_STATEMENT_BYTES = 100 << 10;
  private static final int MOST_PATTERN_BYTES = 1000;
  private static final int STEPS_PER_STOP_CHECK = 2000;

  private static final long STOP_CHECK =
      Native.pointerTo(
          (_, _, _, _, _, _) -> {
            Visit visit = Visit.current();
            try {
              StopCheck.checkLoop();
              visit.connection().noteProgress();
            } catch (Throwable thrown) {
              visit.fail(thrown);
            }
            return visit.hasFailed() ? 1 : 0;
          });

  /**
   * They would count other objects' changes on the same connection. The authorizer is not asked
   * about a column's default, so they are replaced instead.
   */
  private static final List<String> COUNTING_FUNCTIONS = List.of("changes", "total_changes");

  private static final long REFUSAL =
      Arena.global().allocateFrom("objects do not have this function").address();
  private static final long REFUSING_FUNCTION =
      Native.pointerTo((context, _, _, _, _, _) -> Sqlite.RESULT_ERROR.call(context, REFUSAL, -1));

  private ConnectionSetup() {}

  static void setLimits(long handle) {
    Sqlite.LIMIT.call(handle, LIMIT_LENGTH, Limits.VALUE_BYTES);
    Sqlite.LIMIT.call(handle, LIMIT_SQL_LENGTH, MOST_STATEMENT_BYTES);
    Sqlite.LIMIT.call(handle, LIMIT_ATTACHED, 0);
    Sqlite.LIMIT.call(handle, LIMIT_LIKE_PATTERN_LENGTH, MOST_PATTERN_BYTES);
    Sqlite.LIMIT.call(handle, LIMIT_WORKER_THREADS, 0);
    // These are the defaults of SQLite 3.37. Some builds and later versions have higher ones.
    Sqlite.LIMIT.call(handle, LIMIT_COLUMN, 2000);
    Sqlite.LIMIT.call(handle, LIMIT_EXPR_DEPTH, 1000);
    Sqlite.LIMIT.call(handle, LIMIT_COMPOUND_SELECT, 500);
    Sqlite.LIMIT.call(handle, LIMIT_FUNCTION_ARG, 127);
    Sqlite.LIMIT.call(handle, LIMIT_VARIABLE_NUMBER, 32_766);
    Sqlite.LIMIT.call(handle, LIMIT_TRIGGER_DEPTH, 1000);
  }

  static void allowQuotedTexts(long handle, boolean areAllowed) {
    Sqlite.DB_CONFIG.callVariadic(2, handle, DBCONFIG_DQS_DML, areAllowed ? 1 : 0, 0);
    Sqlite.DB_CONFIG.callVariadic(2, handle, DBCONFIG_DQS_DDL, areAllowed ? 1 : 0, 0);
  }

  /** Those are the tables in which a virtual table keeps its data. */
  static void protectShadowTables(long handle, boolean areProtected) {
    Sqlite.DB_CONFIG.callVariadic(2, handle, DBCONFIG_DEFENSIVE, areProtected ? 1 : 0, 0);
  }

  static void restrict(long handle, boolean isForMigration) {
    setLimits(handle);
    // SQLite can take an unknown name in double quotes for a text. Only migrations keep that, since
    // one that relies on it can never be changed, and every new object runs it. See
    // MigrationScript for what keeps that from doing harm.
    allowQuotedTexts(handle, isForMigration);
    protectShadowTables(handle, true);
    Sqlite.PROGRESS_HANDLER.call(handle, STEPS_PER_STOP_CHECK, STOP_CHECK, 0);
    Sqlite.SET_AUTHORIZER.call(handle, Authorizer.CALLBACK, 0);
    try (Arena arena = Arena.ofConfined()) {
      LongStream names =
          Authorizer.MODULES.stream().mapToLong(it -> arena.allocateFrom(it).address());
      long[] kept = LongStream.concat(names, LongStream.of(0)).toArray();
      Sqlite.DROP_MODULES.call(handle, arena.allocateFrom(JAVA_LONG, kept).address());
    }
    for (String name : COUNTING_FUNCTIONS) {
      Sqlite.createFunction(handle, name, /* parameters= */ 0, 0, 0, REFUSING_FUNCTION);
    }
  }
}
