package io.tenure.stalls;

import io.tenure.loop.Stopwatch.Worker;
import java.nio.file.Path;

/** A thread's counters since it started, or the difference between two readings of them. */
record ThreadUsage(long cpuNanos, long runQueueNanos, long minorFaults, long majorFaults) {
  static final ThreadUsage NONE = new ThreadUsage(0, 0, 0, 0);

  static ThreadUsage read(Worker worker) {
    return worker.procFolder().map(folder -> read(folder, TaskStat.read(folder))).orElse(NONE);
  }

  /** Leaves out the faults, which cost twice as much to read. */
  static ThreadUsage readTimes(Worker worker) {
    return worker.procFolder().map(folder -> read(folder, TaskStat.UNKNOWN)).orElse(NONE);
  }

  private static ThreadUsage read(Path procFolder, TaskStat stat) {
    String[] times = ProcFiles.words(ProcFiles.read(procFolder.resolve("schedstat")));
    return new ThreadUsage(
        ProcFiles.number(times, 0),
        ProcFiles.number(times, 1),
        stat.minorFaults(),
        stat.majorFaults());
  }

  /** All zero if the thread has ended meanwhile. */
  ThreadUsage since(ThreadUsage earlier) {
    return cpuNanos < earlier.cpuNanos
        ? NONE
        : new ThreadUsage(
            cpuNanos - earlier.cpuNanos,
            runQueueNanos - earlier.runQueueNanos,
            minorFaults - earlier.minorFaults,
            majorFaults - earlier.majorFaults);
  }
}
