import io.tenure.api.*;
import java.time.*;
import java.util.*;

public final class Types {
  /** Knows how many are in each room. It has no hook. */
  public static final class Lobby extends DurableObject {
    private final DurableMap<Integer> rooms = map("rooms", Integer.class);

    public void setOnline(String room, int count) { rooms.put(room, count); }
    @ReadOnly public long rooms() { return rooms.size(); }
    public void schedule() { setAlarm("match", now().plusSeconds(1)); }
    @Override protected void onAlarm(Alarm alarm) { open("time"); }
    public String create(String title) {
      String room = name() + "-" + title;
      if (rooms.all().containsKey(room)) throw new Rejected("taken", "that room exists already");
      object(Room.class, room).call(Room::setTitle, title);
      rooms.put(room, 0);
      return room;
    }
    public void announce(int rooms) { for (int i = 0; i < rooms; i++) object(Room.class, name() + "-" + i).call(Room::setTitle, "news"); }
    public String open(String naming) {
      String room = name() + "-" + switch (naming) {
        case "count" -> "" + rooms.size();
        case "time" -> "" + now().toEpochMilli();
        default -> randomId();
      };
      object(Room.class, room).call(Room::setTitle, "new");
      rooms.put(room, 0);
      return room;
    }
  }

  /** Tells its lobby its count. A breakout, named LOBBY-ROOM.N, also tells its main room, which never calls back. */
  public static final class Room extends DurableObject {
    private final Cell<String> title = cell("title", "");

    @ReadOnly public String title() { return title.get(); }
    public void setTitle(String text) { title.set(text); }
    @Override protected void onPresence(Presence change) {
      var lobby = object(Lobby.class, name().split("-")[0]);
      if (name().startsWith("sends") || change.first()) lobby.send(Lobby::setOnline, name(), change.count());
      else lobby.call(Lobby::setOnline, name(), change.count());
      if (name().contains(".")) {
        var main = object(Room.class, name().split("\\.")[0]);
        if (change.first()) main.send(Room::setTitle, "0 in a breakout");
        else main.call(Room::setTitle, change.count() + " in a breakout");
      }
    }
  }

  /** A floor's first change asks its tables for their counts. A table, named FLOOR-N, tells its floor of changes. */
  public static final class Floor extends DurableObject {
    private final DurableMap<Integer> tables = map("tables", Integer.class);
    private final Cell<Integer> online = cell("online", 0);

    public void touch() { online.set(0); }
    @ReadOnly public int online() { return online.get(); }
    public void setOnline(String table, int count) { tables.put(table, count); }
    @Override protected void onPresence(Presence change) {
      online.set(change.count());
      if (name().contains("-")) {
        var floor = object(Floor.class, name().split("-")[0]);
        if (name().startsWith("sends") || change.first()) floor.send(Floor::setOnline, name(), change.count());
        else floor.call(Floor::setOnline, name(), change.count());
      } else if (change.first()) {
        for (String table : tables.all().keySet()) object(Floor.class, table).send(Floor::report, name());
      }
    }
    public void report(String floor) { object(Floor.class, floor).call(Floor::setOnline, name(), online.get()); }
  }

  /** Makes one independent call for each batch, whatever its size. */
  public static final class Arena extends DurableObject {
    private final Cell<Integer> online = cell("online", 0);
    private final DurableLog<Integer> sizes = log("sizes", Integer.class);

    @ReadOnly public Map<String, Object> look() { return Map.of("online", online.get(), "sizes", sizes.last(100)); }
    @Override protected void onPresence(Presence change) {
      if (change.first()) return;
      var board = object(Shop.class, name() + "-board");
      (name().startsWith("part") ? board : board.independently()).call(Shop::show, change.count());
      online.set(change.count());
      sizes.append(change.joined().size());
    }
  }

  public static final class Shop extends DurableObject {
    record Quote(String way) implements Effect {
      @Override public String run(Context context) { return way; }
    }

    private final DurableLog<String> lines = log("lines", String.class);
    private final Cell<Long> cents = cell("cents", 0L);

    private ObjectRef<Shop> the(String role) { return object(Shop.class, name().split("-")[0] + "-" + role); }
    @ReadOnly public List<String> lines() { return lines.last(1000); }
    @ReadOnly public String pin() { return "42"; }
    public void note(String line) { lines.append(line); }
    public void show(int count) throws InterruptedException { cents.set((long) count); Thread.sleep(1700); }
    public void topUp(long amount) { cents.update(it -> it + amount); }
    public void work(long millis) throws InterruptedException { cents.set(1L); Thread.sleep(millis); }

    public void begin(String way) { startEffect(new Quote(way)); }
    @Override protected void onEffect(EffectResult result) {
      String way = result.value().as(String.class);
      switch (way) {
        case "direct" -> order("audited");
        case "deep" -> the("agent").call(Shop::pass);
        case "free" -> the("agent").independently().call(Shop::pass);
        case "boolean" -> { if (!the("shop").call(Shop::tryOrder)) throw new Rejected("later"); }
        case "logged", "wrapped", "other" -> {
          try { the("shop").call(Shop::order, way); } catch (Rejected e) {
            the("log").independently().call(Shop::note, "failed");
            throw way.equals("logged") ? e : way.equals("wrapped") ? new IllegalStateException(e) : new Rejected("later");
          }
        }
        default -> the("shop").call(Shop::order, way);
      }
      lines.append("bought");
    }
    public void pass() { the("shop").call(Shop::order, "plain"); }
    public boolean tryOrder() { try { order("plain"); return true; } catch (Rejected e) { return false; } }
    public void order(String way) {
      (way.equals("timed") ? the("card").independently("charge") : the("card").independently()).call(Shop::charge, way.equals("timed") ? "at " + now() : way);
      lines.append("shipped");
    }
    public void charge(String way) {
      if (way.equals("audited")) the("log").independently().call(Shop::note, "a charge was tried");
      if (cents.update(it -> it - 100) < 0) throw new Rejected("no funds");
      lines.append("charged");
    }

    public void showAndBuy() {
      the("board").independently("show").call(Shop::note, cents.get() + " visitors at " + now());
      the("card").independently("charge").call(Shop::pay, "paid at " + now());
      the("books").within(Duration.ofSeconds(1)).call(Shop::work, 0L);
    }
    public void pay(String line) { lines.append(line); }

    /** It checks the sender before any call that writes. */
    @Override @Public protected WebResponse onRequest(WebRequest request) {
      String pin = request.path().equals("/lookup") ? the("vault").independently().call(Shop::pin) : "42";
      if (!request.header("Pin").orElse("").equals(pin)) {
        if (request.path().equals("/counted")) the("log").independently().call(Shop::note, "failed login");
        throw new Rejected("wrong PIN");
      }
      if (request.path().equals("/lookup")) the("log").independently().call(Shop::note, "login");
      String session = randomId();
      lines.append(session);
      return WebResponse.text(200, "session " + session);
    }
  }
}
