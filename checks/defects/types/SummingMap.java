import io.tenure.api.*;
import java.util.*;

public final class SummingMap extends DurableObject {
  /** Everybody's credit. The house starts with 100, and put adds. */
  public static final class Credits extends TreeMap<String, Integer> {
    public Credits() {
      put("house", 100);
    }

    @Override
    public Integer put(String name, Integer amount) {
      return super.put(name, getOrDefault(name, 0) + amount);
    }
  }

  private final Cell<Credits> credits = cell("credits", Credits.class);

  public String write() {
    var value = new Credits();
    value.put("ann", 5);
    credits.set(value);
    return value.toString();
  }

  @ReadOnly
  public String read() {
    return credits.get().toString();
  }
}
