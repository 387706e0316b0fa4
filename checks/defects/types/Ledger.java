import io.tenure.api.*;
import java.util.List;

/** Notes its calls in the order in which they apply. Each takes as long as its caller says. */
public final class Ledger extends DurableObject {
  private final DurableMap<String> entries = map("entries", String.class);
  private final Cell<Long> count = cell("count", 0L);

  public long note(String text, int millis) throws InterruptedException {
    Thread.sleep(millis);
    long number = count.update(n -> n + 1);
    entries.put("%09d".formatted(number), text);
    return number;
  }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public List<String> all() { return List.copyOf(entries.all().values()); }
}
