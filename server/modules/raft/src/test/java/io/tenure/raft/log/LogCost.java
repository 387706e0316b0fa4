package io.tenure.raft.log;

import com.google.protobuf.ByteString;
import io.tenure.kv.Folders;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Measures what one node's logs cost, for journal/node-log.md. Its argument is a folder.
 *
 * <p>Each group takes an entry every 4 ms. The node is the near follower of a third of them, and
 * syncs those at once. It leads another third, whose syncs may wait 10 ms, and gets the rest in
 * bunches 24 ms apart.
 */
final class LogCost {
  private static final int BYTES_PER_SECOND = 7_500_000;
  private static final int ENTRY_EVERY_MILLIS = 4;
  private static final int BUNCH_EVERY_MILLIS = 24;
  private static final int KEPT_BYTES = 8 << 20;
  private static final int MEASURED_MILLIS = 4000;
  private static final int WARM_UP_MILLIS = 3000;
  private static final long MILLI_NANOS = 1_000_000;

  private final List<EntryLog> logs = new ArrayList<>();
  private final long[] lastIndexes;
  private final NodeLog node;
  private final Queue<Runnable> afterPass = new ConcurrentLinkedQueue<>();
  private final Queue<Long> waitsNanos = new ConcurrentLinkedQueue<>();
  private final int groups;
  private final ByteString data;

  private LogCost(Path folder, int groups, ExecutorService background) throws IOException {
    this.groups = groups;
    byte[] bytes = new byte[BYTES_PER_SECOND / 1000 * ENTRY_EVERY_MILLIS / groups];
    new SplittableRandom(1).nextBytes(bytes);
    this.data = ByteString.copyFrom(bytes);
    this.lastIndexes = new long[groups];
    this.node = new NodeLog("a", folder, afterPass::add, background);
    for (int number = 0; number < groups; number++) {
      Path replica = folder.resolve(Integer.toString(number));
      Files.createDirectories(replica.resolve("meta"));
      var settings = new LogSettings(replica, 16 << 20, () -> false);
      var latch = new FailureLatch(failure -> System.out.println("failed: " + failure));
      logs.add(node.open(settings, 0, latch, _ -> {}));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path folder = Files.createTempDirectory(Path.of(arguments[0]), "log-cost");
    try (ExecutorService background = Executors.newCachedThreadPool()) {
      for (int groups : List.of(3, 9, 27)) {
        System.out.println(new LogCost(folder, groups, background).measure());
        Folders.delete(folder);
      }
    }
  }

  /** Counts the CPU of all Java threads but this one, and so leaves out the compiler. */
  private String measure() {
    drive(WARM_UP_MILLIS);
    waitsNanos.clear();
    long startNanos = othersCpuNanos();
    drive(MEASURED_MILLIS);
    long usedNanos = othersCpuNanos() - startNanos;
    long[] waits = waitsNanos.stream().mapToLong(Long::longValue).sorted().toArray();
    logs.forEach(EntryLog::close);
    node.close();
    return "%d groups: %.1f%% of a core. An urgent sync took %.2f ms at p50, and %.2f at p99"
        .formatted(
            groups,
            100.0 * usedNanos / (MEASURED_MILLIS * MILLI_NANOS),
            (double) waits[waits.length / 2] / MILLI_NANOS,
            (double) waits[waits.length * 99 / 100] / MILLI_NANOS);
  }

  private static long othersCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return LongStream.of(threads.getAllThreadIds())
        .filter(id -> id != Thread.currentThread().threadId())
        .map(threads::getThreadCpuTime)
        .sum();
  }

  private void drive(int millis) {
    long startNanos = System.nanoTime();
    for (int now = 0; now < millis; now++) {
      LockSupport.parkNanos(startNanos + now * MILLI_NANOS - System.nanoTime());
      for (int group = 0; group < groups; group++) {
        boolean isFar = group % 3 == 2;
        int everyMillis = isFar ? BUNCH_EVERY_MILLIS : ENTRY_EVERY_MILLIS;
        if ((now + group) % everyMillis == 0) {
          append(group, everyMillis / ENTRY_EVERY_MILLIS, group % 3 == 1 ? 10 : 0);
        }
      }
      while (!afterPass.isEmpty()) {
        afterPass.remove().run();
      }
    }
  }

  private void append(int number, int count, int withinMillis) {
    EntryLog log = logs.get(number);
    long keptEntries = KEPT_BYTES / data.size();
    for (int i = 0; i < count; i++) {
      long index = ++lastIndexes[number];
      log.append(1, List.of(new Entry(index, 1, Entry.Kind.COMMAND, data)));
      if (index % keptEntries == 0) {
        log.dropBefore(index - keptEntries);
      }
    }
    long askedNanos = System.nanoTime();
    Runnable timing = () -> waitsNanos.add(System.nanoTime() - askedNanos);
    log.sync(withinMillis * MILLI_NANOS, withinMillis == 0 ? timing : () -> {});
  }
}
