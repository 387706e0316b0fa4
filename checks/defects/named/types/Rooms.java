import io.tenure.api.*;
import java.time.*;
import java.util.*;

public final class Rooms {
  public static final class Book extends DurableObject {
    private final DurableLog<String> lines = log("lines", String.class);

    public void note(String line, String at) { lines.append(line); }
    public void noteApart(String line) { object(Book.class, name().split("\\.")[0]).independently("note").call(Book::note, line, now().toString()); }
    public void dawdle() throws InterruptedException { lines.append(""); if (Math.random() < 0.2) Thread.sleep(700); }
    @ReadOnly public List<String> lines() { return lines.last(10_000); }
  }

  /** Its name says what its hook does. */
  public static final class Room extends DurableObject {
    private final DurableMap<Boolean> here = map("here", Boolean.class), admitted = map("admitted", Boolean.class);
    private final DurableMap<Integer> changes = map("changes", Integer.class);
    private final DurableLog<String> oddities = log("oddities", String.class), told = log("told", String.class);
    private final Cell<Integer> firsts = cell("firsts", 0), whispers = cell("whispers", 0);

    @Override protected void onConnect(Connection connection) { admitted.put(connection.socket(), true); }
    public int whisper() { int n = whispers.update(it -> it + 1); sendTo(admitted.all().keySet(), n); return n; }
    @ReadOnly public Map<String, Object> look() { return Map.of("here", List.copyOf(here.all().keySet()), "oddities", oddities.last(100), "told", told.last(10_000)); }

    @Override protected void onPresence(Presence change) {
      if (change.first()) { here.clear(); firsts.update(it -> it + 1); }
      for (String id : change.left()) { if (here.get(id) == null) oddities.append("left twice " + id); here.remove(id); tell("left", id); }
      for (String id : change.joined()) { if (here.get(id) != null) oddities.append("joined twice " + id); here.put(id, true); tell("joined", id); }
      if (change.count() != here.all().size()) oddities.append("count " + change.count() + " for " + here.all().size());
      if (change.first()) return;
      if (name().contains("slow")) object(Book.class, name() + ".gate").within(Duration.ofMillis(600)).call(Book::dawdle);
      if (name().contains("throws") && Math.random() < 0.15) throw new IllegalStateException("bad luck");
    }

    private void tell(String what, String id) {
      changes.put(id, changes.get(id) == null ? 1 : changes.get(id) + 1);
      String line = firsts.get() + " " + what + " " + id + " " + changes.get(id);
      told.append(line);
      if (name().contains("apart")) object(Book.class, name()).independently(what + id).call(Book::note, line, now().toString());
      else if (name().contains("callee")) object(Book.class, name() + "." + id).call(Book::noteApart, line);
      else object(Book.class, name()).call(Book::note, line, "");
    }
  }
}
