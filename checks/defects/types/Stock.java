import io.tenure.api.*;
import java.util.*;

/** Counts by article number. */
public final class Stock extends DurableObject {
  private final Cell<Map<Long, Long>> counts = cell("counts", new TypeOf<Map<Long, Long>>() {}, Map.of());

  public void put(long key, long value) {
    var all = new HashMap<>(counts.get());
    all.put(key, value);
    counts.set(all);
  }

  @ReadOnly
  public Map<Long, Long> all() { return counts.get(); }
}
