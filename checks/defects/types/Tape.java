import io.tenure.api.*;
import java.util.*;

/** Records marks in order, and can pass them on to another tape. */
public final class Tape extends DurableObject {
  private final DurableMap<String> marks = map("marks", String.class);
  private final Cell<Long> length = cell("length", 0L);

  public long add(String mark) {
    long place = length.update(n -> n + 1);
    marks.put("%09d".formatted(place), mark);
    return place;
  }

  public long pass(String mark) {
    object(Tape.class, name() + "-called").call(Tape::add, mark);
    object(Tape.class, name() + "-sent").send(Tape::add, mark);
    return add(mark);
  }

  @ReadOnly
  public List<String> page(long after) { return List.copyOf(marks.after("%09d".formatted(after)).first(500).values()); }
}
