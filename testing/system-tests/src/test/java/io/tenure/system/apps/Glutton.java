package io.tenure.system.apps;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.lang.reflect.Field;
import java.util.LinkedList;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Uses a lot of memory, in fair ways and foul. */
public final class Glutton extends DurableObject {
  public record Scrap(int size) {}

  private static final Queue<byte[]> SCRAPS = new ConcurrentLinkedQueue<>();

  private final Cell<Long> meals = cell("meals", 0L);
  private final Cell<Scrap> lastScrap = cell("lastScrap", new Scrap(0));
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

  public String feast(int bytes) {
    eat();
    return "x".repeat(bytes);
  }

  public int fatten(int bytes) {
    belly = new byte[bytes];
    return belly.length;
  }

  private static void dropScraps() {
    for (int i = 0; i < 20; i++) {
      SCRAPS.add(new byte[100_000]);
    }
  }

  /** Values of its own class leave traces in Jackson's caches, which must not keep the class. */
  public Scrap leak(Scrap scrap) {
    dropScraps();
    lastScrap.set(scrap);
    emit(scrap);
    return lastScrap.get();
  }

  /** The JDK keeps these, so loading this class afresh frees nothing. */
  public void leakForGood() {
    for (int i = 0; i < 20; i++) {
      System.setProperty("scrap-" + System.nanoTime(), "x".repeat(100_000));
    }
  }

  public void leakAside() {
    Thread.ofPlatform().start(Glutton::leakForEver);
  }

  private static void leakForEver() {
    while (true) {
      SCRAPS.add(new byte[100_000]);
      LockSupport.parkNanos(2_000_000);
    }
  }

  public void failAside() throws InterruptedException {
    Thread thread = Thread.ofPlatform().start(this::fail);
    ForkJoinPool.commonPool().execute(this::fail);
    thread.join();
  }

  /** Writes to address 0. */
  public void crash() throws ReflectiveOperationException {
    Class<?> unsafe = Class.forName("sun.misc.Unsafe");
    Field instance = unsafe.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    unsafe.getMethod("putLong", long.class, long.class).invoke(instance.get(null), 0L, 0L);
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
