package io.tenure.system.apps;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.util.LinkedList;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Uses a lot of memory, in fair ways and foul. */
public final class Glutton extends DurableObject {
  private static final Queue<byte[]> SCRAPS = new ConcurrentLinkedQueue<>();

  private final Cell<Long> meals = cell("meals", 0L);
  private final DurableMap<String> larder = map("larder", String.class);

  private byte[] belly = {};

  public long eat() {
    return meals.update(count -> count + 1);
  }

  public int store(String food, int times) {
    larder.put("food", food.repeat(times));
    return food.length() * times;
  }

  @ReadOnly
  public String fetch() {
    return Objects.requireNonNullElse(larder.get("food"), "");
  }

  @ReadOnly
  public int weigh() {
    return fetch().length();
  }

  public int fatten(int bytes) {
    belly = new byte[bytes];
    return belly.length;
  }

  public void leak() {
    for (int i = 0; i < 20; i++) {
      SCRAPS.add(new byte[100_000]);
    }
  }

  public void fail() {
    throw new IllegalStateException("an ordinary bug");
  }

  /** One allocation inside the JDK, larger than the heap. */
  public int gulp() {
    return "x".repeat(2_000_000_000).length();
  }

  /** Too quick for the watchdog. */
  public int redouble() {
    String text = "x";
    while (!text.isEmpty()) {
      text += text;
    }
    return text.length();
  }

  /** Fills the heap with small things, and passes no stop check on the way. */
  @SuppressWarnings("JdkObsolete")
  public int gorge() {
    return IntStream.range(0, Integer.MAX_VALUE)
        .boxed()
        .collect(Collectors.toCollection(LinkedList::new))
        .size();
  }
}
