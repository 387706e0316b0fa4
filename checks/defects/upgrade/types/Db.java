import io.tenure.api.*;
import java.util.*;

public final class Db extends DurableObject {
  public Db() {
    sql().migrate(1, """
      CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT, s TEXT DEFAULT "open" CHECK (s IN ("open", "done")), body TEXT, j TEXT DEFAULT '{}',
        code TEXT AS (printf("T-%05d", length(body))) STORED, v TEXT AS (json_set(j, "$.n", json_array(id))));
      CREATE INDEX p ON t (body) WHERE s = "open"; CREATE INDEX e ON t (printf('%s', body), format('%.2f', id), json_insert(j, '$.x', j -> '$.a'));
      CREATE VIRTUAL TABLE f USING fts5(body, content="t", content_rowid="id", tokenize="porter unicode61", prefix="2 3");
      CREATE VIRTUAL TABLE fv USING fts5vocab(f, "row"); CREATE VIRTUAL TABLE r USING rtree(id, x0, x1, +name); CREATE VIRTUAL TABLE g USING fts5(body);
      CREATE TRIGGER ti AFTER INSERT ON t BEGIN INSERT INTO f (rowid, body) VALUES (new.id, new.body); END;
      CREATE TRIGGER td AFTER DELETE ON t BEGIN INSERT INTO f (f, rowid, body) VALUES ('delete', old.id, old.body); END;
      CREATE TRIGGER tr BEFORE UPDATE OF s ON t WHEN old.s = 'done' BEGIN SELECT RAISE(ABORT, "closed"); END;
      CREATE VIEW w AS SELECT id, printf('%d:%s', id, body) AS l FROM t;
      CREATE TRIGGER wi INSTEAD OF INSERT ON w BEGIN INSERT INTO t (body) VALUES (new.l); END;
      CREATE TABLE k (id INTEGER PRIMARY KEY, t REFERENCES t DEFERRABLE INITIALLY DEFERRED, u UNIQUE); CREATE TABLE plain (body);
      """);
  }

  public List<String> run(List<String> texts) {
    List<String> out = new ArrayList<>();
    for (String text : texts) {
      try { out.add("" + (text.matches("(?s)(SELECT|PRAGMA).*|.*RETURNING.*") ? sql().query(Object.class, text) : sql().execute(text))); } catch (SqlException e) { out.add("!" + e.getMessage()); }
    }
    return out;
  }

  public void bulk(String table, int rows, int words) {
    var random = new Random(1);
    for (int i = 0; i < rows; i++) {
      var text = new StringBuilder();
      for (int w = 0; w < words; w++) text.append(Integer.toString(50000 + random.nextInt(3000), 36)).append(' ');
      sql().execute("INSERT INTO " + table + " (body) VALUES (?)", text.toString());
    }
  }
}
