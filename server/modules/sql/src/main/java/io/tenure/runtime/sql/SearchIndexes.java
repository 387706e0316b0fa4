package io.tenure.runtime.sql;

import static io.tenure.runtime.sql.VirtualTables.quoted;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Erases the words of deleted rows from the FTS5 indexes of one connection's database.
 *
 * <p>FTS5 deletes a row by adding its words once more, as tombstones. Both copies are live data to
 * the pages until they meet in a merge of the whole index. So a turn only notes that it has deleted
 * something, and a {@link Sweep} later makes such a merge, a few pages at a time.
 */
final class SearchIndexes {
  private static final int DELETE = 9;
  private static final int LEAVES_PER_TURN = 128;
  private static final int USUAL_READS_PER_TURN = 256;
  private static final long USUAL_USERMERGE = 4;

  private final VirtualTables.Query sql;
  private List<String> tables = List.of();

  /** The shadow tables that lose a row whenever an index loses words. */
  private final Set<String> rowTables = new HashSet<>();

  /** Those of the indexes that have no such table, so that any write may be a deletion. */
  private final Set<String> pageTables = new HashSet<>();

  private boolean mayHaveDeleted;

  SearchIndexes(VirtualTables.Query sql) {
    this.sql = sql;
  }

  /** Finds the indexes of the present schema, and returns whether there are any. */
  boolean watch() {
    tables = VirtualTables.using("fts5", sql);
    rowTables.clear();
    pageTables.clear();
    for (String table : tables) {
      if (exists(table + "_docsize")) {
        rowTables.add(table + "_docsize");
      } else {
        pageTables.add(table + "_data");
      }
    }
    return !tables.isEmpty();
  }

  private boolean exists(String table) {
    return !sql.run("SELECT 1 FROM sqlite_schema WHERE name = ?", table).isEmpty();
  }

  void noteWrite(String table, int action) {
    mayHaveDeleted |= (action == DELETE && rowTables.contains(table)) || pageTables.contains(table);
  }

  /** For the end of a transaction. Nothing has watched a table that is new or renamed in it. */
  void reportTo(Database database, boolean hasChangedSchema, boolean isMigration) {
    if (!tables.isEmpty()) {
      database.noteWriteBesideIndexes(mayHaveDeleted || hasChangedSchema, isMigration);
    }
    mayHaveDeleted = false;
  }

  /**
   * One turn's share of a pass, which returns whether more remains. No statement of the connection
   * may have used an index, since FTS5 would remember its structure.
   */
  boolean merge(long handle, boolean beginsPass, IntSupplier readPages) {
    boolean isMerging = false;
    int leaves = Math.ceilDiv(LEAVES_PER_TURN, Math.max(1, tables.size()));
    for (String table : tables) {
      IndexStructure structure = structureOf(table);
      if (beginsPass && !structure.isEmpty()) {
        String update = "UPDATE %s SET block = ? WHERE id = ?".formatted(quoted(table + "_data"));
        VirtualTables.changeShadowTable(
            handle, sql, update, structure.onOneLevel(), IndexStructure.ROW);
      } else if (!structure.isMerging()) {
        continue;
      }
      mergeSome(table, leaves, readPages);
      isMerging |= structureOf(table).isMerging();
    }
    return isMerging;
  }

  /**
   * FTS5 counts only the leaves that it writes, and reads any number of deleted words for each. So
   * this begins with the least step, and goes on only while few pages have been read.
   */
  private void mergeSome(String table, long leaves, IntSupplier readPages) {
    String select = "SELECT v FROM %s WHERE k = 'usermerge'".formatted(quoted(table + "_config"));
    Object chosen = sql.run(select).stream().map(row -> row[0]).findAny().orElse(USUAL_USERMERGE);
    // With a higher one, FTS5 would leave a level with few segments alone.
    command(table, "usermerge", 2L);
    long step = 1;
    do {
      command(table, "merge", step);
      step *= 2;
    } while (step < leaves
        && readPages.getAsInt() < USUAL_READS_PER_TURN
        && structureOf(table).isMerging());
    command(table, "usermerge", chosen);
  }

  private void command(String table, String name, Object value) {
    String insert = "INSERT INTO %1$s (%1$s, rank) VALUES (?, ?)".formatted(quoted(table));
    var _ = sql.run(insert, name, value);
  }

  private IndexStructure structureOf(String table) {
    String select = "SELECT block FROM %s WHERE id = ?".formatted(quoted(table + "_data"));
    return new IndexStructure((byte[]) sql.run(select, IndexStructure.ROW).getFirst()[0]);
  }
}
