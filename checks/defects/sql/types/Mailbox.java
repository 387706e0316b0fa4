import io.tenure.api.*;
import java.util.List;

/** Mails, each with a state of eight letters. */
public final class Mailbox extends DurableObject {
  public Mailbox() {
    sql().migrate(1, "CREATE TABLE mails (id INTEGER PRIMARY KEY, state TEXT, body TEXT)");
  }

  public void fill(int count, int bytes) {
    for (int i = 0; i < count; i++) sql().execute("INSERT INTO mails (state, body) VALUES ('received', hex(randomblob(?)))", bytes / 2);
  }

  public long mark(String state) { return sql().execute("UPDATE mails SET state = ?", state); }

  public long markAll(List<String> names, String state) {
    long changed = 0;
    for (String name : names) changed += object(Mailbox.class, name).call(Mailbox::mark, state);
    return changed;
  }

  public void markAndAdd(String name, String state) {
    object(Mailbox.class, name).call(Mailbox::mark, state);
    object(Mailbox.class, name).call(Mailbox::fill, 1, 1_000_000);
  }

  public long run(String statement) { return sql().execute(statement); }
}
