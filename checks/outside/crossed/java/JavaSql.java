import io.tenure.api.*;
import java.util.List;

/** Keeps its entries in SQL and their hash in a cell, so a turn that saved only one of the two would show. */
public final class JavaSql extends JavaCells {
  public JavaSql() {
    for (int i = 0; i < Release.MIGRATIONS.size(); i++) {
      sql().migrate(i + 1, Release.MIGRATIONS.get(i));
    }
  }

  @Override
  protected void append(String entry) {
    sql().execute("INSERT INTO entries (entry) VALUES (?)", entry);
    if ((entry.hashCode() & 7) != 0) return;
    try {
      // The second row fails. That must undo the first row, and nothing else.
      sql().execute("INSERT INTO entries (entry) VALUES ('undone - - -'), (NULL)");
    } catch (SqlException e) {
      if (!e.isConstraintViolation()) throw e;
    }
  }

  @Override
  protected long count() {
    return sql().queryFirst(Long.class, "SELECT coalesce(max(n), 0) FROM entries").orElseThrow();
  }

  @Override
  protected List<String> range(long from, long to) {
    return sql().query(String.class, "SELECT entry FROM entries WHERE n > ? AND n <= ? ORDER BY n", from, to);
  }

  /** Now and then the ballast takes dozens of pages, which the next one frees. */
  @Override
  protected void setBallast(String pad) {
    sql().execute("REPLACE INTO ballast (id, pad) VALUES (1, ?)", pad.repeat(pad.length() % 16 == 0 ? 200 : 1));
  }
}
