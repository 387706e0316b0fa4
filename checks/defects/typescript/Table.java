import io.tenure.api.*;

public final class Table extends DurableObject {
  public Table() { sql().migrate(1, "CREATE TABLE t (id INTEGER PRIMARY KEY, b TEXT)"); }
  public void add(int from) { for (int i = 0; i < 10; i++) sql().execute("INSERT OR REPLACE INTO t VALUES (?, ?)", from + i, "x".repeat(100_000)); }
  @ReadOnly public int length() { return sql().query(String.class, "SELECT b FROM t").stream().mapToInt(String::length).sum(); }
  public void rewrite(int mb, String digit) { String text = digit.repeat(100_000); for (int i = 0; i < 10 * mb; i++) sql().execute("INSERT OR REPLACE INTO t VALUES (?, ?)", i, text); }
}
