package io.tenure.schedules;

import io.tenure.schedules.fault.Rules;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.Trace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.rocksdb.NativeLibraryLoader;

/**
 * The JVM that plays one schedule, which {@link WorkerLauncher} starts on patched classes. It
 * prints the trace, and leaves the outcome in its folder.
 */
final class Worker {
  static final String OUTCOME_FILE = "outcome";

  private Worker() {}

  /** The arguments are the seed, a folder of its own, and the rules. */
  static void main(String[] arguments) throws IOException {
    long seed = Long.parseLong(arguments[0]);
    Path folder = Path.of(arguments[1]);
    Rules rules = Rules.fromArguments(Arrays.copyOfRange(arguments, 2, arguments.length));
    // Loading it starts real threads, which the simulation would refuse.
    NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    var trace = new Trace(System.out);
    System.setErr(trace.nodeLogs());
    // The first node to start replaces this with its own handler, which ends the failing process.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, bug) -> {
          bug.printStackTrace(System.out);
          Runtime.getRuntime().halt(1);
        });
    var schedule = new Schedule(seed, rules, folder, trace);
    Scheduler.run(seed, schedule::play);
    new Outcome(seed, Duration.ofNanos(Clock.nowNanos()), trace.violations(), trace.counts())
        .writeTo(folder.resolve(OUTCOME_FILE));
    Runtime.getRuntime().halt(0);
  }
}
