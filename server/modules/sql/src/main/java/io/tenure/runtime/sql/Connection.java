package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import io.tenure.api.SqlException;
import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.DeepThread;
import java.lang.foreign.Arena;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * A connection to SQLite, which serves one {@link Database} at a time, on one thread at a time.
 *
 * <p>After a {@link SqlException} it is as it was before the statement. After anything else that it
 * throws, it can only be closed.
 */
final class Connection {
  static final Object[] NO_VALUES = {};

  private static final long FILE_NAME = Arena.global().allocateFrom("file:db?nolock=1").address();

  /** READWRITE, CREATE, URI, NOMUTEX and PRIVATECACHE. */
  static final int OPEN_FLAGS = 0x2 | 0x4 | 0x40 | 0x8000 | 0x40000;

  /** About two million of SQLite's instructions. */
  private static final int PROGRESS_PER_CHECK = 1000;

  private static final long MOST_TEMP_BYTES = 256L << 20;
  private static final int MIGRATION_TEMP_BYTES_PER_PAGE = 4 * PageDiff.PAGE_BYTES;

  final Allocator memory = new Allocator();
  final TempFiles tempFiles = new TempFiles();
  final GuardedFunctions functions = new GuardedFunctions();
  final RtreeNodes rtrees = new RtreeNodes(this::runOwn);
  final SearchIndexes searches = new SearchIndexes(this::runOwn);

  private final JsonUse json = new JsonUse();
  private final DatabaseFile file = new DatabaseFile();
  private final Statements statements = new Statements(this);

  /** Kept apart, since these were prepared without the {@link Authorizer}. */
  private final Statements ownStatements = new Statements(this);

  private final boolean isForMigration;
  private long handle;
  private long progress;
  private Database database;
  private InstantSource clock;
  private LongConsumer roomTaker;

  /** Null until the first commit. */
  private Fingerprint fingerprint;

  private boolean hasVirtualTables;
  private boolean mayHaveChangedTables;
  private boolean isInTransaction;

  /** A transaction that only has savepoints and reads is not writing. */
  private boolean isWriting;

  private boolean hasUndoneWrites;
  private boolean isTrusted;
  private boolean isRunningStatement;
  private String explanation;

  /** It is opened by its first statement. */
  Connection(boolean isForMigration) {
    this.isForMigration = isForMigration;
  }

  void attach(Database next, InstantSource nextClock) {
    database = next;
    clock = nextClock;
    file.attach(next);
    long furtherBytes = isForMigration ? (long) next.pages() * MIGRATION_TEMP_BYTES_PER_PAGE : 0;
    tempFiles.limitTo(MOST_TEMP_BYTES + furtherBytes);
    if (handle != 0) {
      Sqlite.SET_LAST_INSERT_ROWID.call(handle, 0);
    }
  }

  /**
   * Returns the fingerprint of the databases that it can serve next, or null if it must be closed.
   */
  ByteString detach() {
    ByteString hash = database.schema().fingerprint();
    if (handle == 0
        || isInTransaction
        || hash.isEmpty()
        || (hasVirtualTables && (hasUndoneWrites || database.stamp() == Database.NO_STAMP))
        || (int) Sqlite.TXN_STATE.call(handle, 0) != 0
        || memory.bytes() > Allocator.MOST_BYTES / 8
        || memory.blocks() > Allocator.MOST_BLOCKS / 4) {
      return null;
    }
    file.detach();
    hasUndoneWrites = false;
    database = null;
    clock = null;
    roomTaker = null;
    return hash;
  }

  boolean hasPagesOf(Database other) {
    return file.hasPagesOf(other);
  }

  /**
   * Whether it can serve any database with its fingerprint. A virtual table remembers things that
   * SQLite does not drop with the pages, so its connection serves only the contents that it last
   * had.
   */
  boolean canChangeDatabase() {
    return !hasVirtualTables;
  }

  SqlResult run(String text, Object[] values, int mostRows, boolean mayWrite) {
    return visitFor(text, () -> runEach(text, values, mostRows, mayWrite));
  }

  /** It hears how large each result has grown, until the connection is detached. It may be null. */
  void takeRoomThrough(LongConsumer taker) {
    roomTaker = taker;
  }

  LongConsumer roomTaker() {
    return roomTaker;
  }

  /**
   * Prepares each statement of a migration in turn. The handler gets it, and what would run it. A
   * failure leaves the database half changed.
   */
  void forEachIn(String script, BiConsumer<Statement, Runnable> handler) {
    Function<Statement, SqlResult> runner =
        statement -> {
          handler.accept(statement, () -> runOne(statement, NO_VALUES, 0, /* mayWrite= */ true));
          return null;
        };
    var _ = visitFor(script, () -> statements.run(script, /* mayBeSeveral= */ true, runner));
  }

  /** For the handler of {@link #forEachIn}: why SQLite would refuse this statement just now. */
  Optional<String> complaintAbout(String statement) {
    try {
      var _ = statements.run(statement, /* mayBeSeveral= */ false, _ -> null);
      return Optional.empty();
    } catch (SqlException e) {
      return Optional.of(e.reason());
    }
  }

  private SqlResult visitFor(String text, Supplier<SqlResult> work) {
    try (Visit visit = Visit.begin(this)) {
      try {
        if (handle == 0) {
          open();
        }
        return json.isPossibleIn(text) ? visit.onDeepStack(work) : work.get();
      } finally {
        visit.throwIfFailed();
      }
    }
  }

  private SqlResult runEach(String text, Object[] values, int mostRows, boolean mayWrite) {
    return statements.run(
        text,
        /* mayBeSeveral= */ mostRows == 0 && values.length == 0,
        statement -> runOne(statement, values, mostRows, mayWrite));
  }

  private SqlResult runOne(Statement statement, Object[] values, int mostRows, boolean mayWrite) {
    if (!statement.isReadOnly) {
      beginWriting(mayWrite);
    } else if (statement.usesSavepoint) {
      // Outside a transaction, releasing the first savepoint would commit.
      beginTransaction();
      hasUndoneWrites |= isWriting && statement.rollsBack;
    }
    // Nobody catches a migration's failure, and all of its pages are dropped.
    return statement.isReadOnly || isForMigration
        ? runBare(statement, values, mostRows)
        : runOrUndo(statement, values, mostRows);
  }

  private SqlResult runBare(Statement statement, Object[] values, int mostRows) {
    // Such a statement makes SQLite check the whole schema, with what migrations have put there.
    boolean checksSchema = !isForMigration && statement.altersTable;
    isRunningStatement = true;
    mayHaveChangedTables |= statement.changesSchema;
    try {
      if (checksSchema) {
        ConnectionSetup.allowQuotedTexts(handle, true);
      }
      return statement.run(values, mostRows);
    } finally {
      isRunningStatement = false;
      if (checksSchema) {
        ConnectionSetup.allowQuotedTexts(handle, false);
      }
    }
  }

  /**
   * SQLite undoes a failed statement only if it saw, while compiling it, that it might fail. It
   * does not foresee a value that is too large or of the wrong type, nor a virtual table's errors.
   */
  private SqlResult runOrUndo(Statement statement, Object[] values, int mostRows) {
    runOwnOrFailTurn("SAVEPOINT statement");
    long changesBefore = totalChanges();
    SqlResult result;
    try {
      result = runBare(statement, values, mostRows);
    } catch (SqlException e) {
      // Only under OR FAIL does SQLite count the rows of a statement that has failed. It does not
      // count those of a view, but can be trusted to undo any conflict other than a column's type.
      boolean keepsEarlierRows =
          e.isConstraintViolation()
              && (changesSince(changesBefore) > 0
                  || (totalChanges() > changesBefore && e.code() != Sqlite.CONSTRAINT_DATATYPE));
      if (!keepsEarlierRows) {
        runOwnOrFailTurn("ROLLBACK TO statement");
      }
      runOwnOrFailTurn("RELEASE statement");
      throw e;
    }
    runOwnOrFailTurn("RELEASE statement");
    return result;
  }

  private void runOwnOrFailTurn(String text) {
    try {
      runOwn(text);
    } catch (SqlException e) {
      throw new Violation(e.reason(), e);
    }
  }

  private void open() {
    try (Arena arena = Arena.ofConfined()) {
      long handleOut = arena.allocate(Long.BYTES, Long.BYTES).address();
      long code = Sqlite.OPEN_V2.call(FILE_NAME, handleOut, OPEN_FLAGS, Vfs.NAME);
      handle = Native.getLong(handleOut);
      check(code, "");
      functions.installIn(handle);
      runOwn(
          ConnectionSetup.PRAGMAS
              + (isForMigration
                  ? ConnectionSetup.PRAGMAS_FOR_MIGRATIONS
                  : ConnectionSetup.PRAGMAS_FOR_TURNS));
      ConnectionSetup.restrict(handle, isForMigration);
      hasVirtualTables = findsVirtualTables();
      if (hasVirtualTables) {
        watchVirtualTables();
        rtrees.takeAllForErased();
      }
      runOwn("SELECT sql FROM sqlite_schema WHERE sql NOT NULL")
          .forEach(row -> json.noteSchema((String) row[0]));
    } catch (SqlException e) {
      throw new Violation("the database cannot be opened: " + e.reason(), e);
    }
  }

  private void watchVirtualTables() {
    boolean hasTrees = rtrees.watch();
    boolean hasIndexes = searches.watch();
    VirtualTables.watchWrites(handle, hasTrees || hasIndexes);
  }

  /** For a new connection. See {@link SearchIndexes#merge}. */
  boolean mergeIndexes(boolean beginsPass) {
    var isMerging = new AtomicBoolean();
    Supplier<SqlResult> work =
        () -> {
          beginWriting(/* mayWrite= */ true);
          isMerging.set(searches.merge(handle, beginsPass, database::readPages));
          return null;
        };
    var _ = visitFor("", work);
    commit();
    return isMerging.get();
  }

  private boolean findsVirtualTables() {
    return !runOwn("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND rootpage = 0").isEmpty();
  }

  private void beginWriting(boolean mayWrite) {
    if (!mayWrite) {
      throw new Violation("a constructor or a read-only call may not change the database");
    }
    beginTransaction();
    isWriting = true;
    file.setWritable(true);
  }

  private void beginTransaction() {
    if (!isInTransaction) {
      runOwn("BEGIN");
      isInTransaction = true;
    }
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  boolean isWriting() {
    return isWriting;
  }

  boolean isForMigration() {
    return isForMigration;
  }

  /** Has SQLite write its pages to the database. */
  void commit() {
    try (Visit visit = Visit.begin(this)) {
      // A virtual table writes to its own tables now, and those may have triggers or indexes.
      var _ = json.isInSchema() ? visit.onDeepStack(this::commitHere) : commitHere();
      visit.throwIfFailed();
    }
  }

  private Void commitHere() {
    if (isInTransaction) {
      if (mayHaveChangedTables) {
        watchVirtualTables();
      }
      mayHaveChangedTables = false;
      rtrees.erase(handle);
      endTransaction("COMMIT");
      searches.reportTo(database, file.hasSchemaChanged(), isForMigration);
    }
    if (fingerprint == null
        || file.hasSchemaChanged()
        || fingerprint.haveSettingsChangedIn(database)) {
      fingerprint = Fingerprint.read(this::runOwn);
      database.setSchema(database.schema().withFingerprint(fingerprint.hash()));
    }
    if (file.hasSchemaChanged()) {
      statements.closeAll();
      hasVirtualTables = findsVirtualTables();
    }
    return null;
  }

  /**
   * Rolls back if that is sure to leave no trace. Otherwise the transaction stays open, and so the
   * connection will be closed. A virtual table keeps things outside its pages.
   */
  void rollBackIfSimple() {
    if (isInTransaction && (!isWriting || (fingerprint != null && !hasVirtualTables))) {
      try (Visit visit = Visit.begin(this)) {
        endTransaction("ROLLBACK");
        visit.throwIfFailed();
      }
    }
  }

  private void endTransaction(String how) {
    runOwn(how);
    isInTransaction = false;
    isWriting = false;
    file.setWritable(false);
  }

  private List<Object[]> runOwn(String text) {
    return runOwn(text, NO_VALUES);
  }

  private List<Object[]> runOwn(String text, Object[] values) {
    isTrusted = true;
    try {
      return ownStatements
          .run(text, /* mayBeSeveral= */ true, it -> it.run(values, Integer.MAX_VALUE))
          .rows();
    } finally {
      isTrusted = false;
    }
  }

  /** Whatever SQLite tries to write as it rolls back is refused. */
  void close() {
    try (Visit _ = Visit.begin(this)) {
      file.setWritable(false);
      statements.closeAll();
      ownStatements.closeAll();
      Sqlite.CLOSE_V2.call(handle);
      handle = 0;
      functions.close();
    }
  }

  /** Throws unless the code is OK and no callback has failed. */
  void check(long code, String statement) {
    Visit.current().throwIfFailed();
    if ((int) code == Sqlite.OK) {
      return;
    }
    int extendedCode = (int) Sqlite.EXTENDED_ERRCODE.call(handle);
    String reason =
        Native.getString(Sqlite.ERRMSG.call(handle))
            + (explanation == null ? "" : ": " + explanation);
    explanation = null;
    if (isInTransaction && (int) Sqlite.GET_AUTOCOMMIT.call(handle) != 0) {
      throw new Violation("SQLite has rolled back the whole turn: " + reason);
    } else if ((int) code == Sqlite.CORRUPT || (int) code == Sqlite.IOERR) {
      throw new Violation(reason);
    }
    throw new SqlException(reason, statement, extendedCode);
  }

  /**
   * A migration that only computes would otherwise not learn that its object is wanted elsewhere.
   */
  void noteProgress() {
    if (isForMigration && ++progress % PROGRESS_PER_CHECK == 0) {
      DeepThread.runOnOwner(database::throwUnlessStillWanted);
    }
  }

  long handle() {
    return handle;
  }

  long totalChanges() {
    return Sqlite.TOTAL_CHANGES64.call(handle);
  }

  /** SQLite's own count is left over from an earlier statement if this one has changed no row. */
  long changesSince(long totalBefore) {
    return Math.min(Sqlite.CHANGES64.call(handle), totalChanges() - totalBefore);
  }

  boolean isTrusted() {
    return isTrusted;
  }

  /**
   * Outside a transaction, {@code rtreecheck()} may begin and end one around its reads. An object's
   * own BEGIN or COMMIT is refused while it is being prepared, and so never gets to run.
   */
  boolean allowsSqlitesOwnTransaction() {
    return isRunningStatement && !isInTransaction;
  }

  void explainNextError(String why) {
    explanation = why;
  }

  long nowMillis() {
    return DeepThread.callOnOwner(clock::millis);
  }

  /** The database has the number 0. */
  Vfs.File file(long number) {
    return number == 0 ? file : tempFiles.get(number);
  }

  int closeFile(long number) {
    if (number != 0) {
      tempFiles.close(number);
    }
    return Sqlite.OK;
  }
}
