import io.tenure.api.*;
import java.util.Map;

public final class Atlas extends DurableObject {
  private final Cell<Integer> charges = cell("charges", 0);

  public int order(Map<String, Integer> tiles) {
    object(Atlas.class, "till").call(Atlas::charge, 1);
    return tiles.size();
  }

  public int charge(int amount) {
    return charges.update(sum -> sum + amount);
  }
}
