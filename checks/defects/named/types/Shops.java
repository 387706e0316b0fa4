import io.tenure.api.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;

/** The scripts take the names out of these calls to get the program of the release before. */
public final class Shops {
  public static final class Card extends DurableObject {
    private final DurableLog<String> lines = log("lines", String.class);
    private final Cell<Integer> tries = cell("tries", 0);

    public String charge(String at) { lines.append(at); return at; }
    /** Declines the charges before the flag is gone. */
    public String chargeLater(String at) { if (Files.exists(Path.of(config("flags"), "closed"))) throw new Rejected("declined"); return charge(at); }
    /** Outlasts its caller's patience while the gate is closed, and now and then while it is shaky. */
    public void pass() throws InterruptedException {
      tries.set(1);
      if (Files.exists(Path.of(config("flags"), "closed")) || Files.exists(Path.of(config("flags"), "shaky")) && Math.random() < 0.4) Thread.sleep(1100);
    }
    public void lookUp() throws InterruptedException { if (Files.exists(Path.of(config("flags"), "busy"))) Thread.sleep(1100); }
    public void refuse(String way) { throw new Rejected("no"); }
    @ReadOnly public List<String> lines() { return lines.last(100); }
  }

  public static final class Shop extends DurableObject {
    record Job(String way) implements Effect { @Override public String run(Context context) { return ""; } }

    private final DurableLog<String> done = log("done", String.class);

    private String id() { return name().split("\\.")[0]; }
    private ObjectRef<Card> card(String role) { return object(Card.class, id() + "." + role); }
    private ObjectRef<Shop> clerk() { return object(Shop.class, id() + ".clerk"); }
    private void pass() { card("gate").within(Duration.ofSeconds(1)).call(Card::pass); }

    @ReadOnly public List<String> done() { return done.last(100); }
    @ReadOnly public String time() { return now().toString(); }
    public String pay() { return payAt(time()); }
    public String payAt(String at) { return card("card").independently("charge").call(Card::charge, at); }
    public String payAndPass(String at) { String line = payAt(at); pass(); return line; }
    public String lookUpAndPay(String at) { card("list").within(Duration.ofSeconds(1)).call(Card::lookUp); return payAndPass(at); }
    public String payOwnAndPass() { return payAndPass(time()); }

    public void begin(String kind, String way) {
      switch (kind) {
        case "client" -> buy(way);
        case "alarm" -> setAlarm(way, now());
        case "message" -> object(Shop.class, id() + ".post").send(Shop::forward, way);
        case "effect" -> startEffect(new Job(way));
        default -> card("wall").send(Card::refuse, way);
      }
    }
    public void forward(String way) { object(Shop.class, id()).send(Shop::buy, way); }
    @Override protected void onAlarm(Alarm alarm) { buy(alarm.name()); }
    @Override protected void onEffect(EffectResult result) { buy(((Job) result.effect()).way()); }
    @Override protected void onUndelivered(Undelivered message) {
      if (name().contains(".")) object(Card.class, id() + ".bounced").send(Card::charge, message.failure().toString());
      else buy(message.argument("way", String.class));
    }

    public void buy(String way) {
      String line = switch (way) {
        case "root" -> pay();
        case "callee" -> clerk().call(Shop::pay);
        case "down" -> clerk().call(Shop::payAt, time());
        case "read" -> payAt(clerk().call(Shop::time));
        case "apartread" -> payAt(clerk().independently().call(Shop::time));
        case "nested" -> clerk().independently("pay").call(Shop::payAndPass, time());
        case "nestedown" -> clerk().independently().call(Shop::payOwnAndPass);
        case "lookup" -> clerk().independently("pay").call(Shop::lookUpAndPay, time());
        case "unnamed" -> card("card").independently().call(Card::charge, "fixed") + card("audit").independently().call(Card::charge, time());
        case "twice" -> pay() + pay();
        case "sql" -> payAt(sql().query(String.class, "SELECT strftime('%H:%M:%f', 'now')").getFirst());
        case "id" -> card("card").independently().call(Card::charge, randomId());
        case "fixed" -> card("card").independently("charge").call(Card::charge, "fixed");
        case "two" -> pay() + " " + card("card").independently("tip").call(Card::charge, "tip " + time());
        case "same" -> { String at = time(); yield payAt(at) + " " + card("card").independently("again").call(Card::charge, at); }
        case "late" -> { pass(); yield pay(); }
        case "between" -> { String first = pay(); pass(); yield first + " " + card("card").independently("tip").call(Card::charge, "tip " + time()); }
        default -> {
          try { yield card("card").independently("first").call(Card::chargeLater, time()); } catch (Rejected declined) { yield pay(); }
        }
      };
      pass();
      done.append(line);
    }
  }
}
