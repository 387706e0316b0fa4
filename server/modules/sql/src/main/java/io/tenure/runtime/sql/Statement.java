package io.tenure.runtime.sql;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.api.SqlException;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;
import java.lang.foreign.Arena;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A prepared statement. It is used only during a {@link Visit} of its connection. */
final class Statement {
  private static final int INTEGER = 1;
  private static final int FLOAT = 2;
  private static final int TEXT = 3;
  private static final int BLOB = 4;
  private static final int STATUS_REPREPARE = 5;
  private static final int MOST_RESULT_BYTES = 2 * Limits.RESULT_BYTES;
  private static final int VALUE_OVERHEAD_BYTES = 24;

  final boolean isReadOnly;
  final boolean altersTable;
  final boolean changesSchema;

  /** Whether it sets a savepoint, releases one, or rolls back to one. */
  final boolean usesSavepoint;

  final boolean rollsBack;
  final String text;

  private final Connection connection;
  private final long handle;
  private final int parameters;
  private List<String> columns;

  /** SQLite prepares a statement again when the schema changes, and its columns may then differ. */
  private int preparations = -1;

  private long resultBytes;
  private boolean hasInvalidText;

  Statement(Connection connection, long handle, String text) {
    this.connection = connection;
    this.handle = handle;
    this.text = text;
    this.isReadOnly = (int) Sqlite.STMT_READONLY.call(handle) != 0;
    String verb =
        isReadOnly && hasColumns()
            ? ""
            : Tokens.of(text)
                .filter(token -> !Tokens.isComment(token) && !token.equals(";"))
                .findFirst()
                .orElse("");
    this.altersTable = verb.equalsIgnoreCase("ALTER");
    this.changesSchema =
        !isReadOnly
            && (altersTable || verb.equalsIgnoreCase("CREATE") || verb.equalsIgnoreCase("DROP"));
    this.rollsBack = verb.equalsIgnoreCase("ROLLBACK");
    this.usesSavepoint =
        rollsBack || verb.equalsIgnoreCase("SAVEPOINT") || verb.equalsIgnoreCase("RELEASE");
    this.parameters = (int) Sqlite.BIND_PARAMETER_COUNT.call(handle);
  }

  /** A statement that writes, or of which no row is wanted, runs to its end. */
  SqlResult run(Object[] values, int mostRows) {
    if (values.length != parameters) {
      throw new SqlException(
          "it has %d parameters, but got %d values".formatted(parameters, values.length),
          text,
          Sqlite.MISUSE);
    }
    try (Arena arena = Arena.ofConfined()) {
      try {
        for (int i = 0; i < values.length; i++) {
          connection.check(bind(i + 1, values[i], arena), text);
        }
        return collect(mostRows);
      } finally {
        Sqlite.RESET.call(handle);
        Sqlite.CLEAR_BINDINGS.call(handle);
      }
    }
  }

  /**
   * Such as DROP TRIGGER IF EXISTS without that trigger. Under another schema it may write, so it
   * cannot be kept.
   */
  boolean doesNothing() {
    return isReadOnly && !usesSavepoint && !hasColumns();
  }

  private boolean hasColumns() {
    return (int) Sqlite.COLUMN_COUNT.call(handle) != 0;
  }

  void close() {
    Sqlite.FINALIZE.call(handle);
  }

  private long bind(int index, Object value, Arena arena) {
    return switch (value) {
      case null -> Sqlite.OK;
      case Long number -> Sqlite.BIND_INT64.call(handle, index, number);
      case Double number when number.isNaN() ->
          throw unfit(index, "is NaN, which SQLite would store as NULL");
      case Double number -> Sqlite.bindDouble(handle, index, number);
      case String string when !isWellFormed(string) ->
          throw unfit(index, "has half of a surrogate pair");
      case String string -> bindBytes(Sqlite.BIND_TEXT, index, string.getBytes(UTF_8), arena);
      case byte[] bytes -> bindBytes(Sqlite.BIND_BLOB, index, bytes, arena);
      case Instant _, LocalDate _ ->
          throw unfit(index, "is outside the years 0 to 9999, and so would not sort by time");
      default ->
          throw unfit(index, "is a " + value.getClass().getName() + ", which SQL cannot hold");
    };
  }

  private long bindBytes(Native.Function function, int index, byte[] bytes, Arena arena) {
    if (bytes.length > Limits.VALUE_BYTES) {
      throw new SqlException(
          "value %d is larger than %d MiB".formatted(index, Limits.VALUE_BYTES >> 20),
          text,
          Sqlite.TOOBIG);
    }
    // A null pointer would bind NULL.
    long address = arena.allocateFrom(JAVA_BYTE, bytes.length == 0 ? new byte[1] : bytes).address();
    return function.call(handle, index, address, bytes.length, 0, 0);
  }

  private SqlException unfit(int index, String why) {
    return new SqlException("value " + index + " " + why, text, Sqlite.MISMATCH);
  }

  static boolean isWellFormed(String string) {
    for (int i = 0; i < string.length(); i++) {
      if (Character.isSurrogate(string.charAt(i))) {
        return UTF_8.newEncoder().canEncode(string);
      }
    }
    return true;
  }

  private SqlResult collect(int mostRows) {
    long changesBefore = isReadOnly ? 0 : connection.totalChanges();
    List<Object[]> rows = new ArrayList<>();
    resultBytes = 0;
    hasInvalidText = false;
    boolean hasRow = step();
    readColumnNames();
    LongConsumer roomTaker = connection.roomTaker();
    if (roomTaker == null) {
      // These rows take no room, so only the watchdog bounds them.
      TurnThread.endExcuse();
    }
    for (; hasRow && rows.size() < mostRows; hasRow = step()) {
      var row = new Object[columns.size()];
      for (int i = 0; i < row.length; i++) {
        row[i] = valueAt(i);
        if (roomTaker != null) {
          roomTaker.accept(resultBytes);
        }
      }
      rows.add(row);
    }
    boolean isCutShort = hasRow;
    while (hasRow && (!isReadOnly || mostRows == 0)) {
      hasRow = step();
    }
    if (hasInvalidText) {
      String reason = "a text in its result is not UTF-8; cast it to BLOB";
      // A write has finished by now, and only the failure of its turn can undo it.
      throw isReadOnly ? new SqlException(reason, text, Sqlite.MISMATCH) : new Violation(reason);
    }
    return new SqlResult(
        columns,
        rows,
        !isReadOnly,
        isReadOnly ? 0 : connection.changesSince(changesBefore),
        isCutShort);
  }

  private boolean step() {
    int code = (int) Sqlite.STEP.call(handle);
    connection.check(code == Sqlite.ROW || code == Sqlite.DONE ? Sqlite.OK : code, text);
    return code == Sqlite.ROW;
  }

  private void readColumnNames() {
    int count = (int) Sqlite.STMT_STATUS.call(handle, STATUS_REPREPARE, 0);
    if (count != preparations) {
      preparations = count;
      columns =
          IntStream.range(0, (int) Sqlite.COLUMN_COUNT.call(handle))
              .mapToObj(i -> Native.getString(Sqlite.COLUMN_NAME.call(handle, i)))
              .toList();
    }
  }

  private Object valueAt(int column) {
    resultBytes += VALUE_OVERHEAD_BYTES;
    if (resultBytes > MOST_RESULT_BYTES) {
      throw new Violation(
          "a query may give at most " + (MOST_RESULT_BYTES >> 20) + " MiB, so read it in pages");
    }
    return switch ((int) Sqlite.COLUMN_TYPE.call(handle, column)) {
      case INTEGER -> Sqlite.COLUMN_INT64.call(handle, column);
      case FLOAT -> Sqlite.columnDouble(handle, column);
      case TEXT -> {
        byte[] bytes = bytesAt(column);
        hasInvalidText |= !UnsafeByteOperations.unsafeWrap(bytes).isValidUtf8();
        yield new String(bytes, UTF_8);
      }
      case BLOB -> bytesAt(column);
      default -> null;
    };
  }

  private byte[] bytesAt(int column) {
    long address = Sqlite.COLUMN_BLOB.call(handle, column);
    int length = address == 0 ? 0 : (int) Sqlite.COLUMN_BYTES.call(handle, column);
    resultBytes += length;
    return Native.getBytes(address, length);
  }
}
