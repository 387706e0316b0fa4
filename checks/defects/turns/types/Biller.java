import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** A map of bills ordered by time, and one alarm for its first entry, as docs/objects.md advises. The same class plays the bank and a clerk. */
public final class Biller extends DurableObject {
  private final DurableMap<String> bills = map("bills", String.class);
  private final DurableLog<String> lines = log("lines", String.class);

  private ObjectRef<Biller> the(String role) { return object(Biller.class, name().split("-")[0] + "-" + role); }

  public void add(String bill, long inMillis) {
    bills.put("" + now().plusMillis(inMillis).toEpochMilli(), bill);
    schedule();
  }

  private void schedule() { bills.first(1).keySet().forEach(time -> setAlarm("next", Instant.ofEpochMilli(Long.parseLong(time)))); }

  @Override
  protected void onAlarm(Alarm alarm) {
    bills.first(1).forEach((time, bill) -> {
      the("bank").independently().call(Biller::note, "charged " + bill, 0L);
      the("mail").call(Biller::note, "receipt for " + bill, 3000L);
      bills.remove(time);
      lines.append(bill + " in attempt " + alarm.attempt());
    });
    schedule();
  }

  /** An older turn, which adds a bill for tomorrow or only leaves a note. */
  public void visit(boolean addsBill) {
    the("desk").call(Biller::note, "thinking", 3000L);
    if (addsBill) the("biller").call(Biller::add, "tomorrow's bill", 86_400_000L);
    else the("biller").call(Biller::touch);
  }

  public void touch() { emit("visited"); }

  public void note(String line, long millis) throws InterruptedException {
    Thread.sleep(millis);
    lines.append(line);
  }

  @ReadOnly
  public List<String> lines() { return lines.last(100); }
}
