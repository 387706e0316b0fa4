package io.tenure.stalls;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How long the JVM has stopped all its threads, since it started or between two readings. The time
 * at safepoints includes the wait for the last thread to reach one, and the collector's pauses.
 */
record JvmPauses(long safepointMillis, long collectorMillis) {
  /** The other beans time whole cycles, during which the program goes on. */
  private static final List<GarbageCollectorMXBean> PAUSING =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(bean -> !bean.getName().endsWith("Cycles"))
          .toList();

  private static final LongSupplier SAFEPOINT_MILLIS = findSafepointTime();

  static JvmPauses read() {
    long collectorMillis = 0;
    for (GarbageCollectorMXBean bean : PAUSING) {
      collectorMillis += bean.getCollectionTime();
    }
    return new JvmPauses(SAFEPOINT_MILLIS.getAsLong(), collectorMillis);
  }

  JvmPauses since(JvmPauses earlier) {
    return new JvmPauses(
        safepointMillis - earlier.safepointMillis, collectorMillis - earlier.collectorMillis);
  }

  /** No public interface has this. Without the export in {@code jvm.options} it reads as 0. */
  private static LongSupplier findSafepointTime() {
    try {
      Object bean =
          Class.forName("sun.management.ManagementFactoryHelper")
              .getMethod("getHotspotRuntimeMBean")
              .invoke(null);
      Class<?> type = Class.forName("sun.management.HotspotRuntimeMBean");
      // Despite its name, the total leaves out the wait for threads to arrive.
      Method arriving = type.getMethod("getSafepointSyncTime");
      Method stopped = type.getMethod("getTotalSafepointTime");
      return () -> {
        try {
          return (Long) arriving.invoke(bean) + (Long) stopped.invoke(bean);
        } catch (ReflectiveOperationException _) {
          return 0;
        }
      };
    } catch (ReflectiveOperationException _) {
      return () -> 0;
    }
  }
}
