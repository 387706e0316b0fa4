import io.tenure.api.*;

/** It tells its subscribers how many books it has, also when it is closed down. */
public final class Shelf extends DurableObject {
  public Shelf() { sql().migrate(1, "CREATE TABLE books (title TEXT)"); }

  public void add(String title) {
    sql().execute("INSERT INTO books VALUES (?)", title);
    emit(count());
  }

  public void close(boolean asksSql) {
    deleteObject();
    emit(asksSql ? count() : 0);
  }

  private long count() { return sql().queryFirst(Long.class, "SELECT count(*) FROM books").orElseThrow(); }

  @Override
  @Public(paths = "/count")
  protected WebResponse onRequest(WebRequest request) { return WebResponse.json(200, count()); }
}
