import io.tenure.api.*;
import java.util.*;

/** Runs short steps on two maps and a cell, and gives the sizes that it was asked for. */
public final class Tally extends DurableObject {
  private final List<DurableMap<Integer>> maps = List.of(map("m0", Integer.class), map("m1", Integer.class));
  private final Cell<Integer> cell = cell("cell", 0);

  public List<Long> run(List<String> steps, boolean fails) {
    List<Long> sizes = new ArrayList<>();
    for (String step : steps) {
      String[] words = step.split(" ");
      DurableMap<Integer> map = maps.get(Integer.parseInt(words[1]));
      switch (words[0]) {
        case "size" -> sizes.add(map.size());
        case "put" -> map.put(words[2], 1);
        case "remove" -> map.remove(words[2]);
        case "clear" -> map.clear();
        case "set" -> cell.set(1);
        case "delete" -> deleteObject();
        default -> object(Tally.class, "other").call(Tally::sizes);
      }
    }
    if (fails) throw new Rejected("as asked");
    return sizes;
  }

  @ReadOnly
  public List<Long> sizes() { return List.of(maps.get(0).size(), maps.get(1).size()); }
}
