package io.tenure.runtime.sql;

import static java.util.stream.Collectors.joining;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Stands in front of those of SQLite's functions that are unsafe in some of its versions. The ones
 * that edit JSON recurse once for each part of a path, without a bound, and so overflow the stack.
 * The ones that format text give NULL instead of an error if the result is too long.
 *
 * <p>SQLite lets a function be replaced, but gives no way to call the one that it hides. So the
 * original runs on a second connection, which has no data.
 */
final class GuardedFunctions {
  private static final List<String> NAMES =
      List.of(
          "printf",
          "format",
          "json_set",
          "json_insert",
          "json_array_insert",
          "jsonb_set",
          "jsonb_insert",
          "jsonb_array_insert");

  private static final int MOST_PATH_PARTS = 1000;
  private static final int JSON_SUBTYPE = 'J';
  private static final int NULL = 5;
  private static final long UP_TO_A_ZERO_BYTE = -1;

  /** DETERMINISTIC and INNOCUOUS, so that indexes and generated columns may use them. */
  private static final int PURE = 0x800 | 0x200000;

  /** SUBTYPE and RESULT_SUBTYPE, by which JSON is told from text. */
  private static final int USES_SUBTYPES = 0x100000 | 0x1000000;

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
      int flags = PURE | (editsJson(name) ? USES_SUBTYPES : 0);
      Sqlite.createFunction(
          connection, name, /* parameters= */ -1, flags, NAMES.indexOf(name), CALLBACK);
    }
  }

  private static boolean editsJson(String name) {
    return name.startsWith("json");
  }

  private void answer(long context, String name, long[] arguments) {
    try {
      if (editsJson(name)) {
        editJson(context, name, arguments);
      } else {
        format(context, name, arguments);
      }
    } finally {
      if (prepared != 0) {
        Sqlite.RESET.call(prepared);
        Sqlite.CLEAR_BINDINGS.call(prepared);
      }
    }
  }

  private void editJson(long context, String name, long[] arguments) {
    for (int i = 1; i < arguments.length; i += 2) {
      if (partsOf(arguments[i]) > MOST_PATH_PARTS) {
        try (Arena arena = Arena.ofConfined()) {
          String reason = "a JSON path may have at most " + MOST_PATH_PARTS + " parts";
          Sqlite.RESULT_ERROR.call(
              context, arena.allocateFrom(reason).address(), UP_TO_A_ZERO_BYTE);
        }
        return;
      }
    }
    // Binding a value drops its subtype, and json() gives that back.
    String parameters =
        IntStream.range(0, arguments.length)
            .mapToObj(i -> i > 0 && i % 2 == 0 && isJsonText(arguments[i]) ? "json(?)" : "?")
            .collect(joining(","));
    if (evaluate(context, name + "(" + parameters + ")", arguments)) {
      giveResult(context);
    }
  }

  private static long partsOf(long path) {
    String text = Native.getString(Sqlite.VALUE_TEXT.call(path));
    return text.chars().filter(it -> it == '.' || it == '[').count();
  }

  private static boolean isJsonText(long value) {
    return (int) Sqlite.VALUE_SUBTYPE.call(value) == JSON_SUBTYPE
        && (int) Sqlite.VALUE_TYPE.call(value) == Statement.TEXT;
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
      giveResult(context);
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

  /** The copy keeps the value's subtype. */
  private void giveResult(long context) {
    Sqlite.RESULT_VALUE.call(context, Sqlite.COLUMN_VALUE.call(prepared, 0));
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
