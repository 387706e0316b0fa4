import io.tenure.api.*;
import java.time.*;

/** Passes a text on through a chain of objects, by calls. The last keeps its length. */
public final class Relay extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  /** The chain's objects are named after this one, so no two chains share any. */
  public long pass(String name, int hops, String text) {
    if (hops > 0) object(Relay.class, name + "-" + hops).call(Relay::pass, name, hops - 1, text);
    return total.update(n -> n + text.length());
  }

  public long upload(String name, int hops, int length) { return pass(name, hops, "x".repeat(length)); }
  @ReadOnly public long total() { return total.get(); }
}
