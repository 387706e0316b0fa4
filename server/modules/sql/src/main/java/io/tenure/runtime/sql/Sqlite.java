package io.tenure.runtime.sql;

import static io.tenure.runtime.sql.SqliteLibrary.function;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tenure.runtime.Violation;
import io.tenure.runtime.sql.Native.Function;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * SQLite's C interface, under its own names. The first use sets the library up for this process.
 */
final class Sqlite {
  static final int OK = 0;
  static final int IOERR = 10;
  static final int CORRUPT = 11;
  static final int NOTFOUND = 12;
  static final int CANTOPEN = 14;
  static final int TOOBIG = 18;
  static final int MISMATCH = 20;
  static final int MISUSE = 21;
  static final int ROW = 100;
  static final int DONE = 101;
  static final int CONSTRAINT_DATATYPE = 3091;
  static final int IOERR_SHORT_READ = 522;

  static final Function BIND_BLOB = function("bind_blob");
  static final Function BIND_INT64 = function("bind_int64");
  static final Function BIND_PARAMETER_COUNT = function("bind_parameter_count");
  static final Function BIND_TEXT = function("bind_text");
  static final Function BIND_VALUE = function("bind_value");
  static final Function CHANGES64 = function("changes64");
  static final Function CLEAR_BINDINGS = function("clear_bindings");
  static final Function CLOSE_V2 = function("close_v2");
  static final Function COLUMN_BLOB = function("column_blob");
  static final Function COLUMN_BYTES = function("column_bytes");
  static final Function COLUMN_COUNT = function("column_count");
  static final Function COLUMN_INT64 = function("column_int64");
  static final Function COLUMN_NAME = function("column_name");
  static final Function COLUMN_TYPE = function("column_type");
  static final Function COLUMN_VALUE = function("column_value");
  static final Function DB_CONFIG = function("db_config");
  static final Function DROP_MODULES = function("drop_modules");
  static final Function ERRMSG = function("errmsg");
  static final Function EXTENDED_ERRCODE = function("extended_errcode");
  static final Function FINALIZE = function("finalize");
  static final Function GET_AUTOCOMMIT = function("get_autocommit");
  static final Function LIMIT = function("limit");
  static final Function OPEN_V2 = function("open_v2");
  static final Function PREPARE_V3 = function("prepare_v3");
  static final Function PROGRESS_HANDLER = function("progress_handler");
  static final Function RESET = function("reset");
  static final Function SET_AUTHORIZER = function("set_authorizer");
  static final Function SET_LAST_INSERT_ROWID = function("set_last_insert_rowid");
  static final Function STEP = function("step");
  static final Function STMT_READONLY = function("stmt_readonly");
  static final Function STMT_STATUS = function("stmt_status");
  static final Function RESULT_ERROR = function("result_error");
  static final Function RESULT_ERROR_CODE = function("result_error_code");
  static final Function RESULT_VALUE = function("result_value");
  static final Function TOTAL_CHANGES64 = function("total_changes64");
  static final Function TXN_STATE = function("txn_state");
  static final Function UPDATE_HOOK = function("update_hook");
  static final Function USER_DATA = function("user_data");
  static final Function VALUE_TYPE = function("value_type");

  private static final int CONFIG_MALLOC = 4;
  private static final int CONFIG_MEMSTATUS = 9;
  private static final MethodHandle BIND_DOUBLE =
      Native.LINKER.downcallHandle(
          function("bind_double").code(),
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_DOUBLE));
  private static final MethodHandle CREATE_FUNCTION =
      Native.LINKER.downcallHandle(
          function("create_function").code(),
          FunctionDescriptor.of(
              JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG,
              JAVA_LONG));
  private static final MethodHandle COLUMN_DOUBLE =
      Native.LINKER.downcallHandle(
          function("column_double").code(),
          FunctionDescriptor.of(JAVA_DOUBLE, JAVA_LONG, JAVA_INT));

  static {
    Function config = function("config");
    // SQLite's own count of memory would take one lock for the whole process.
    if ((int) config.callVariadic(1, CONFIG_MEMSTATUS, 0, 0, 0) != OK
        || (int) config.callVariadic(1, CONFIG_MALLOC, Allocator.methods(), 0, 0) != OK
        || (int) function("vfs_register").call(Vfs.struct(), 0) != OK) {
      throw new IllegalStateException("something else in this process already uses libsqlite3");
    }
  }

  private Sqlite() {}

  /**
   * Gives a connection a SQL function, which hides a built-in one of that name.
   *
   * @param parameters how many it takes, or -1 for any number
   */
  static void createFunction(
      long connection, String name, int parameters, int flags, long userData, long callback) {
    int utf8 = 1;
    int code;
    try (Arena arena = Arena.ofConfined()) {
      long text = arena.allocateFrom(name).address();
      code =
          (int)
              CREATE_FUNCTION.invokeExact(
                  connection, text, parameters, flags | utf8, userData, callback, 0L, 0L);
    } catch (Throwable thrown) {
      throw Native.unchecked(thrown);
    }
    if (code != OK) {
      throw new Violation("SQLite has no memory for a connection");
    }
  }

  static int bindDouble(long statement, int index, double value) {
    try {
      return (int) BIND_DOUBLE.invokeExact(statement, index, value);
    } catch (Throwable thrown) {
      throw Native.unchecked(thrown);
    }
  }

  static double columnDouble(long statement, int index) {
    try {
      return (double) COLUMN_DOUBLE.invokeExact(statement, index);
    } catch (Throwable thrown) {
      throw Native.unchecked(thrown);
    }
  }
}
