import io.tenure.api.*;
import java.time.*;
import java.util.*;

public final class Types {

  public static final class Shop extends DurableObject {
    private final DurableLog<String> lines = log("lines", String.class);
    private final DurableMap<Long> holds = map("holds", Long.class);
    private final Cell<Long> number = cell("number", 0L);
    private final Cell<String> head = cell("head", "");

    private ObjectRef<Shop> peer(String role) { return object(Shop.class, name().split("-")[0] + "-" + role); }
    @ReadOnly public List<String> lines() { return lines.last(1000); }
    public int note(String line) { lines.append(line); return lines().size(); }
    public void work(long millis) throws InterruptedException { number.set(1L); Thread.sleep(millis); }
    public void count() { number.update(it -> it + 1); }
    public void show(long total) { number.set(total); }
    /** Times out while the books are busy. */
    private void book() { peer("books").within(Duration.ofSeconds(1)).call(Shop::work, 0L); }
    private String charge() {
      String line = "paid at " + now();
      peer("card").independently("charge").call(Shop::note, line);
      return line;
    }

    public void hold(String seat) { holds.put(seat, now().plusSeconds(600).toEpochMilli()); }
    public String sweepAndBuy() {
      holds.all().forEach((seat, until) -> { if (until < now().toEpochMilli()) holds.remove(seat); });
      String line = charge();
      book();
      return line;
    }

    public String buyThroughClerk() {
      String line = peer("clerk").call(Shop::serve, number.update(it -> it + 1));
      book();
      return line;
    }
    public String serve(long orderNumber) { number.set(orderNumber); return charge(); }

    public String showAndBuy(int boards) {
      head.set("last order at " + now());
      for (int i = 0; i < boards; i++) peer("board" + i).independently("show").call(Shop::show, number.get());
      String line = charge();
      book();
      return line;
    }

    public String slowBuy(boolean passesTime) {
      for (int i = 0; i < 4; i++) peer("shelf" + i).call(Shop::work, 1400L);
      if (passesTime) charge(); else peer("card").independently().call(Shop::note, "paid");
      book();
      return "done";
    }

    public String buy() { String line = charge(); book(); return line; }
    public String nested() { return peer("clerk").independently().call(Shop::buy); }
    @ReadOnly public String time() { return now().toString(); }
    public String lockedTime() { return time(); }
    public String readTime(boolean locks) { String t = locks ? peer("clerk").call(Shop::lockedTime) : peer("clerk").call(Shop::time); peer("card").independently("charge").call(Shop::note, t); book(); return t; }
    public String twice() { String t = peer("clerk").call(Shop::serve, 1L) + peer("clerk").call(Shop::serve, 1L) + charge() + peer("clerk").call(Shop::serve, now().toEpochMilli()); book(); return t; }

    public long enqueue(String who) { head.set(who); return now().toEpochMilli(); }
    public String admitNext() {
      String line = head.get() + " admitted at " + now().toEpochMilli();
      peer("card").independently("admit " + head.get()).call(Shop::note, line);
      book();
      return line;
    }

    public int upload(Optional<String> folder, Json note, byte[] data) { return note(folder + " " + note + " " + data.length); }

    public String pay() { String id = randomId(); peer("card").independently().call(Shop::note, id); return id; }
    @ReadOnly public String id() { return randomId(); }
    public void payBy(String way) {
      switch (way) {
        case "root" -> pay();
        case "callee" -> peer("clerk").call(Shop::pay);
        case "read" -> peer("card").independently().call(Shop::note, peer("clerk").call(Shop::id));
        case "freeread" -> peer("card").independently().call(Shop::note, peer("clerk").independently().call(Shop::id));
        default -> peer("clerk").independently().call(Shop::payBy, "root");
      }
      book();
    }

    public void arm() { setAlarm("fee", Instant.EPOCH); }
    public void disarm() { clearAlarm("fee"); }
    public void rearm() { disarm(); arm(); }
    public void rearmShop(boolean inOneCall) {
      if (inOneCall) peer("shop").call(Shop::rearm);
      else { peer("shop").call(Shop::disarm); peer("shop").call(Shop::arm); }
    }
    @Override protected void onAlarm(Alarm alarm) {
      peer("card").independently().call(Shop::note, "fee");
      book();
      if (note("rang") < 3 && name().endsWith("thrice")) rearm();
    }

    public String reserve() { throw new Rejected("waiting as number " + peer("card").independently().call(Shop::note, "waits")); }

    /** A PIN with a limit of three wrong tries, counted as docs/messages.md suggests. */
    @Override @Public protected WebResponse onRequest(WebRequest request) {
      if (request.path().equals("/hook")) { String line = buy(); note(line); return WebResponse.text(200, line); }
      if (request.path().equals("/event")) {
        // Answers 202 with a ticket if the clerk has no stock.
        try { return WebResponse.text(200, peer("clerk").call(Shop::reserve)); } catch (Rejected e) { return WebResponse.text(202, e.getMessage()); }
      }
      if (peer("card").call(Shop::lines).size() >= 3) return WebResponse.text(423, "locked");
      if (request.header("Pin").orElse("").equals("42")) return WebResponse.text(200, "the document");
      peer("card").independently().call(Shop::note, "wrong PIN");
      return WebResponse.text(401, "wrong PIN");
    }
  }

  /** No hook here throws. The name says what it does for each socket that joins. */
  public static final class Lobby extends DurableObject {
    private final DurableMap<Integer> here = map("here", Integer.class);

    private ObjectRef<Shop> peer(String role) { return object(Shop.class, name().split("-")[0] + "-" + role); }
    @ReadOnly public Map<String, Integer> here() { return here.all(); }
    /** Lets joins gather into one batch. */
    public void work(long millis) throws InterruptedException { here.remove("none"); emit("busy"); Thread.sleep(millis); }

    @Override protected void onPresence(Presence change) {
      if (change.first()) return;
      if (name().endsWith("-listed")) peer("directory").independently().call(Shop::note, "online: " + change.count());
      change.left().forEach(here::remove);
      for (String id : change.joined()) {
        ObjectRef<Shop> audit = peer("card").independently();
        here.put(id, switch (name().split("-")[1]) {
          case "timed" -> peer("card").independently(id).call(Shop::note, id + " joined at " + now());
          case "ticket" -> audit.call(Shop::note, "ticket");
          default -> audit.call(Shop::note, id + " joined");
        });
      }
    }
  }

  /** Reports its count, and looks up each newcomer, which takes as long as a trip to a far region. */
  public static final class Hall extends DurableObject {
    private final DurableMap<Integer> here = map("here", Integer.class);

    @ReadOnly public Map<String, Integer> here() { return here.all(); }
    /** Lets joins gather into one batch. */
    public void work(long millis) throws InterruptedException { emit("busy"); Thread.sleep(millis); }

    @Override protected void onPresence(Presence change) {
      if (change.first()) return;
      ObjectRef<Shop> board = object(Shop.class, name() + "-board");
      (name().endsWith("independent") ? board.independently() : board).call(Shop::show, (long) change.count());
      change.left().forEach(here::remove);
      for (String id : change.joined()) here.put(id, object(Profiles.class, name()).call(Profiles::lookUp, id));
    }
  }

  public static final class Profiles extends DurableObject {
    @ReadOnly public int lookUp(String id) throws InterruptedException { Thread.sleep(150); return 1; }
  }
}
