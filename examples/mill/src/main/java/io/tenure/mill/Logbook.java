package io.tenure.mill;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.List;

/**
 * A counter whose value is the sum of its rows in SQL. It also keeps the sum in a cell, and answers
 * -1 if the two differ, or if the database is not sound.
 */
public final class Logbook extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public Logbook() {
    sql()
        .migrate(
            1,
            """
            CREATE TABLE entries (id INTEGER PRIMARY KEY, amount INTEGER, filler BLOB);
            CREATE INDEX by_filler ON entries (filler);
            CREATE VIRTUAL TABLE words USING fts5(text);
            """);
  }

  public long add(long by) {
    long value = total.update(sum -> sum + by);
    sql().execute("INSERT INTO entries (amount, filler) VALUES (?, randomblob(100))", by);
    sql()
        .execute(
            "INSERT INTO words (rowid, text) VALUES (last_insert_rowid(), ?)", "entry " + value);
    return value % 20 != 0 || passesChecks() ? get() : -1;
  }

  @ReadOnly
  public long get() {
    String sum = "SELECT sum(amount) FROM words('entry') JOIN entries ON id = words.rowid";
    long value = sql().queryFirst(Long.class, sum).orElse(0L);
    return value == total.get() ? value : -1;
  }

  private boolean passesChecks() {
    sql().execute("INSERT INTO words (words) VALUES ('integrity-check')");
    return sql().query(String.class, "PRAGMA integrity_check").equals(List.of("ok"));
  }
}
