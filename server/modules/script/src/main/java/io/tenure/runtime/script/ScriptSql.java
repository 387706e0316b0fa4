package io.tenure.runtime.script;

import io.tenure.runtime.scheduling.TurnThread;
import io.tenure.runtime.sql.ObjectSql;
import io.tenure.runtime.sql.SqlResult;
import java.util.Base64;

/** Serves a script's statements. A value travels as a letter for its kind, and then its text. */
final class ScriptSql {
  private ScriptSql() {}

  static void migrate(ObjectSql sql, Frame in) {
    var _ =
        in.flag() ? sql.migrateBreaking(in.count(), in.text()) : sql.migrate(in.count(), in.text());
  }

  static void savepoint(ObjectSql sql, Frame in) {
    sql.take(ObjectSql.SavepointStep.valueOf(in.text()));
  }

  static void run(ObjectSql sql, Frame in, Frame.Builder answer) {
    String statement = in.text();
    Object[] values = in.texts().stream().map(ScriptSql::valueOf).toArray();
    SqlResult result = sql.run(statement, values, in.count());
    TurnThread.beginExcuse();
    answer.add(result.changedRows()).add(result.columns().size());
    result.columns().forEach(answer::add);
    for (Object[] row : result.rows()) {
      for (Object value : row) {
        answer.add(textOf(value));
      }
    }
  }

  private static Object valueOf(String field) {
    String text = field.substring(1);
    return switch (field.charAt(0)) {
      case 'i' -> Long.valueOf(text);
      case 'd' -> Double.valueOf(text);
      case 's' -> text;
      case 'b' -> Base64.getDecoder().decode(text);
      default -> null;
    };
  }

  private static String textOf(Object value) {
    return switch (value) {
      case null -> "n";
      case Long number -> "i" + number;
      case Double number -> "d" + number;
      case byte[] bytes -> "b" + Base64.getEncoder().encodeToString(bytes);
      default -> "s" + value;
    };
  }
}
