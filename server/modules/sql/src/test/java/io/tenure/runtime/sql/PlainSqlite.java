package io.tenure.runtime.sql;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;

/** One ordinary connection to a database in memory, with none of Tenure's files, rules or reuse. */
public final class PlainSqlite implements AutoCloseable {
  private static final int READ_WRITE_CREATE = 6;

  private final long handle;

  public PlainSqlite() {
    try (Arena arena = Arena.ofConfined()) {
      long out = arena.allocate(Long.BYTES, Long.BYTES).address();
      Sqlite.OPEN_V2.call(arena.allocateFrom(":memory:").address(), out, READ_WRITE_CREATE, 0);
      handle = Native.getLong(out);
    }
    run("PRAGMA foreign_keys = ON");
  }

  /** The first column of each row as a list's text, or the error's message. */
  public String run(String text) {
    try (Arena arena = Arena.ofConfined()) {
      long out = arena.allocate(Long.BYTES, Long.BYTES).address();
      int code =
          (int) Sqlite.PREPARE_V3.call(handle, arena.allocateFrom(text).address(), -1, 0, out, 0);
      long statement = Native.getLong(out);
      List<String> rows = new ArrayList<>();
      while (statement != 0 && (code = (int) Sqlite.STEP.call(statement)) == Sqlite.ROW) {
        long value = SqliteLibrary.function("column_text").call(statement, 0);
        rows.add(value == 0 ? null : Native.getString(value));
      }
      String result =
          code == Sqlite.DONE ? rows.toString() : Native.getString(Sqlite.ERRMSG.call(handle));
      Sqlite.FINALIZE.call(statement);
      return result;
    }
  }

  @Override
  public void close() {
    Sqlite.CLOSE_V2.call(handle);
  }
}
