import io.tenure.api.*;
import java.time.*;

/** Buyers, and the items that they call. */
public final class Buyer extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public long take() { return count.update(n -> n + 1); }
  public long keep(String text) { return take(); }

  /** Returns -1 if the item has been too busy. */
  public long buy(String item, int tries, int millis) {
    for (int i = 0; i < tries; i++) {
      try {
        return object(Buyer.class, item).within(Duration.ofMillis(millis)).call(Buyer::take);
      } catch (CallFailed _) {
        continue;
      }
    }
    return -1;
  }

  public long review(String item, int length) { return object(Buyer.class, item).call(Buyer::keep, "x".repeat(length)); }
  public long archive(String item, int length) { return object(Buyer.class, item).call(Buyer::keep, "y".repeat(length)); }
}
