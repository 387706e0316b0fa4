import io.tenure.api.*;
import java.util.List;

public final class Document extends DurableObject {
  public Document() { sql().migrate(1, "CREATE TABLE doc (body BLOB); INSERT INTO doc VALUES (jsonb('{}'))"); }

  /** JSON Patch's "copy". */
  public void copy(String from, String to) { sql().execute("UPDATE doc SET body = jsonb_set(body, ?, jsonb_extract(body, ?))", to, from); }

  @ReadOnly
  public List<String> typeAt(String path) { return sql().query(String.class, "SELECT json_type(body, ?) FROM doc", path); }
}
