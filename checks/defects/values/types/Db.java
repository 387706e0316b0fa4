import io.tenure.api.*;
import java.util.*;

/** Runs the statements that it is sent, and catches their failures. "?" begins a query of one column. */
public final class Db extends DurableObject {
  public List<String> run(List<String> steps, boolean fail) {
    List<String> out = new ArrayList<>();
    for (String s : steps) {
      try {
        out.add(s.startsWith("?") ? "=" + String.join("|", sql().query(Object.class, s.substring(1)).stream().map(String::valueOf).toList()) : "#" + sql().execute(s));
      } catch (SqlException e) {
        out.add("!" + e.reason());
      }
    }
    if (fail) throw new Rejected("no", "no");
    return out;
  }

  @ReadOnly
  public List<String> look(List<String> steps) { return run(steps, false); }

  /** Runs a statement once for each number. */
  public int repeat(String statement, int from, int count, int words) {
    var random = new Random(from);
    int failed = 0;
    for (int i = from; i < from + count; i++) {
      var text = new StringBuilder();
      for (int w = 0; w < words; w++) text.append('w').append((int) Math.pow(20000, random.nextDouble())).append(' ');
      try { sql().execute(statement, i, text.toString()); } catch (SqlException e) { failed++; }
    }
    return failed;
  }
}
