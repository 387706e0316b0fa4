package io.tenure.loop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** How busy some of the machine's cores are, with any process's work, as Linux counts it. */
final class CoreUsage {
  private static final String ALLOWED = "Cpus_allowed_list:";

  // A line of /proc/stat has a core's name, and then its ticks in each of eight states.
  private static final String CORE = "cpu";
  private static final int STATES = 8;
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;

  private final BitSet cores = new BitSet();
  private long busyTicks;
  private long allTicks;

  /** Watches the cores that these lines of a process's {@code status} file allow it. */
  CoreUsage(List<String> status) {
    for (String line : status) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
  }

  static CoreUsage ofThisProcess() {
    return new CoreUsage(linesOf("/proc/self/status"));
  }

  /** From 0 to 1, since the last call. It is 0 where the system does not tell. */
  double takeBusyShare() {
    return takeBusyShare(linesOf("/proc/stat"));
  }

  double takeBusyShare(List<String> stat) {
    long busyBefore = busyTicks;
    long allBefore = allTicks;
    busyTicks = 0;
    allTicks = 0;
    for (String line : stat) {
      if (line.startsWith(CORE) && !line.startsWith(CORE + " ")) {
        count(line.substring(CORE.length()).split(" ", -1));
      }
    }
    return allTicks > allBefore
        ? (double) (busyTicks - busyBefore) / (double) (allTicks - allBefore)
        : 0;
  }

  private void count(String[] words) {
    if (words.length > STATES && cores.get(Integer.parseInt(words[0]))) {
      for (int state = 1; state <= STATES; state++) {
        long ticks = Long.parseLong(words[state]);
        allTicks += ticks;
        busyTicks += state == IDLE || state == WAITING_FOR_DISK ? 0 : ticks;
      }
    }
  }

  private static List<String> linesOf(String file) {
    try {
      return Files.readAllLines(Path.of(file), ISO_8859_1);
    } catch (IOException _) {
      return List.of();
    }
  }
}
