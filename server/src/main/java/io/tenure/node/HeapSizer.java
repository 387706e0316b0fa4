package io.tenure.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption;
import io.tenure.app.Heap;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Has the collector keep the heap near a {@link HeapGoal}, which it may still exceed in need.
 *
 * <p>Left alone, ZGC collects only when the heap nears its limit. Until then every new object lands
 * on a page that was never touched, and on a virtual machine those faults cost far more than
 * collecting does.
 */
final class HeapSizer {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final Set<VMOption.Origin> NOT_CHOSEN =
      Set.of(VMOption.Origin.DEFAULT, VMOption.Origin.ERGONOMIC);

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final Heap heap;

  private HeapSizer(Heap heap) {
    this.heap = heap;
  }

  /** Does nothing if the operator has set the soft limit. */
  static void start(Heap heap) {
    var sizer = new HeapSizer(heap);
    if (NOT_CHOSEN.contains(sizer.jvm.getVMOption(SOFT_LIMIT).getOrigin())) {
      Thread.ofPlatform().name("heap-sizer").daemon().start(sizer::keepSizing);
    }
  }

  private void keepSizing() {
    var goal = new HeapGoal(bytesOf("InitialHeapSize"), bytesOf(SOFT_LIMIT));
    long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    while (true) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      long beforeBytes = allocatedBytes;
      allocatedBytes = threads.getTotalThreadAllocatedBytes();
      long heapBytes = Runtime.getRuntime().totalMemory();
      long goalBytes = goal.afterSecond(allocatedBytes - beforeBytes, heap.liveBytes(), heapBytes);
      jvm.setVMOption(SOFT_LIMIT, Long.toString(goalBytes));
    }
  }

  private long bytesOf(String option) {
    return Long.parseLong(jvm.getVMOption(option).getValue());
  }
}
