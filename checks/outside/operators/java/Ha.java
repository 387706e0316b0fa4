import io.tenure.api.*;

/** The type that an operator erases, deletes and imports. It keeps its words in a cell and in SQL, and features/imports.js judges it. */
public final class Ha extends DurableObject {
  private final Cell<String> words = cell("words", "");

  public Ha() { sql().migrate(1, "CREATE TABLE t (word TEXT)"); }

  public String add(String word) {
    words.set(words.get() + word);
    sql().execute("INSERT INTO t VALUES (?)", word);
    return get();
  }

  @ReadOnly
  public String get() {
    String rows = String.join("", sql().query(String.class, "SELECT word FROM t ORDER BY rowid"));
    return rows.equals(words.get()) ? rows : "the cell has " + words.get() + " and the table " + rows;
  }
}
