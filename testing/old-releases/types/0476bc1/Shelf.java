package stored;

import io.tenure.api.*;
import java.util.*;

/** Cells, a map, a log and events. */
public final class Shelf extends DurableObject {
  public enum Size { SMALL, LARGE }

  public record Item(String text, long count, double weight, Size size, List<String> tags, Json label) {}

  public record Contents(long puts, Item last, Map<String, Item> items, List<String> history, int bulkHash, long lastEvent) {}

  private final Cell<Long> puts = cell("puts", 0L);
  private final Cell<Item> last = cell("last", Item.class);
  private final DurableMap<Item> items = map("items", Item.class);
  private final DurableMap<String> bulk = map("bulk", String.class);
  private final DurableLog<String> history = log("history", String.class, 3);

  public String put(String id, Item item) {
    puts.update(n -> n + 1);
    last.set(item);
    items.put(id, item);
    history.append(id);
    return "event " + emit(Map.of("put", id)) + " by " + Era.now();
  }

  public void remove(String id) {
    items.remove(id);
  }

  public void fill(int rows, int repeats) {
    for (int row = 0; row < rows; row++) {
      bulk.put("row " + row, ("é" + row).repeat(repeats));
    }
  }

  public void refuse() {
    puts.set(-1L);
    throw new Rejected("refused by " + Era.now());
  }

  @ReadOnly
  public Contents contents() {
    return new Contents(puts.get(), last.get(), items.all(), history.last(10), bulk.all().hashCode(), lastEvent());
  }
}
