import io.tenure.api.*;
import java.util.*;

public final class Life {
  public static final class Db extends DurableObject {
    public Db() {
      sql().migrate(1, "CREATE TABLE t (id INTEGER PRIMARY KEY, b BLOB, v INTEGER DEFAULT 0); -- it's one");
      //MORE
    }
    public long add(int bytes) { sql().execute("INSERT INTO t (b) VALUES (randomblob(?))", bytes); long n = count(); sql().execute("UPDATE t SET v = ? WHERE id % 3 = 1", n); emit(n); return n; }
    private long count() { return sql().query(Long.class, "SELECT count(*) FROM t").getFirst(); }
    @ReadOnly public String state() { long n = count(); var ok = sql().query(String.class, "PRAGMA integrity_check"); long wrong = sql().query(Long.class, "SELECT count(*) FROM t WHERE id % 3 = 1 AND v <> ?", n).getFirst(); return ok.equals(List.of("ok")) && wrong == 0 ? "" + n : n + " " + ok + wrong; }
  }
  public static final class Post extends DurableObject {
    private final Cell<Long> n = cell("n", 0L);
    public long add(int bytes) { object(Post.class, "sink").send(Post::no, n.get()); return n.update(x -> x + 1); }
    public void no(long i) { throw new Rejected("no", "no"); }
    @ReadOnly public long state() { return n.get(); }
  }
}
