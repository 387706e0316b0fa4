package io.tenure.runtime.sql;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/**
 * Erases deleted entries from the R*Trees of one connection's database.
 *
 * <p>A tree's node is a blob of a fixed size in an ordinary table. It has a count of entries, and
 * keeps whatever was once behind the last of them. That is live data to the pages, so it is
 * overwritten with zeros before the transaction ends.
 */
final class RtreeNodes {
  private static final int COUNT_OFFSET = 2;
  private static final int HEADER_BYTES = 4;

  private static final String VIRTUAL_TABLES =
      "SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND rootpage = 0";
  private static final Pattern MODULE = Pattern.compile("(?i)\\W?rtree(_i32)?\\W?");

  private static final long NOTE_WRITE =
      Native.pointerTo(
          (_, _, _, table, row, _) -> {
            Visit visit = Visit.current();
            try {
              Set<Long> nodes = visit.connection().rtrees.written.get(Native.getString(table));
              if (nodes != null) {
                nodes.add(row);
              }
            } catch (Throwable thrown) {
              visit.fail(thrown);
            }
            return 0;
          });

  private final BiFunction<String, Object[], List<Object[]>> sql;
  private final Map<String, Integer> entryBytes = new HashMap<>();

  /** The nodes that have been written since they were last erased, by their table. */
  private final Map<String, Set<Long>> written = new HashMap<>();

  RtreeNodes(BiFunction<String, Object[], List<Object[]>> sql) {
    this.sql = sql;
  }

  /** Finds the trees of the present schema. A connection without any pays nothing for a write. */
  void watch(long handle) {
    entryBytes.clear();
    for (Object[] table : sql.apply(VIRTUAL_TABLES, Connection.NO_VALUES)) {
      if (isTree((String) table[1])) {
        // Beside the id and the coordinates it may have further columns, which are in this table.
        int further = columnsOf(table[0] + "_rowid") - 2;
        int coordinates = columnsOf((String) table[0]) - 1 - further;
        entryBytes.put(table[0] + "_node", Long.BYTES + Float.BYTES * coordinates);
      }
    }
    written.keySet().retainAll(entryBytes.keySet());
    Sqlite.UPDATE_HOOK.call(handle, entryBytes.isEmpty() ? 0 : NOTE_WRITE, 0);
  }

  private static boolean isTree(String definition) {
    return Tokens.of(definition)
        .filter(token -> !Tokens.isComment(token))
        .dropWhile(token -> !token.equalsIgnoreCase("USING"))
        .skip(1)
        .limit(1)
        .anyMatch(MODULE.asMatchPredicate());
  }

  private int columnsOf(String table) {
    return sql.apply("PRAGMA table_info(%s)".formatted(quoted(table)), Connection.NO_VALUES).size();
  }

  private static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** For a connection that has written nothing yet. */
  void takeAllForErased() {
    entryBytes.keySet().forEach(table -> written.put(table, new HashSet<>()));
  }

  /** Erases the nodes that were written, and all those of a tree that is new or renamed. */
  void erase(long handle) {
    entryBytes.forEach(
        (table, bytes) -> {
          String quoted = quoted(table);
          List<Long> nodes =
              written.containsKey(table) ? List.copyOf(written.get(table)) : allNodesOf(quoted);
          nodes.forEach(node -> erase(handle, quoted, node, bytes));
          written.put(table, new HashSet<>());
        });
  }

  private void erase(long handle, String table, long node, int bytesPerEntry) {
    String select = "SELECT data FROM %s WHERE nodeno = ?".formatted(table);
    for (Object[] row : sql.apply(select, new Object[] {node})) {
      byte[] data = (byte[]) row[0];
      int end = HEADER_BYTES + ByteBuffer.wrap(data).getChar(COUNT_OFFSET) * bytesPerEntry;
      byte[] erased = Arrays.copyOf(Arrays.copyOf(data, end), data.length);
      if (!Arrays.equals(data, erased)) {
        ConnectionSetup.protectShadowTables(handle, false);
        try {
          String update = "UPDATE %s SET data = ? WHERE nodeno = ?".formatted(table);
          var _ = sql.apply(update, new Object[] {erased, node});
        } finally {
          ConnectionSetup.protectShadowTables(handle, true);
        }
      }
    }
  }

  private List<Long> allNodesOf(String table) {
    return sql.apply("SELECT nodeno FROM " + table, Connection.NO_VALUES).stream()
        .map(row -> (Long) row[0])
        .toList();
  }
}
