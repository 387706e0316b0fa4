import com.fasterxml.jackson.annotation.*;
import io.tenure.api.*;
import java.util.*;

/** Price has renamed its member, and still takes and shows the old name. Payment has a member where it had a getter. */
public final class Tills extends DurableObject {
  public record Price(@JsonAlias("cents") long amount) {
    public long getCents() { return amount; }
  }

  public record Payment(long cents, boolean refund) {}

  private final DurableMap<String> booked = map("booked", String.class);

  public void open() { booked.put("open", "yes"); }

  public void pay(String to, String what) { object(Tills.class, to).send(Tills::payment, new Payment(5, true)); }

  public void price(Price price) { booked.put("alias", "" + price.amount()); }

  public void payment(Payment payment) { booked.put("added", "" + payment.refund()); }

  @ReadOnly
  public Map<String, String> booked() { return booked.all(); }
}
