import io.tenure.api.*;

public final class Articles extends DurableObject {
  public Articles() { sql().migrate(1, "CREATE TABLE articles (id INTEGER PRIMARY KEY, body TEXT)"); }
  public void add(String body, int copies) { sql().execute("WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < ?) INSERT INTO articles (body) SELECT ? FROM c", copies, body); }
  @ReadOnly public int letters() { return sql().query(String.class, "SELECT body FROM articles").stream().mapToInt(String::length).sum(); }
}
