package io.tenure.runtime.sandbox;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Watches the heap, which object code can fill in ways that nothing accounts for.
 *
 * <p>A turn that asks for more than there is merely fails, so the JVM must not exit on every
 * OutOfMemoryError. But libraries swallow those, and a node that is really out of memory cannot be
 * trusted. So while the heap is nearly full this keeps asking for more than they would, and its own
 * error goes to the uncaught exception handler.
 *
 * <p>Finding a leak and curing it takes several collections. Turns wait meanwhile, or a fast leak
 * would use up the room that the cure needs.
 */
public final class HeapMonitor {
  private static final Runtime RUNTIME = Runtime.getRuntime();

  /** The collector should be told to keep below this, or garbage alone would hold up turns. */
  public static final long CROWDED_BYTES = RUNTIME.maxMemory() / 4 * 3;

  private static final long NEARLY_FULL_BYTES = RUNTIME.maxMemory() / 8 * 7;
  private static final int PROBE_BYTES = (int) Math.min(RUNTIME.maxMemory() / 64, 32 << 20);
  private static final long PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /** A turn that is under way, or the compiler, may hold on to the old classes for a moment. */
  private static final int LOOKS_AFTER_LAST_RESORT = 3;

  /** Only a collection of the whole heap says how much of it is alive. */
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
          .filter(collector -> collector.getName().matches(".*(Major Cycles|Old|MarkSweep).*"))
          .toList();

  private final List<String> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .toList();

  private final List<AtomicBoolean> watchers = new CopyOnWriteArrayList<>();
  private volatile Runnable lastResort = () -> {};
  private volatile boolean hasLastResortFailed;
  private volatile boolean isHalfFull;
  private long collections;
  private volatile long liveBytes;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the allocation out.
  private volatile byte[] probe;

  private HeapMonitor() {}

  public static HeapMonitor watch() {
    var heap = new HeapMonitor();
    Thread.ofPlatform().name("heap").daemon().start(heap::keepWatch);
    return heap;
  }

  /**
   * What this returns is true once after each collection that left the heap three quarters full.
   */
  public BooleanSupplier crowding() {
    var crowded = new AtomicBoolean();
    watchers.add(crowded);
    return () -> crowded.getAndSet(false);
  }

  /** Whether the heap is nearly full, and something can still be done. Any thread may ask. */
  public boolean turnsMustWait() {
    // Asking the JVM takes a lock, which a host with plenty of room is spared.
    return isHalfFull && !hasLastResortFailed && isNearlyFull();
  }

  /** What the last collection of the whole heap left. Any thread may ask. */
  public long liveBytes() {
    return liveBytes;
  }

  /**
   * What to try if the heap stays crowded after the host has had its chance to make room. It runs
   * on the watching thread, and not again until a collection has found room.
   */
  public void asLastResort(Runnable remedy) {
    lastResort = remedy;
  }

  /** After an OutOfMemoryError: if there is room again, then it was this turn that took it all. */
  public static boolean hasRoomAgain() {
    if (usedBytes() > CROWDED_BYTES) {
      System.gc();
    }
    return usedBytes() <= CROWDED_BYTES;
  }

  public static boolean isNearlyFull() {
    return usedBytes() > NEARLY_FULL_BYTES;
  }

  public static long usedBytes() {
    return RUNTIME.totalMemory() - RUNTIME.freeMemory();
  }

  private void keepWatch() {
    while (true) {
      LockSupport.parkNanos(PAUSE_NANOS);
      isHalfFull = usedBytes() > RUNTIME.maxMemory() / 2;
      if (isNearlyFull()) {
        probe();
      }
      if (turnsMustWait()) {
        // With nobody allocating, the collector might see no reason to run.
        System.gc();
      }
      long count = collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
      if (count != collections) {
        collections = count;
        liveBytes =
            collectors.stream().mapToLong(each -> leftBytes(each.getLastGcInfo())).max().orElse(0);
        if (liveBytes > CROWDED_BYTES) {
          relieve();
        } else {
          hasLastResortFailed = false;
        }
      }
    }
  }

  private void relieve() {
    watchers.forEach(crowded -> crowded.set(true));
    if (!hasLastResortFailed) {
      LockSupport.parkNanos(PAUSE_NANOS);
      if (!hasRoomAgain()) {
        lastResort.run();
        hasLastResortFailed = !findsRoomSoon();
      }
    }
  }

  private static boolean findsRoomSoon() {
    for (int look = 0; look < LOOKS_AFTER_LAST_RESORT; look++) {
      if (hasRoomAgain()) {
        return true;
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    return false;
  }

  private void probe() {
    try {
      probe = new byte[PROBE_BYTES];
    } catch (OutOfMemoryError _) {
      // ZGC also fails whoever waited behind an impossible request, so only a second failure
      // counts.
      probe = new byte[PROBE_BYTES];
    }
    probe = null;
  }

  private long leftBytes(GcInfo collection) {
    return collection == null
        ? 0
        : pools.stream()
            .mapToLong(pool -> collection.getMemoryUsageAfterGc().get(pool).getUsed())
            .sum();
  }
}
