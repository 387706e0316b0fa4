package stored;

import io.tenure.api.*;
import java.util.List;

/** Notes all that is applied to it, in order, and under which release. */
public class Tally extends DurableObject {
  public record Entry(String id, String era) {}

  private final DurableLog<Entry> entries = log("entries", Entry.class);

  public String add(String id) {
    return "entry " + entries.append(new Entry(id, Era.now())) + " by " + Era.now();
  }

  /** Gives the object its home, and changes nothing else. */
  public void create() {
    emit("created");
  }

  @ReadOnly
  public List<String> ids() {
    return entries.last(1000).stream().map(Entry::id).toList();
  }

  @ReadOnly
  public List<String> eras() {
    return entries.last(1000).stream().map(Entry::era).toList();
  }

  @ReadOnly
  public List<String> entries() {
    return entries.last(1000).stream().map(entry -> entry.id + " by " + entry.era).toList();
  }
}
