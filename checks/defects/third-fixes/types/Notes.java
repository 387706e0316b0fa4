import io.tenure.api.*;
import java.util.List;

public final class Notes extends DurableObject {
  public Notes() { sql().migrate(1, "CREATE VIRTUAL TABLE notes USING fts5(text)"); }

  public void add(long id, String text) { sql().execute("INSERT INTO notes (rowid, text) VALUES (?, ?)", id, text); }

  public void remove(long id) { sql().execute("DELETE FROM notes WHERE rowid = ?", id); }

  /** Whether the stored index has these letters. */
  @ReadOnly
  public boolean stores(String letters) {
    return !sql().query(Long.class, "SELECT id FROM notes_data WHERE instr(block, CAST(? AS BLOB))", letters).isEmpty();
  }
}
