import io.tenure.api.*;

public final class Club extends DurableObject {
  private final Cell<String> title = cell("title", "");

  public Club() {
    sql().migrate(1, """
        CREATE TABLE settings (invitation TEXT NOT NULL, founded TEXT NOT NULL);
        INSERT INTO settings VALUES (hex(randomblob(8)), strftime('%Y-%m-%d %H:%M:%f', 'now'));
        CREATE TABLE members (name TEXT)""");
  }

  public void rename(String to) {
    title.set(to);
  }

  @ReadOnly
  public String invitation() {
    return sql().queryFirst(String.class, "SELECT invitation FROM settings").orElseThrow();
  }

  public void addFounder(String name) {
    sql().execute("INSERT INTO members VALUES (?)", name);
  }

  public void join(String name, String code) {
    if (!code.equals(invitation())) throw new Rejected("that is not the invitation");
    addFounder(name);
  }
}
