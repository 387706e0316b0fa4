import io.tenure.api.*;
import java.time.*;
import java.util.*;

public final class Types {
  public static final class Shop extends DurableObject {
    record Quote(String way) implements Effect {
      @Override public String run(Context context) { return way; }
    }

    private final DurableLog<String> lines = log("lines", String.class);
    private final Cell<Long> cents = cell("cents", 0L);
    private final Cell<Boolean> closed = cell("closed", false);

    private ObjectRef<Shop> the(String role) { return object(Shop.class, name().split("-")[0] + "-" + role); }
    @ReadOnly public List<String> lines() { return lines.last(1000); }
    @ReadOnly public long balance() { return cents.get(); }
    @ReadOnly public boolean isClosed() { return closed.get(); }
    public void close(boolean is) { closed.set(is); }
    public void note(String line) { if (closed.get()) throw new Rejected("closed"); lines.append(line); }
    public void topUp(long amount) { cents.update(it -> it + amount); }
    public void charge() {
      if (cents.update(it -> it - 100) < 0) throw new Rejected("no funds");
      lines.append("charged");
    }
    public void pay(String by) { the(by).independently().call(Shop::charge); }
    public boolean tryPay(String by) { try { pay(by); return true; } catch (Rejected e) { return false; } }
    public boolean either() { return tryPay("card") || tryPay("spare"); }
    public boolean eitherIfCovered() { return tryPay("card") || (the("spare").call(Shop::balance) >= 100 && tryPay("spare")); }
    public boolean eitherIfOpen() { return tryPay("card") || (!the("stock").call(Shop::isClosed) && tryPay("spare")); }

    public void begin(String way) { startEffect(new Quote(way)); }
    @Override protected void onEffect(EffectResult result) {
      String way = result.value().as(String.class);
      switch (way) {
        case "either" -> { if (!the("till").call(Shop::either)) throw new Rejected("later"); }
        case "free" -> { if (!the("till").independently().call(Shop::either)) throw new Rejected("later"); }
        case "covered" -> { if (!the("till").call(Shop::eitherIfCovered)) throw new Rejected("later"); }
        case "open" -> { if (!the("till").call(Shop::eitherIfOpen)) throw new Rejected("later"); }
        case "between", "ownbetween" -> {
          boolean isPaid = way.equals("between") ? the("till").call(Shop::tryPay, "card") : tryPay("card");
          the("stock").call(Shop::note, "taken");
          if (!isPaid) { if (way.equals("between")) the("till").call(Shop::pay, "spare"); else pay("spare"); }
        }
        case "sameobject" -> {
          try { the("till").call(Shop::pay, "card"); } catch (Rejected e) { the("till").call(Shop::pay, "spare"); }
          if (the("post").call(Shop::isClosed)) throw new Rejected("later");
        }
        case "undo", "undocause", "ownundo", "ownundocause" -> {
          the("seat").independently().call(Shop::note, "held");
          try { if (way.startsWith("own")) pay("card"); else the("till").call(Shop::pay, "card"); } catch (Rejected e) {
            the("seat").independently().call(Shop::note, "released");
            throw way.endsWith("cause") ? e : new Rejected("not paid");
          }
        }
        default -> throw new IllegalArgumentException(way);
      }
      the("post").call(Shop::note, "shipped");
      lines.append("bought");
    }
  }
}
