import com.fasterxml.jackson.annotation.*;
import io.tenure.api.*;
import java.util.*;

/** Sends money in arguments of exactly the declared types. It has no onUndelivered, since no receiver ever rejects. */
public final class Payer extends DurableObject {
  public record Plain(long cents) {}

  public record Amount(long cents) {
    public boolean isZero() { return cents == 0; }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  public sealed interface Payment permits Card {}

  public record Card(long cents) implements Payment {}

  private final DurableMap<Long> booked = map("booked", Long.class);

  public void pay(String what) {
    var payee = object(Payer.class, "payee");
    switch (what) {
      case "getter" -> payee.send(Payer::takeAmount, new Amount(5));
      case "variant" -> payee.send(Payer::takePayment, new Card(5));
      case "infinity" -> payee.send(Payer::takeUpTo, 5L, Double.POSITIVE_INFINITY);
      default -> payee.send(Payer::takePlain, what, new Plain(5));
    }
    booked.put(what, -5L);
  }

  public void takeAmount(Amount amount) { booked.put("getter", amount.cents()); }

  public void takePayment(Payment payment) { booked.put("variant", ((Card) payment).cents()); }

  public void takeUpTo(long cents, double limit) { booked.put("infinity", cents); }

  public void takePlain(String what, Plain plain) { booked.put(what, plain.cents()); }

  @ReadOnly
  public Map<String, Long> booked() { return booked.all(); }
}
