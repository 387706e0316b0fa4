package io.tenure.runtime.sql;

import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/** What the erasing of R*Trees and of FTS5's indexes has in common. */
final class VirtualTables {
  /** Runs a statement of Tenure's own, and gives its rows. */
  interface Query extends BiFunction<String, Object[], List<Object[]>> {
    default List<Object[]> run(String text, Object... values) {
      return apply(text, values);
    }
  }

  private static final long NOTE_WRITE =
      Native.pointerTo(
          (_, action, _, table, row, _) -> {
            Visit visit = Visit.current();
            try {
              String name = Native.getString(table);
              visit.connection().rtrees.noteWrite(name, row);
              visit.connection().searches.noteWrite(name, (int) action);
            } catch (Throwable thrown) {
              visit.fail(thrown);
            }
            return 0;
          });

  private VirtualTables() {}

  /** A connection that does not watch pays nothing for a write. */
  static void watchWrites(long handle, boolean watches) {
    Sqlite.UPDATE_HOOK.call(handle, watches ? NOTE_WRITE : 0, 0);
  }

  /** The names of those whose module matches the regular expression. */
  static List<String> using(String module, Query sql) {
    Pattern token = Pattern.compile("(?i)\\W?" + module + "\\W?");
    return sql
        .run("SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0")
        .stream()
        .filter(table -> uses(token, (String) table[1]))
        .map(table -> (String) table[0])
        .toList();
  }

  private static boolean uses(Pattern module, String definition) {
    return Tokens.of(definition)
        .filter(token -> !Tokens.isComment(token))
        .dropWhile(token -> !token.equalsIgnoreCase("USING"))
        .skip(1)
        .limit(1)
        .anyMatch(module.asMatchPredicate());
  }

  static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Runs a statement that changes a table in which a virtual one keeps its data. */
  static void changeShadowTable(long handle, Query sql, String text, Object... values) {
    ConnectionSetup.protectShadowTables(handle, false);
    try {
      var _ = sql.run(text, values);
    } finally {
      ConnectionSetup.protectShadowTables(handle, true);
    }
  }
}
