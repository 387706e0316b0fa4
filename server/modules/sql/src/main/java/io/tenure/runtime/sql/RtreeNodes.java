package io.tenure.runtime.sql;

import static io.tenure.runtime.sql.VirtualTables.quoted;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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

  private final VirtualTables.Query sql;
  private final Map<String, Integer> entryBytes = new HashMap<>();

  /** The nodes that have been written since they were last erased, by their table. */
  private final Map<String, Set<Long>> written = new HashMap<>();

  RtreeNodes(VirtualTables.Query sql) {
    this.sql = sql;
  }

  /** Finds the trees of the present schema, and returns whether there are any. */
  boolean watch() {
    entryBytes.clear();
    for (String table : VirtualTables.using("rtree(_i32)?", sql)) {
      // Beside the id and the coordinates it may have further columns, which are in this table.
      int further = columnsOf(table + "_rowid") - 2;
      int coordinates = columnsOf(table) - 1 - further;
      entryBytes.put(table + "_node", Long.BYTES + Float.BYTES * coordinates);
    }
    written.keySet().retainAll(entryBytes.keySet());
    return !entryBytes.isEmpty();
  }

  void noteWrite(String table, long row) {
    Set<Long> nodes = written.get(table);
    if (nodes != null) {
      nodes.add(row);
    }
  }

  private int columnsOf(String table) {
    return sql.apply("PRAGMA table_info(%s)".formatted(quoted(table)), Connection.NO_VALUES).size();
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
        String update = "UPDATE %s SET data = ? WHERE nodeno = ?".formatted(table);
        VirtualTables.changeShadowTable(handle, sql, update, erased, node);
      }
    }
  }

  private List<Long> allNodesOf(String table) {
    return sql.apply("SELECT nodeno FROM " + table, Connection.NO_VALUES).stream()
        .map(row -> (Long) row[0])
        .toList();
  }
}
