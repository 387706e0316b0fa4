package io.tenure.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption;
import io.tenure.app.Heap;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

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
  private final DoubleSupplier refusals;

  private HeapSizer(Heap heap, DoubleSupplier refusals) {
    this.refusals = refusals;
    this.heap = heap;
  }

  /** Does nothing if the operator has set the soft limit. */
  static void start(Heap heap, DoubleSupplier refusals) {
    var sizer = new HeapSizer(heap, refusals);
    if (NOT_CHOSEN.contains(sizer.jvm.getVMOption(SOFT_LIMIT).getOrigin())) {
      Thread.ofPlatform().name("heap-sizer").daemon().start(sizer::keepSizing);
    }
  }

  private void keepSizing() {
    var goal = new HeapGoal(bytesOf("InitialHeapSize"), Heap.CROWDED_BYTES);
    long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    while (true) {
      double refusedBefore = refusals.getAsDouble();
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      long beforeBytes = allocatedBytes;
      allocatedBytes = threads.getTotalThreadAllocatedBytes();
      long heapBytes = Runtime.getRuntime().totalMemory();
      long garbageBytes = allocatedBytes - beforeBytes;
      long goalBytes =
          refusals.getAsDouble() > refusedBefore
              ? goal.afterFloodedSecond(garbageBytes, heap.liveBytes(), heapBytes)
              : goal.afterSecond(garbageBytes, heap.liveBytes(), heapBytes);
      jvm.setVMOption(SOFT_LIMIT, Long.toString(goalBytes));
    }
  }

  private long bytesOf(String option) {
    return Long.parseLong(jvm.getVMOption(option).getValue());
  }
}
