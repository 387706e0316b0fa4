import io.tenure.api.*;
import java.util.List;

/** Keeps what it is given, in order. An entry's number is that of its event. */
public final class Tape extends DurableObject {
  public record Entry(long number, String id) {}

  private final DurableLog<String> entries = log("entries", String.class);

  /** Refuses an id that ends in an exclamation mark, after it has appended it. */
  public long append(String id) {
    entries.append(id);
    if (id.endsWith("!")) throw new Rejected("asked");
    return emit(id);
  }

  @ReadOnly
  public List<String> all() { return entries.range(0, entries.size()); }

  @ReadOnly
  public Entry last() {
    long size = entries.size();
    return new Entry(size, size == 0 ? "" : entries.get(size - 1));
  }
}
