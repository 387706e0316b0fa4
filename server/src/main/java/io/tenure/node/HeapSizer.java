package io.tenure.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import com.sun.management.VMOption;
import io.tenure.runtime.sandbox.HeapMonitor;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Has the collector keep the heap near a {@link HeapGoal}, which it may still exceed in need.
 *
 * <p>Left alone, ZGC collects only when the heap nears its limit. Until then every new object lands
 * on a page that was never touched, and on a virtual machine those faults cost far more than
 * collecting does.
 */
final class HeapSizer {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final long MOST_MARGIN_BYTES = 512 << 20;

  // Loading classes and opening replicas makes this much garbage, which says nothing of the load.
  private static final int START_SECONDS = 15;
  private static final long START_BYTES_PER_SECOND = 64 << 20;

  private static final Set<VMOption.Origin> NOT_CHOSEN =
      Set.of(VMOption.Origin.DEFAULT, VMOption.Origin.ERGONOMIC);

  private final HotSpotDiagnosticMXBean jvm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final HeapMonitor heap;
  private final LongSupplier refusedCalls;

  private HeapSizer(HeapMonitor heap, LongSupplier refusedCalls) {
    this.heap = heap;
    this.refusedCalls = refusedCalls;
  }

  /** Does nothing if the operator has set the soft limit. */
  static void start(HeapMonitor heap, LongSupplier refusedCalls) {
    var sizer = new HeapSizer(heap, refusedCalls);
    if (NOT_CHOSEN.contains(sizer.jvm.getVMOption(SOFT_LIMIT).getOrigin())) {
      Thread.ofPlatform().name("heap-sizer").daemon().start(sizer::keepSizing);
    }
  }

  private void keepSizing() {
    long reserveBytes = HeapReserve.bytes();
    var goal =
        new HeapGoal(Math.max(reserveBytes, bytesOf("InitialHeapSize")), HeapMonitor.CROWDED_BYTES);
    jvm.setVMOption(SOFT_LIMIT, Long.toString(goal.leastBytes()));
    Optional<HeapPages> pages = HeapFile.find().map(HeapPages::new).filter(HeapPages::start);
    if (reserveBytes > 0) {
      pages.ifPresentOrElse(it -> it.expect(reserveBytes), () -> HeapReserve.touch(reserveBytes));
    }
    for (long seconds = 0; ; seconds++) {
      long allocatedBefore = threads.getTotalThreadAllocatedBytes();
      long refusedBefore = refusedCalls.getAsLong();
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      long allocatedBytes = threads.getTotalThreadAllocatedBytes() - allocatedBefore;
      long startBytes = seconds < START_SECONDS ? START_BYTES_PER_SECOND : 0;
      var second =
          new HeapGoal.Second(
              Math.max(0, allocatedBytes - startBytes), refusedCalls.getAsLong() > refusedBefore);
      long goalBytes = goal.after(second, heap.liveBytes(), Runtime.getRuntime().totalMemory());
      jvm.setVMOption(SOFT_LIMIT, Long.toString(goalBytes));
      // The collector goes beyond the goal when garbage comes faster than it had foreseen.
      long marginBytes = Math.min(second.allocatedBytes(), MOST_MARGIN_BYTES);
      long heapBytes = Runtime.getRuntime().totalMemory();
      long nextBytes = Math.clamp(goalBytes, heapBytes, heapBytes + second.allocatedBytes());
      // Much of an idle node's heap has never been touched, and huge pages would give it memory.
      if (reserveBytes > 0 || goalBytes > 2 * HeapGoal.SMALLEST_BYTES) {
        pages.ifPresent(it -> it.expect(Math.max(reserveBytes, nextBytes + marginBytes)));
      }
    }
  }

  private long bytesOf(String option) {
    return Long.parseLong(jvm.getVMOption(option).getValue());
  }
}
