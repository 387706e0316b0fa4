import io.tenure.api.*;
import java.util.*;

/** Runs a list of steps on a map, or on a table if its name begins with "s", and tells what it saw. */
public final class Slate extends DurableObject {
  public record Seen(String name, String tag, long version, List<String> seen, Json echo) {}

  public record Row(String k, String v) {}

  public record Stepped(String name, String tag) {}

  private final DurableMap<String> rows = map("rows", String.class);
  private final DurableLog<String> tags = log("tags", String.class);
  private final Cell<Long> version = cell("version", 0L);

  public Slate() {
    if (name().startsWith("s")) {
      sql().migrate(1, "CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT NOT NULL)");
    }
  }

  public Seen write(String tag, List<String> steps, Json echo) throws InterruptedException {
    tags.append(tag);
    version.set(version.get() + 1);
    emit(new Stepped(name(), tag));
    return look(tag, steps, echo);
  }

  /** The same under another name, so that the host does not take every write for slow. */
  public Seen slowly(String tag, List<String> steps, Json echo) throws InterruptedException {
    return write(tag, steps, echo);
  }

  @ReadOnly
  public Seen look(String tag, List<String> steps, Json echo) throws InterruptedException {
    List<String> seen = new ArrayList<>();
    for (String step : steps) {
      run(step.split(" "), seen);
    }
    return new Seen(name(), tag, version.get(), seen, echo);
  }

  @ReadOnly
  public Seen glance() {
    return new Seen(name(), "", version.get(), List.of(), Json.of(0));
  }

  @ReadOnly
  public List<String> history() {
    return tags.range(0, tags.size());
  }

  private void run(String[] step, List<String> seen) throws InterruptedException {
    int number = step.length > 2 ? Integer.parseInt(step[2]) : 0;
    boolean isSql = name().startsWith("s");
    switch (step[0]) {
      case "put" -> put(step[1], step[3].repeat(number));
      case "fill" -> {
        for (int i = 0; i < number; i++) {
          put(step[1] + i * 7 % 500, step[3]);
        }
      }
      case "remove" -> {
        if (isSql) sql().execute("DELETE FROM t WHERE k = ?", step[1]);
        else rows.remove(step[1]);
      }
      case "clear" -> {
        if (isSql) sql().execute("DELETE FROM t");
        else rows.clear();
      }
      case "get" -> seen.add(brief(isSql ? sql().queryFirst(String.class, "SELECT v FROM t WHERE k = ?", step[1]).orElse(null) : rows.get(step[1])));
      case "size" -> seen.add("" + (isSql ? sql().queryFirst(Long.class, "SELECT count(*) FROM t").orElseThrow() : rows.size()));
      case "up", "down" -> {
        var text = new StringBuilder();
        boolean isUp = step[0].equals("up");
        if (isSql) {
          String query = "SELECT k, v FROM t WHERE k " + (isUp ? ">= ? ORDER BY k" : "< ? ORDER BY k DESC") + " LIMIT ?";
          List<Row> found = sql().query(Row.class, query, step[1], number);
          (isUp ? found : found.reversed()).forEach(row -> text.append(row.k()).append(brief(row.v())));
        } else {
          new TreeMap<>(isUp ? rows.from(step[1]).first(number) : rows.before(step[1]).last(number)).forEach((k, v) -> text.append(k).append(brief(v)));
        }
        seen.add(brief(text.toString()));
      }
      case "sleep" -> Thread.sleep(number);
      case "spin" -> {
        for (long end = System.nanoTime() + number * 1_000_000L; System.nanoTime() < end; ) {}
      }
      case "interrupt" -> {
        // As a library's timeout does when it fires just too late.
        Thread mine = Thread.currentThread();
        Thread.ofVirtual().start(() -> {
          java.util.concurrent.locks.LockSupport.parkNanos(number * 100_000L);
          mine.interrupt();
        });
      }
      case "reject" -> throw new Rejected(step[1]);
      case "throw" -> throw new IllegalStateException(step[1]);
      default -> throw new IllegalArgumentException(step[0]);
    }
  }

  private void put(String key, String value) {
    if (name().startsWith("s")) sql().execute("INSERT OR REPLACE INTO t VALUES (?, ?)", key, value);
    else rows.put(key, value);
  }

  private static String brief(String value) {
    return value == null ? "none" : value.length() + ":" + value.hashCode();
  }
}
