package io.tenure.runtime.sql;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Stands in front of SQLite's functions that format text. In some of its versions they give NULL
 * instead of an error if the result is too long.
 *
 * <p>SQLite lets a function be replaced, but gives no way to call the one that it hides. So the
 * original runs on a second connection, which has no data.
 */
final class GuardedFunctions {
  private static final List<String> NAMES = List.of("printf", "format");
  private static final int NULL = 5;
  private static final long UP_TO_A_ZERO_BYTE = -1;

  /** DETERMINISTIC and INNOCUOUS, so that indexes and generated columns may use them. */
  private static final int PURE = 0x800 | 0x200000;

  private static final long CALLBACK =
      Native.pointerTo(
          (context, count, values, _, _, _) -> {
            Visit visit = Visit.current();
            try {
              long[] arguments =
                  IntStream.range(0, (int) count)
                      .mapToLong(i -> Native.getLong(values + (long) i * Long.BYTES))
                      .toArray();
              String name = NAMES.get((int) Sqlite.USER_DATA.call(context));
              visit.connection().functions.answer(context, name, arguments);
            } catch (Throwable thrown) {
              visit.fail(thrown);
              Sqlite.RESULT_ERROR_CODE.call(context, Sqlite.IOERR);
            }
            return 0;
          });

  /** Those of {@link #NAMES} that the library has. Null until a connection has asked. */
  private static volatile List<String> present;

  /** The second connection, or 0 until it is needed. */
  private long handle;

  private String preparedText = "";
  private long prepared;

  void installIn(long connection) {
    if (present == null) {
      present = NAMES.stream().filter(it -> prepare(it + "(NULL)") == Sqlite.OK).toList();
    }
    for (String name : present) {
      Sqlite.createFunction(
          connection, name, /* parameters= */ -1, PURE, NAMES.indexOf(name), CALLBACK);
    }
  }

  private void answer(long context, String name, long[] arguments) {
    try {
      format(context, name, arguments);
    } finally {
      if (prepared != 0) {
        Sqlite.RESET.call(prepared);
        Sqlite.CLEAR_BINDINGS.call(prepared);
      }
    }
  }

  private void format(long context, String name, long[] arguments) {
    if (arguments.length == 0 || (int) Sqlite.VALUE_TYPE.call(arguments[0]) == NULL) {
      return;
    }
    String rest = ",?".repeat(arguments.length - 1) + ")";
    if (!evaluate(context, name + "(?" + rest, arguments)) {
      return;
    }
    // An empty result can be NULL too. One that begins with a letter is NULL only if too long.
    if (!isResultNull()) {
      Sqlite.RESULT_VALUE.call(context, Sqlite.COLUMN_VALUE.call(prepared, 0));
    } else if (evaluate(context, name + "('x' || ?" + rest, arguments) && isResultNull()) {
      Sqlite.RESULT_ERROR_CODE.call(context, Sqlite.TOOBIG);
    }
  }

  /** Returns false if the expression has failed, and its error has been passed on. */
  private boolean evaluate(long context, String expression, long[] arguments) {
    int code = prepare(expression);
    for (int i = 0; i < arguments.length && code == Sqlite.OK; i++) {
      code = (int) Sqlite.BIND_VALUE.call(prepared, i + 1L, arguments[i]);
    }
    code = code == Sqlite.OK ? (int) Sqlite.STEP.call(prepared) : code;
    if (code != Sqlite.ROW) {
      Sqlite.RESULT_ERROR.call(context, Sqlite.ERRMSG.call(handle), UP_TO_A_ZERO_BYTE);
      Sqlite.RESULT_ERROR_CODE.call(context, code);
    }
    return code == Sqlite.ROW;
  }

  private boolean isResultNull() {
    return (int) Sqlite.COLUMN_TYPE.call(prepared, 0) == NULL;
  }

  private int prepare(String expression) {
    if (prepared != 0 && expression.equals(preparedText)) {
      Sqlite.RESET.call(prepared);
      return Sqlite.OK;
    }
    try (Arena arena = Arena.ofConfined()) {
      long out = arena.allocate(Long.BYTES, Long.BYTES).address();
      if (handle == 0) {
        long name = arena.allocateFrom(":memory:").address();
        Sqlite.OPEN_V2.call(name, out, Connection.OPEN_FLAGS, Vfs.NAME);
        handle = Native.getLong(out);
        Visit.current().throwIfFailed();
        ConnectionSetup.setLimits(handle);
      }
      Sqlite.FINALIZE.call(prepared);
      prepared = 0;
      long text = arena.allocateFrom("SELECT " + expression).address();
      int code = (int) Sqlite.PREPARE_V3.call(handle, text, -1, 0, out, 0);
      prepared = Native.getLong(out);
      preparedText = expression;
      Visit.current().throwIfFailed();
      return code;
    }
  }

  void close() {
    Sqlite.FINALIZE.call(prepared);
    prepared = 0;
    Sqlite.CLOSE_V2.call(handle);
    handle = 0;
  }
}
