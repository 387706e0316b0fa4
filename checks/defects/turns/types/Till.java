import io.tenure.api.*;
import java.time.Duration;
import java.util.*;

/** One class plays a shop, a card, an audit log and a shelf. The names of one round share what comes before the dash. */
public final class Till extends DurableObject {
  private final Cell<Long> balance = cell("balance", 0L);
  private final DurableLog<String> lines = log("lines", String.class);

  private ObjectRef<Till> the(String role) { return object(Till.class, name().split("-")[0] + "-" + role); }

  public void place(String how) { the("shop").send(Till::order, how); }

  /** The declined payment must outlive the rejection, so it is noted independently, as docs/messages.md advises. */
  public void order(String how) {
    try {
      the("card").independently().call(Till::charge, 100L);
    } catch (Rejected declined) {
      the("audit").independently().call(Till::note, "payment declined", 0L);
      the("mail").independently().call(Till::note, "your card was declined", 3000L);
      throw declined;
    }
    if (how.equals("soldOut")) the("shelf").call(Till::take);
    lines.append("shipped");
  }

  public void charge(long cents) {
    if (balance.get() < cents) throw new Rejected("declined", "the card was declined");
    balance.update(n -> n - cents);
    lines.append("charged " + cents);
  }

  public void take() { throw new Rejected("sold_out", "nothing is left"); }
  public void topUp(long cents) { balance.update(n -> n + cents); }

  public void note(String line, long millis) throws InterruptedException {
    lines.append(line);
    Thread.sleep(millis);
  }

  @Override
  protected void onUndelivered(Undelivered message) { lines.append("undelivered: " + message.failure().code()); }

  @ReadOnly
  public List<String> lines() { return lines.last(100); }
}
