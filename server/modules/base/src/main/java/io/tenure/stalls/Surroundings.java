package io.tenure.stalls;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** Counters of the whole process and of its machine, which show what else went on near a stall. */
record Surroundings(
    long atNanos,
    TaskStat process,
    long compilerMillis,
    long heapBytes,
    long stolenTicks,
    long cpuPressureMicros,
    long ioPressureMicros,
    long memoryPressureMicros) {
  private static final CompilationMXBean COMPILER = ManagementFactory.getCompilationMXBean();

  /** In the first line of {@code /proc/stat}, which has two spaces after its first word. */
  private static final int STOLEN_AT = 9;

  /** In a line like {@code some avg10=0.00 avg60=0.00 avg300=0.00 total=0}. */
  private static final int PRESSURE_TOTAL_AT = 8;

  static Surroundings read() {
    return new Surroundings(
        System.nanoTime(),
        TaskStat.read(Path.of("/proc/self")),
        COMPILER == null ? 0 : COMPILER.getTotalCompilationTime(),
        Runtime.getRuntime().totalMemory(),
        number("/proc/stat", STOLEN_AT),
        number("/proc/pressure/cpu", PRESSURE_TOTAL_AT),
        number("/proc/pressure/io", PRESSURE_TOTAL_AT),
        number("/proc/pressure/memory", PRESSURE_TOTAL_AT));
  }

  String describeSince(Surroundings earlier) {
    return """
          process, in the last %d ms: %d minor and %d major page faults, %d ms of compiling, \
        heap %d MiB (%+d)
          machine, in the same time: %d ms stolen by the hypervisor; some thread waited for a core \
        for %d ms, for the disk %d ms, for memory %d ms
        """
        .formatted(
            NANOSECONDS.toMillis(atNanos - earlier.atNanos),
            process.minorFaults() - earlier.process.minorFaults(),
            process.majorFaults() - earlier.process.majorFaults(),
            compilerMillis - earlier.compilerMillis,
            heapBytes >> 20,
            (heapBytes - earlier.heapBytes) >> 20,
            NANOSECONDS.toMillis((stolenTicks - earlier.stolenTicks) * ProcFiles.TICK_NANOS),
            (cpuPressureMicros - earlier.cpuPressureMicros) / 1000,
            (ioPressureMicros - earlier.ioPressureMicros) / 1000,
            (memoryPressureMicros - earlier.memoryPressureMicros) / 1000);
  }

  private static long number(String file, int index) {
    return ProcFiles.number(ProcFiles.words(ProcFiles.read(Path.of(file))), index);
  }
}
