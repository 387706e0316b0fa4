import io.tenure.api.*;
import java.util.*;

/** Takes orders, and sends each to a warehouse, which is another object of this type. */
public final class Shop extends DurableObject {
  public record Line(String id) {}

  private final DurableMap<Line> lines = map("lines", Line.class);

  public void order(String id, String warehouse) {
    var line = new Line(id);
    lines.put(id, line);
    object(Shop.class, warehouse).send(Shop::ship, line);
  }

  public void ship(Line line) throws InterruptedException {
    Thread.sleep(Long.parseLong(config("shipping", "0")));
    lines.put(line.id(), line);
  }

  @ReadOnly
  public Set<String> ids() { return lines.all().keySet(); }
}
