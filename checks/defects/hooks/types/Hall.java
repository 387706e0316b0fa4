import io.tenure.api.*;
import java.util.*;

/** A room that forgets who is there at its first change of presence, as docs/objects.md advises, and keeps a lobby informed. */
public final class Hall extends DurableObject {
  private final DurableMap<Boolean> here = map("here", Boolean.class);
  private final DurableLog<String> turns = log("turns", String.class);
  private final Cell<Integer> online = cell("online", 0);

  @Override
  protected void onPresence(Presence change) {
    if (!name().startsWith("room")) return;
    if (change.first()) {
      here.clear();
      turns.append("first");
    }
    change.left().forEach(here::remove);
    change.joined().forEach(id -> here.put(id, true));
    var lobby = object(Hall.class, "lobby-of-" + name());
    if (name().endsWith("sends")) lobby.send(Hall::setOnline, change.count());
    else lobby.call(Hall::setOnline, change.count());
  }

  public int setOnline(int count) { online.set(count); return count; }

  public long invite(String room) { return object(Hall.class, room).call(Hall::seat, "bot"); }

  public long seat(String who) { here.put(who, true); turns.append("seat"); return here.size(); }

  @ReadOnly
  public Map<String, List<String>> look() { return Map.of("here", List.copyOf(here.all().keySet()), "turns", turns.last(10)); }
}
