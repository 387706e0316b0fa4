import io.tenure.api.*;
import java.util.List;
import java.util.stream.IntStream;

/** Has twice as many maps as one turn may clear. */
public final class Shelves extends DurableObject {
  private final List<DurableMap<Integer>> shelves = IntStream.range(0, 2048).mapToObj(i -> map("shelf" + i, Integer.class)).toList();

  public void fill() { shelves.forEach(shelf -> shelf.put("item", 1)); }

  public void clear(int from, int count) { shelves.subList(from, from + count).forEach(DurableMap::clear); }

  public void remove(int from, int count) { shelves.subList(from, from + count).forEach(shelf -> shelf.remove("item")); }
}
