import io.tenure.api.*;

/** Its state follows from the number of its notes, and money that tills pass on always adds up to 0. */
public final class Till extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<Long> paid = cell("paid", 0L);
  private final Cell<Long> posted = cell("posted", 0L);
  private final Cell<Long> rung = cell("rung", 0L);
  private final DurableMap<Long> map = map("map", Long.class);
  private final DurableLog<Long> log = log("log", Long.class, 3);

  public long note() {
    long n = count.update(it -> it + 1);
    if (n % 7 == 0) {
      map.clear();
    }
    map.put("k" + n, n);
    map.remove("k" + (n - 2));
    log.append(n);
    sql().execute("CREATE TABLE IF NOT EXISTS notes (n INTEGER PRIMARY KEY, text TEXT)");
    sql().execute("INSERT INTO notes VALUES (?, ?)", n, "x".repeat((int) (n * 37 % 6000)));
    sql().execute("DELETE FROM notes WHERE n <= ?", n - 20);
    emit(n);
    return n;
  }

  public void pay(String to, long amount) {
    paid.update(it -> it - amount);
    object(Till.class, to).call(Till::credit, amount);
  }

  public long credit(long amount) {
    emit(amount);
    return paid.update(it -> it + amount);
  }

  public void post(String to, long amount) {
    posted.update(it -> it - amount);
    object(Till.class, to).send(Till::receive, amount);
  }

  public void receive(long amount) {
    posted.update(it -> it + amount);
  }

  public void ringIn(long seconds) {
    setAlarm("bell", now().plusSeconds(seconds));
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    rung.update(it -> it + 1);
  }

  public void close() {
    deleteObject();
  }

  public record State(long count, long paid, long posted, long rung, long mapSize, long logSize) {}

  @ReadOnly
  public State state() {
    return new State(count.get(), paid.get(), posted.get(), rung.get(), map.size(), log.size());
  }

  public record Notes(long rows, long last) {}

  @ReadOnly
  public Notes notes() {
    return sql().query(Notes.class, "SELECT count(*) AS rows, max(n) AS last FROM notes").getFirst();
  }
}
