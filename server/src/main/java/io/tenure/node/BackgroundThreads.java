package io.tenure.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.loop.TimeSlice;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Has the threads that compute for long, and that no call waits for, give way to those that wake.
 *
 * <p>Linux lets a running thread finish its slice of some milliseconds, and a write meets that wait
 * at each of its dozen changes of thread. A thread in the batch class never interrupts another, and
 * since Linux 6.12 one that asks for a long slice is interrupted by any with a shorter one. Their
 * share of the CPU stays as it is, so an overloaded node still collects, flushes and merges in
 * time.
 *
 * <p>On a large node the compilers must keep their share. Code that they have thrown away is slow
 * until they are done, and the loops wait for locks that they hold. But the optimising compiler has
 * a whole thread however small the node is, and on two cores it took as much as all calls for
 * minutes. So on a small node it gets a smaller share, and the launcher keeps code from recording
 * profiles that it has no time for. See journal/compiling-beside-calls.md and journal/cold-code.md.
 *
 * <p>The JVM and RocksDB start most of these threads, so they are found by name. See
 * journal/the-tail-at-peak.md.
 */
final class BackgroundThreads {
  private static final Pattern NAMES =
      Pattern.compile(
          "\\d+ \\((ZWorker|C[12] Compiler|table-(writer|merger|reclaimer)|rocksdb:high|heap-pages|archive-)");
  private static final String OPTIMISER = "(C2 Compiler";
  private static final int MOST_NICENESS = 19;
  private static final int OPTIMISER_NICENESS = 10;
  static final int MOST_CORES_OF_SMALL_NODE = 4;
  private static final File TASKS = new File("/proc/self/task");
  private static final Duration LOOK_INTERVAL = Duration.ofSeconds(2);

  // The fields of a thread's stat file, counted from the one after its name.
  static final int NICENESS_FIELD = 16;
  static final int POLICY_FIELD = 38;

  private final Set<String> seen = new HashSet<>();
  private final int cores;

  BackgroundThreads(int cores) {
    this.cores = cores;
  }

  /** Does nothing on other systems. */
  static void start() {
    if (TimeSlice.canBeChosen()) {
      Thread.ofPlatform().name("thread-classes").daemon().start(BackgroundThreads::keepLooking);
    }
  }

  private static void keepLooking() {
    var threads = new BackgroundThreads(Runtime.getRuntime().availableProcessors());
    while (true) {
      threads.classifyNewThreads();
      LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
    }
  }

  void classifyNewThreads() {
    String[] listed = TASKS.list();
    Set<String> ids = listed == null ? Set.of() : Set.copyOf(List.of(listed));
    seen.retainAll(ids);
    ids.stream().filter(seen::add).forEach(this::classify);
  }

  void classify(String id) {
    try {
      String stat = Files.readString(TASKS.toPath().resolve(id, "stat"), ISO_8859_1);
      if (NAMES.matcher(stat).lookingAt() && field(stat, POLICY_FIELD) == TimeSlice.SCHED_OTHER) {
        int niceness = field(stat, NICENESS_FIELD) + addedNiceness(stat);
        TimeSlice.giveWay(Long.parseLong(id), Math.min(niceness, MOST_NICENESS));
      }
    } catch (IOException _) {
      // The thread has ended.
    }
  }

  private int addedNiceness(String stat) {
    return stat.contains(OPTIMISER) && cores <= MOST_CORES_OF_SMALL_NODE ? OPTIMISER_NICENESS : 0;
  }

  static int field(String stat, int index) {
    return Integer.parseInt(stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1)[index]);
  }
}
