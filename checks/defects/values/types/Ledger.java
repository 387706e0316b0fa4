import io.tenure.api.*;
import java.time.ZoneId;

public final class Ledger extends DurableObject {
  private final Cell<String> outcome = cell("outcome", "");

  public Ledger() { sql().migrate(1, "CREATE TABLE entries (who TEXT, cents INTEGER)"); }

  public void fill() {
    sql().execute("WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10000) INSERT INTO entries SELECT hex(randomblob(200)), i FROM s");
  }

  public void post(String to) { object(Ledger.class, to).send(Ledger::settle); }

  public void settle() {
    outcome.set("settled " + sql().query(Long.class, "SELECT count(*) FROM (SELECT sum(cents) FROM entries GROUP BY who)"));
  }

  @Override protected void onUndelivered(Undelivered message) { outcome.set("undelivered: " + message); }

  @ReadOnly public String outcome() { return outcome.get(); }

  public String touch() { outcome.set("touched"); return "ok"; }

  public String newId() { outcome.set("" + randomId()); return "ok"; }

  public String today() { outcome.set("" + now().atZone(ZoneId.of("Europe/Paris"))); return "ok"; }
}
