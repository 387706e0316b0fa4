package io.tenure.stalls;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * What the kernel has a thread doing at one moment.
 *
 * @param function where in the kernel an uninterruptible thread waits, and otherwise empty
 */
record Whereabouts(TaskStat.State state, String function) {
  static final Whereabouts UNKNOWN = new Whereabouts(TaskStat.State.UNKNOWN, "");

  /** ZGC's heap is shared memory. The others are the address space's lock, and the hypervisor. */
  private static final Pattern ABOUT_MEMORY =
      Pattern.compile("shmem|mmap|mprotect|madvise|reclaim|async_pf");

  static Whereabouts read(Path procFolder) {
    TaskStat.State state = TaskStat.read(procFolder).state();
    boolean waits = state == TaskStat.State.UNINTERRUPTIBLE;
    return new Whereabouts(state, waits ? ProcFiles.read(procFolder.resolve("wchan")) : "");
  }

  boolean waitsForMemory() {
    return ABOUT_MEMORY.matcher(function).find();
  }

  String describe() {
    return switch (state) {
      case RUNNING -> "ready to run";
      case UNINTERRUPTIBLE -> "waiting in " + function;
      case SLEEPING -> "asleep";
      case UNKNOWN -> "not seen";
    };
  }
}
