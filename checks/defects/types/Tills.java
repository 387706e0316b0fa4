import com.fasterxml.jackson.annotation.*;
import io.tenure.api.*;
import java.util.*;

/** Sends values that have a getter. The version in next/ changes Price and Payment. */
public final class Tills extends DurableObject {
  public record Price(long cents) {}

  public record Payment(long cents) {
    public boolean isRefund() { return cents < 0; }
  }

  public static final class Attributes {
    @JsonIgnore private final Map<String, Object> all = new TreeMap<>();

    @JsonAnySetter
    public void put(String name, Object value) { all.put(name, value); }

    public String getName() { return (String) all.get("name"); }
  }

  private final DurableMap<String> booked = map("booked", String.class);

  public void open() { booked.put("open", "yes"); }

  public void pay(String to, String what) {
    var till = object(Tills.class, to);
    var attributes = new Attributes();
    attributes.put("name", "ann");
    if (what.equals("alias")) till.send(Tills::price, new Price(5));
    else till.send(Tills::attributes, attributes);
  }

  public void price(Price price) { booked.put("alias", "" + price.cents()); }

  public void payment(Payment payment) { booked.put("added", "" + payment.isRefund()); }

  public void attributes(Attributes attributes) { booked.put("any-setter", "" + attributes.getName()); }

  @ReadOnly
  public Map<String, String> booked() { return booked.all(); }
}
