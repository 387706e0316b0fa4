package io.tenure.runtime.script;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits what the processes of kept instances hold together, over all bundles, by ending the
 * largest. Only the private memory that each has gained since it was idle counts. Any thread may
 * use this.
 */
final class KeptMemory {
  private static final Logger LOG = LoggerFactory.getLogger(KeptMemory.class);
  private static final Duration CHECK_EVERY = Duration.ofMillis(250);

  static final long MACHINE_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

  static final KeptMemory OF_THIS_HOST = new KeptMemory(Math.max(1L << 30, MACHINE_BYTES / 2));

  private record Watched(Worker worker, long idleBytes) {
    long grownBytes() {
      return Math.max(0, worker.privateBytes() - idleBytes);
    }
  }

  private record Held(Worker worker, long bytes) {}

  private final long mostBytes;
  private final List<Watched> workers = new ArrayList<>();

  KeptMemory(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** To be called before the process has any instance. */
  synchronized void watch(Worker worker) {
    workers.add(new Watched(worker, worker.privateBytes()));
    if (workers.size() == 1) {
      checkLater();
    }
  }

  private void checkLater() {
    CompletableFuture.delayedExecutor(
            CHECK_EVERY.toMillis(), TimeUnit.MILLISECONDS, Workers.STARTER)
        .execute(this::check);
  }

  private synchronized void check() {
    workers.removeIf(it -> !it.worker().isUsable());
    if (!workers.isEmpty()) {
      checkLater();
    }
    List<Held> smallestFirst =
        workers.stream()
            .map(it -> new Held(it.worker(), it.grownBytes()))
            .sorted(Comparator.comparingLong(Held::bytes))
            .toList();
    long bytes = 0;
    for (Held held : smallestFirst) {
      bytes += held.bytes();
      if (bytes > mostBytes) {
        LOG.warn(
            "Kept instances hold over {} MiB on this host. Ending a process of {} MiB with its own",
            mostBytes >> 20,
            held.bytes() >> 20);
        held.worker().stop();
      }
    }
  }
}
