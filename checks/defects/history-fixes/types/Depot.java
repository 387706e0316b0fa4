import io.tenure.api.*;
import java.util.*;

public final class Depot extends DurableObject {
  private final DurableMap<String> rows = map("rows", String.class);

  /** Replaces so many rows by noise. */
  public void put(long from, int count, int size) {
    byte[] bytes = new byte[size * 3 / 4];
    var random = new SplittableRandom(randomId().hashCode());
    for (int i = 0; i < count; i++) {
      random.nextBytes(bytes);
      rows.put("" + (from + i), Base64.getEncoder().encodeToString(bytes));
    }
  }
}
