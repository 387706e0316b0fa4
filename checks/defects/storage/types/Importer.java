import io.tenure.api.*;

/** Stores rows that do not compress, with nine tenths of the bytes that an Archive would store. */
public final class Importer extends DurableObject {
  public Importer() {
    sql().migrate(1, "CREATE TABLE parts (id INTEGER PRIMARY KEY, content)");
  }

  public void store(String name, int count, int bytes) {
    sql().execute("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?)"
        + " INSERT INTO parts (content) SELECT randomblob(9000) FROM n", count * bytes / 10_000);
  }
}
