import io.tenure.api.*;
import java.util.Random;

public final class Mailbox extends DurableObject {
  public Mailbox() { sql().migrate(1, "CREATE VIRTUAL TABLE mail USING fts5(text)"); }

  /** Each row has 100 words, out of 50,000. */
  public void fill(int from, int rows) {
    var random = new Random(from);
    var json = new StringBuilder("[");
    for (int row = 0; row < rows; row++) {
      json.append(row > 0 ? ",\"" : "\"");
      for (int word = 0; word < 100; word++) {
        json.append(Long.toString((random.nextInt(50_000) * 0x9E3779B97F4A7C15L) >>> 24, 36)).append(' ');
      }
      json.append('"');
    }
    sql().execute("INSERT INTO mail (rowid, text) SELECT ? + key, value FROM json_each(?)", from, json.append(']').toString());
  }

  public void stopAutomerge() { sql().execute("INSERT INTO mail (mail, rank) VALUES ('automerge', 0)"); }

  public void remove(int from, int rows) { sql().execute("DELETE FROM mail WHERE rowid >= ? AND rowid < ?", from, from + rows); }

  @ReadOnly
  public long indexPages() { return sql().query(Long.class, "SELECT count(*) FROM mail_idx").getFirst(); }
}
