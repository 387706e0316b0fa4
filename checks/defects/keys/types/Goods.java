import io.tenure.api.*;

public final class Goods extends DurableObject {
  public Goods() {
    sql().migrate(1, "CREATE TABLE goods (state TEXT, price INTEGER, text TEXT)");
    /*second*/
  }

  public void fill() {
    sql().execute("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000) INSERT INTO goods SELECT 'aaaaaaaaaaaa', 2, hex(randomblob(1950)) FROM n");
  }

  public long mark(String state) { return sql().execute("UPDATE goods SET state = ?", state); }

  @ReadOnly
  public String summary() {
    return String.join(", ", sql().query(String.class, "SELECT count(*) || ' x ' || state || ' at ' || price FROM goods GROUP BY state, price"));
  }
}
