package io.tenure.node;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that other processes leave a host almost no CPU.
 *
 * <p>Renewing a tenancy takes very little, so such a host keeps its objects although their calls
 * wait for many seconds. It is <em>starved</em> when its threads wait long for a core, and the
 * cores go to other processes. A host that is merely overloaded is not, and would only spread its
 * overload by giving objects away.
 *
 * <p>A host without objects cannot tell whether it would still starve. So it tries again after a
 * pause, which doubles with each relapse.
 */
final class Starvation {
  private static final Logger log = LoggerFactory.getLogger(Starvation.class);
  private static final Path THREAD_TIMES = Path.of("/proc/thread-self/schedstat");
  private static final String COMPLAINT =
      "other processes leave this host almost no CPU, so it leaves its objects to other hosts";

  /** On a machine that is only full, a thread gets a core within a few milliseconds. */
  private static final long LEAST_WAIT_FOR_A_CORE_NANOS = Duration.ofMillis(30).toNanos();

  private static final long FIRST_PAUSE_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(5).toNanos();

  /**
   * Running totals, at one moment.
   *
   * @param queuedNanos how long one thread has waited for a core
   * @param runs how often it has got one
   * @param processNanosPerCore the CPU time of the whole process, divided by the cores it may use
   */
  record Sample(long atNanos, long queuedNanos, long runs, long processNanosPerCore) {}

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final boolean isMeasurable = Files.isReadable(THREAD_TIMES);
  private long processNanos;
  private long processNanosPerCore;
  private Sample last;
  private long pauseNanos;
  private long pauseEndsNanos;
  private volatile boolean isStarved;

  /** Any thread may ask. */
  Optional<String> complaint() {
    return isStarved ? Optional.of(COMPLAINT) : Optional.empty();
  }

  /**
   * To be called each second, always on the same thread, which must be one that calls pass through.
   */
  void look() {
    long nowNanos = System.nanoTime();
    if (!isMeasurable) {
      return;
    }
    long processNanosBefore = processNanos;
    processNanos = system.getProcessCpuTime();
    processNanosPerCore += (processNanos - processNanosBefore) / system.getAvailableProcessors();
    try {
      String[] times = Files.readString(THREAD_TIMES).strip().split(" ", -1);
      observe(
          new Sample(
              nowNanos, Long.parseLong(times[1]), Long.parseLong(times[2]), processNanosPerCore));
    } catch (IOException e) {
      log.debug("cannot read the loop's times", e);
    }
  }

  void observe(Sample now) {
    if (last != null && showsStarvation(last, now)) {
      if (!isStarved) {
        boolean isRelapse = pauseNanos > 0 && now.atNanos - pauseEndsNanos < LONGEST_PAUSE_NANOS;
        pauseNanos = isRelapse ? Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS) : FIRST_PAUSE_NANOS;
        log.warn("For {} s or more, {}", Duration.ofNanos(pauseNanos).toSeconds(), COMPLAINT);
      }
      isStarved = true;
      pauseEndsNanos = now.atNanos + pauseNanos;
    } else if (now.atNanos - pauseEndsNanos >= 0) {
      isStarved = false;
    }
    last = now;
  }

  private static boolean showsStarvation(Sample before, Sample after) {
    long passedNanos = after.atNanos - before.atNanos;
    long queuedNanos = after.queuedNanos - before.queuedNanos;
    return queuedNanos > passedNanos / 2
        && queuedNanos > LEAST_WAIT_FOR_A_CORE_NANOS * (after.runs - before.runs)
        && after.processNanosPerCore - before.processNanosPerCore < passedNanos / 4;
  }
}
