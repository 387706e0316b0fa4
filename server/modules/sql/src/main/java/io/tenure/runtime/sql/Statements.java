package io.tenure.runtime.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.SqlException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Prepares one connection's statements, and keeps the recent ones. */
final class Statements {
  private static final int MOST_KEPT = 64;
  private static final Pattern NO_STATEMENT =
      Pattern.compile("(?:[\\s;]++|--[^\\n]*+|/\\*.*?(?:\\*/|\\z))*+", Pattern.DOTALL);

  private final Connection connection;
  private final LinkedHashMap<String, Statement> kept =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  Statements(Connection connection) {
    this.connection = connection;
  }

  /** Has the runner run each statement of the text in turn, and returns the last result. */
  SqlResult run(String text, boolean mayBeSeveral, Function<Statement, SqlResult> runner) {
    Statement known = kept.get(text);
    if (known != null) {
      return runner.apply(known);
    } else if (text.indexOf(0) >= 0 || !Statement.isWellFormed(text)) {
      throw new SqlException(
          "it has a NUL character, or half of a surrogate pair", text, Sqlite.MISUSE);
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment utf8 = arena.allocateFrom(text);
      long handleOut = arena.allocate(2 * Long.BYTES, Long.BYTES).address();
      long tailOut = handleOut + Long.BYTES;
      long next = utf8.address();
      for (int start = 0; ; ) {
        long code = Sqlite.PREPARE_V3.call(connection.handle(), next, -1, 0, handleOut, tailOut);
        long handle = Native.getLong(handleOut);
        if (handle == 0) {
          connection.check(code, text.substring(start));
          throw new SqlException("there is no statement", text, Sqlite.MISUSE);
        }
        long tail = Native.getLong(tailOut);
        String own = new String(Native.getBytes(next, (int) (tail - next)), UTF_8);
        var statement = new Statement(connection, handle, own);
        int end = start + own.length();
        boolean isLast = NO_STATEMENT.matcher(text).region(end, text.length()).matches();
        if (start == 0 && isLast && (connection.isTrusted() || !statement.doesNothing())) {
          keep(text, statement);
          return runner.apply(statement);
        }
        try {
          if (!mayBeSeveral && !isLast) {
            throw new SqlException(
                "only an execute without values may have several statements", text, Sqlite.MISUSE);
          }
          SqlResult result = runner.apply(statement);
          if (isLast) {
            return result;
          }
        } finally {
          statement.close();
        }
        start = end;
        next = tail;
      }
    }
  }

  private void keep(String text, Statement statement) {
    kept.put(text, statement);
    if (kept.size() > MOST_KEPT) {
      kept.pollFirstEntry().getValue().close();
    }
  }

  void closeAll() {
    kept.values().forEach(Statement::close);
    kept.clear();
  }
}
