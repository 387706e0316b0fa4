import io.tenure.api.*;
import java.time.Duration;
import java.util.*;

/** A buyer, a shop, a card and a mailer. The buyer's hook catches the shop's rejection, and never throws. */
public final class Sale extends DurableObject {
  record Quote() implements Effect {
    @Override
    public String run(Context context) { return ""; }
  }

  private final Cell<Long> cents = cell("cents", 0L);
  private final DurableLog<String> lines = log("lines", String.class);

  private ObjectRef<Sale> the(String role) { return object(Sale.class, name().split("-")[0] + "-" + role); }
  private boolean isSlow() { return name().startsWith("slow"); }

  public void begin(boolean byMessage) {
    if (byMessage) the("buyer").send(Sale::buy);
    else startEffect(new Quote());
  }

  @Override
  protected void onEffect(EffectResult result) { buy(); }

  public void buy() {
    try {
      the("shop").call(Sale::order);
      lines.append("bought");
    } catch (Rejected declined) {
      the("mail").independently().call(Sale::note, "your payment was declined");
      the("archive").call(Sale::file);
      lines.append("declined");
    }
  }

  public long order() {
    the("card").independently().within(Duration.ofSeconds(isSlow() ? 1 : 4)).call(Sale::charge, 100L);
    return lines.append("shipped");
  }

  public long charge(long amount) {
    if (isSlow()) pause(2000);
    if (cents.update(n -> n - amount) < 0) throw new Rejected("declined", "no funds");
    return lines.append("charged " + amount);
  }

  public long file() { pause(3000); return 0; }
  public long note(String line) { return lines.append(line); }
  public void topUp(long amount) { cents.update(n -> n + amount); }

  @ReadOnly
  public List<String> lines() { return lines.last(100); }

  private static void pause(int millis) {
    try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); }
  }
}
