package io.tenure.schedules;

import io.tenure.schedules.fault.DiskRule;
import io.tenure.schedules.fault.Fault;
import io.tenure.schedules.fault.Round;
import io.tenure.schedules.fault.Rules;
import io.tenure.schedules.patch.PlantedBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "tenure schedules",
    sortOptions = false,
    description =
        "Runs real stores and coordinators in simulated time, under seeded schedules of faults,"
            + " and checks safety and progress. Exits with 1 if any schedule fails.")
public final class SchedulesCommand implements Callable<Integer> {
  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "N[-M]",
      defaultValue = "1-20",
      description = "Seeds and ranges of seeds. Default: ${DEFAULT-VALUE}.")
  private List<String> ranges;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "How many to run at once. Each takes a core. Default: ${DEFAULT-VALUE}.")
  private int parallel = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where the traces of failures go. Default: target/schedules.")
  private Path out = Path.of(System.getProperty("tenure.root", "."), "target", "schedules");

  // Lets you read or compare runs that passed. Off because traces take space, and mostly only
  // failures are read. Give it to see whether a seed replays. Not measured, and no journal entry
  // treats it.
  @Option(names = "--keep", description = "Keep the traces of schedules that pass, too.")
  private boolean keepsAllTraces;

  // Finds a suspected bug sooner: sieges with only drains and crashes showed a stale read in 4 of
  // 142 schedules, against 2 of 1,044. Off because it leaves the other faults out. Give it when you
  // know what to look for. See journal/schedules.md.
  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Play only these, of ${COMPLETION-CANDIDATES}. Default: each round draws its own.")
  private List<Fault> faults = List.of();

  // Spends all the time on one kind of round: 40 schedules of recoveries found 6 voters that never
  // caught up. Off because it leaves the other kinds out. Give it after a change to what one kind
  // tests. See journal/schedules.md.
  @Option(
      names = "--rounds",
      paramLabel = "KIND",
      split = ",",
      description = "Play these rounds, in this order: ${COMPLETION-CANDIDATES}.")
  private List<Round> rounds = List.of();

  @Option(
      names = "--disk-rule",
      paramLabel = "RULE",
      description =
          "When a second disk of a group may forget: while a good-copy is left (the default, as the guarantees assume), once the first is refilled, once a new entry is committed, or with none at any time.")
  private DiskRule diskRule = DiskRule.GOOD_COPY;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For each schedule's JVM: a log level, say, or a debugger.")
  private List<String> jvmOptions = List.of();

  @Option(
      names = "--plant",
      paramLabel = "BUG",
      description = "Plants a bug, to see the checks fail: ${COMPLETION-CANDIDATES}.")
  private List<PlantedBug> bugs = List.of();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SchedulesCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    long startedNanos = System.nanoTime();
    List<Long> seeds = ranges.stream().flatMapToLong(SchedulesCommand::parseRange).boxed().toList();
    List<Outcome> outcomes = new ArrayList<>();
    try (var launcher = new WorkerLauncher(out, jvmOptions, bugs);
        ExecutorService pool = Executors.newFixedThreadPool(parallel)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> abandon(pool, launcher)));
      List<Future<Outcome>> plays =
          seeds.stream().map(seed -> pool.submit(() -> play(launcher, seed))).toList();
      for (Future<Outcome> play : plays) {
        outcomes.add(play.get());
      }
    }
    var summary = new Summary(outcomes);
    summary.print(System.out, Duration.ofNanos(System.nanoTime() - startedNanos));
    return summary.failures() == 0 ? 0 : 1;
  }

  private Outcome play(WorkerLauncher launcher, long seed)
      throws IOException, InterruptedException {
    long startedNanos = System.nanoTime();
    Outcome outcome = launcher.play(seed, new Rules(faults, diskRule, rounds));
    String times =
        "%d s simulated in %.1f s"
            .formatted(
                outcome.simulatedTime().toSeconds(), (System.nanoTime() - startedNanos) / 1e9);
    if (outcome.hasPassed()) {
      System.out.printf("seed %d passed (%s)%n", seed, times);
      if (!keepsAllTraces) {
        Files.delete(launcher.traceOf(seed));
      }
    } else {
      System.out.printf(
          "seed %d FAILED %s (%s) %s: %s%n",
          seed,
          outcome.violations().keySet(),
          times,
          launcher.traceOf(seed),
          outcome.violations().values().iterator().next());
    }
    return outcome;
  }

  private static void abandon(ExecutorService pool, WorkerLauncher launcher) {
    pool.shutdownNow();
    pool.close();
    try {
      launcher.close();
    } catch (IOException e) {
      System.err.println("tenure schedules: could not clean up: " + e);
    }
  }

  private static LongStream parseRange(String range) {
    String[] ends = range.split("-", 2);
    return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]));
  }
}
