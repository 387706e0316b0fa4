package io.tenure.stalls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.loop.Stopwatch;
import io.tenure.loop.Stopwatch.Lap;
import io.tenure.loop.Stopwatch.Worker;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Notices when a loop stands still, and records why.
 *
 * <p>Its thread looks at every {@link Stopwatch} of the process twice in the time that makes a
 * stall. Work that is taking long becomes a {@link Suspect}, whose thread is then sampled closely.
 * If the recorder itself wakes late, the whole process has stood still, and that is a stall too.
 *
 * <p>Little is read until something is suspected. A node that is nearly idle is looked at seldom,
 * so that the recorder does not keep its threads awake. So is one whose stalls have used up the
 * recorder's {@link Allowance}.
 */
public final class StallRecorder implements AutoCloseable {
  private static final long STALL_NANOS = MILLISECONDS.toNanos(50);
  private static final long LOOK_INTERVAL_NANOS = STALL_NANOS / 2;
  private static final long SUSPECT_AFTER_NANOS = STALL_NANOS / 3;
  private static final long SAMPLE_INTERVAL_NANOS = STALL_NANOS / 10;
  private static final long IDLE_LOOK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Above what a node with no calls takes on a slow machine, this recorder's looks included. */
  private static final double IDLE_CORES = 0.15;

  /** A dump takes some milliseconds of CPU, and an overloaded node stalls all the time. */
  private static final long DUMP_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A stall that lasts this long may never end, and is recorded at once. */
  private static final long ENDLESS_NANOS = SECONDS.toNanos(5);

  /** While the recorder wakes on time, the counters that would explain a delay hardly move. */
  private static final long BASELINE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private static final long PUNCTUAL_NANOS = MILLISECONDS.toNanos(2);
  private static final long REVIEW_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long LOG_FILE_BYTES = 2 << 20;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final StallLog log;

  /** Brief stalls can be many, and must not push the records of the long ones out. */
  private final StallLog briefLog;

  private final BriefStalls brief;
  private final MeterRegistry meters;
  private final Thread thread = Thread.ofPlatform().name("stalls").daemon().unstarted(this::run);
  private final Map<Lap, Suspect> suspects = new HashMap<>();
  private final Set<Lap> endless = new HashSet<>();
  private volatile boolean closed;
  private Surroundings lastReview;
  private long cpuNanosAtReview;
  private boolean isIdle;
  private ThreadUsage usageBefore;
  private JvmPauses pausesBefore;
  private long nextBaselineNanos = System.nanoTime();
  private long nextDumpNanos = System.nanoTime();

  private StallRecorder(Path file, MeterRegistry meters) {
    this.log = new StallLog(file, LOG_FILE_BYTES);
    this.briefLog =
        new StallLog(file.resolveSibling(file.getFileName() + ".brief"), LOG_FILE_BYTES);
    this.brief = new BriefStalls(STALL_NANOS, meters);
    this.meters = meters;
  }

  public static StallRecorder start(Path file, MeterRegistry meters) {
    var recorder = new StallRecorder(file, meters);
    recorder.thread.start();
    return recorder;
  }

  /** Waits until the stalls that have been found are in the file. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    log.close();
    briefLog.close();
  }

  private void run() {
    lastReview = Surroundings.read();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    var allowance = new Allowance(System.nanoTime());
    while (!closed) {
      look();
      if (suspects.isEmpty() && System.nanoTime() - lastReview.atNanos() > REVIEW_INTERVAL_NANOS) {
        review();
      }
      long usualNanos = isIdle ? IDLE_LOOK_INTERVAL_NANOS : LOOK_INTERVAL_NANOS;
      long wantedNanos = suspects.isEmpty() ? usualNanos : SAMPLE_INTERVAL_NANOS;
      boolean mustSave =
          allowance.isOverdrawnBy(threads.getCurrentThreadCpuTime(), System.nanoTime());
      sleep(mustSave ? IDLE_LOOK_INTERVAL_NANOS : wantedNanos);
    }
  }

  private void look() {
    long nowNanos = System.nanoTime();
    Set<Lap> slow = slowLaps(nowNanos);
    endless.retainAll(slow);
    slow.removeAll(endless);
    slow.forEach(lap -> suspects.computeIfAbsent(lap, Suspect::new).sample(nowNanos));
    for (Suspect suspect : List.copyOf(suspects.values())) {
      if (!slow.contains(suspect.lap)) {
        conclude(suspect);
      } else if (suspect.lastedNanos >= ENDLESS_NANOS) {
        endless.add(suspect.lap);
        conclude(suspect);
      } else if (suspect.lastedNanos >= STALL_NANOS) {
        dumpThreadsFor(suspect);
      }
    }
  }

  /** A thread may be timed by one stopwatch within another, and then the outer one counts. */
  private static Set<Lap> slowLaps(long nowNanos) {
    Map<Worker, Lap> oldest = new HashMap<>();
    for (Stopwatch stopwatch : Stopwatch.all()) {
      stopwatch
          .lap()
          .filter(lap -> nowNanos - lap.startedNanos() >= SUSPECT_AFTER_NANOS)
          .ifPresent(lap -> oldest.merge(lap.worker(), lap, StallRecorder::older));
    }
    return new HashSet<>(oldest.values());
  }

  private static Lap older(Lap one, Lap other) {
    return one.startedNanos() - other.startedNanos() < 0 ? one : other;
  }

  private void dumpThreadsFor(Suspect suspect) {
    if (suspect.threadDump.isEmpty() && System.nanoTime() - nextDumpNanos >= 0) {
      suspect.threadDump = ThreadDump.take(suspect.lap.worker().thread());
      nextDumpNanos = System.nanoTime() + DUMP_INTERVAL_NANOS;
    }
  }

  private void conclude(Suspect suspect) {
    suspects.remove(suspect.lap);
    if (suspect.lastedNanos >= STALL_NANOS) {
      Evidence evidence = suspect.evidence();
      write(
          suspect.lap.worker().thread().getName(),
          suspect.lap.startedNanos(),
          suspect.lastedNanos,
          evidence.cause(),
          evidence.describe() + suspect.threadDump);
    }
  }

  private void sleep(long nanos) {
    if (System.nanoTime() - nextBaselineNanos >= 0) {
      usageBefore = ThreadUsage.readTimes(Worker.current());
      pausesBefore = JvmPauses.read();
      nextBaselineNanos = System.nanoTime() + BASELINE_INTERVAL_NANOS;
    }
    long dueNanos = System.nanoTime() + nanos;
    LockSupport.parkNanos(nanos);
    long lateNanos = System.nanoTime() - dueNanos;
    if (lateNanos >= PUNCTUAL_NANOS) {
      nextBaselineNanos = dueNanos;
    }
    if (lateNanos >= STALL_NANOS) {
      var evidence =
          new Evidence(
              lateNanos,
              ThreadUsage.readTimes(Worker.current()).since(usageBefore),
              JvmPauses.read().since(pausesBefore),
              Whereabouts.UNKNOWN,
              /* wasHeapFull= */ false);
      Cause cause = evidence.cause() == Cause.UNKNOWN ? Cause.SUSPENDED : evidence.cause();
      write("the process", dueNanos, lateNanos, cause, evidence.describe());
    }
  }

  private void write(String who, long startedNanos, long lastedNanos, Cause cause, String details) {
    meters.timer("tenure.stalls", "cause", cause.label()).record(lastedNanos, NANOSECONDS);
    Instant began = Instant.now().minusNanos(System.nanoTime() - startedNanos);
    log.append(
        "%s %s stood still for %d ms: %s\n%s%s\n"
            .formatted(
                began.truncatedTo(ChronoUnit.MILLIS),
                who,
                NANOSECONDS.toMillis(lastedNanos),
                cause.label(),
                Surroundings.read().describeSince(lastReview),
                details));
  }

  /** Takes the readings that the next stall's are compared with, and sets the pace. */
  private void review() {
    Surroundings now = Surroundings.read();
    Stopwatch.all().forEach(stopwatch -> stopwatch.takeSlowLaps(brief::add));
    Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    brief
        .takeSummary()
        .map(
            summary ->
                "%s brief stalls: %s\n%s\n".formatted(time, summary, now.describeSince(lastReview)))
        .ifPresent(briefLog::append);
    long cpuNanos = system.getProcessCpuTime();
    isIdle = cpuNanos - cpuNanosAtReview < IDLE_CORES * (now.atNanos() - lastReview.atNanos());
    cpuNanosAtReview = cpuNanos;
    lastReview = now;
  }
}
