package io.tenure.node;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Measures how idle the cores are that this process may use. A node's own use of the CPU does not
 * show that, since other processes may be taking the rest. One thread at a time may use it.
 */
final class IdleCores {
  private static final String ALLOWED = "Cpus_allowed:";

  // A line of /proc/stat has the core's name, and then its ticks in each state. Those after the
  // eighth state are counted in the earlier ones too.
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;
  private static final int LAST_STATE = 8;

  private record Ticks(long idle, long all) {}

  private final Path proc;
  private final Map<Integer, Ticks> lastByCore = new HashMap<>();

  IdleCores(Path proc) {
    this.proc = proc;
  }

  /** In percent of one core, since the last call. Empty at first, and wherever Linux is not. */
  OptionalInt samplePercent() {
    try {
      return sample(allowedCores(), Files.readAllLines(proc.resolve("stat")));
    } catch (IOException | NumberFormatException _) {
      return OptionalInt.empty();
    }
  }

  private OptionalInt sample(BigInteger allowed, List<String> lines) {
    OptionalInt percent = OptionalInt.empty();
    for (String line : lines) {
      String[] words = line.startsWith("cpu") ? line.split(" ", -1) : new String[0];
      if (words.length <= LAST_STATE || words[0].equals("cpu")) {
        continue;
      }
      int core = Integer.parseInt(words[0].substring("cpu".length()));
      Ticks now = ticksIn(words);
      Ticks last = lastByCore.put(core, now);
      if (allowed.testBit(core) && last != null && now.all > last.all) {
        long idle = 100 * (now.idle - last.idle) / (now.all - last.all);
        percent = OptionalInt.of(percent.orElse(0) + Math.clamp(idle, 0, 100));
      }
    }
    return percent;
  }

  private static Ticks ticksIn(String[] words) {
    long all = 0;
    for (int state = 1; state <= LAST_STATE; state++) {
      all += Long.parseLong(words[state]);
    }
    return new Ticks(Long.parseLong(words[IDLE]) + Long.parseLong(words[WAITING_FOR_DISK]), all);
  }

  private BigInteger allowedCores() throws IOException {
    return Files.readAllLines(proc.resolve("self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED))
        .map(line -> new BigInteger(line.substring(ALLOWED.length()).strip().replace(",", ""), 16))
        .findFirst()
        .orElse(BigInteger.ZERO);
  }
}
