package stored;

import io.tenure.api.*;
import java.util.List;

/** A database with an index, a full-text table, long rows and free pages. */
public final class Library extends DurableObject {
  public Library() {
    sql()
        .migrate(1, "CREATE TABLE books (id INTEGER PRIMARY KEY, title TEXT NOT NULL DEFAULT 'no  title', body TEXT) STRICT")
        .migrate(2, "CREATE INDEX by_title ON books (title);\n  CREATE VIRTUAL TABLE titles USING fts5(title)");
  }

  public long add(int books) {
    for (int i = 0; i < books; i++) {
      sql().execute("INSERT INTO books (title, body) VALUES (?, ?)", "volume " + i, ("é" + i).repeat(i % 20 == 0 ? 3000 : 20));
      sql().execute("INSERT INTO titles VALUES (?)", "volume " + i);
    }
    return sql().query(Long.class, "SELECT count(*) FROM books").getFirst();
  }

  public void weed() {
    sql().execute("DELETE FROM books WHERE id % 3 = 0");
  }

  @ReadOnly
  public List<Integer> digest() {
    return List.of(
        sql().query(String.class, "SELECT id || title || body FROM books ORDER BY title, id").hashCode(),
        sql().query(String.class, "SELECT title FROM titles WHERE titles MATCH '7*' ORDER BY rowid").hashCode());
  }
}
