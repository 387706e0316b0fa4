package io.tenure.torture;

import io.tenure.testkit.PlantedBug;
import io.tenure.torture.check.Verdict;
import io.tenure.torture.cluster.Layout;
import io.tenure.torture.cluster.Quillroom;
import io.tenure.torture.fault.Fault;
import io.tenure.torture.fault.Schedule;
import io.tenure.torture.history.Entry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

@Command(
    name = "tenure torture",
    description = "Runs a cluster under load and faults, and checks each promise.",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = {RecordCommand.class, CheckCommand.class, StormCommand.class})
final class TortureCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d+)(?:\\.\\.(\\d+))?");

  @Spec CommandSpec spec;

  @Option(
      names = {"--seed", "--seeds"},
      paramLabel = "N|A..B",
      description = "One run for each seed.")
  String seeds = "1";

  // Repeats chosen faults, and reaches those that no seed draws, such as floods and false-vouch.
  // Off so that seeds try combinations that nobody chose. Give it to study one fault. Not measured,
  // and no journal entry treats it; docs/torture.md lists the faults.
  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "These, in this order, instead of the seed's: ${COMPLETION-CANDIDATES}.")
  List<Fault> faults;

  @Option(names = "--count", paramLabel = "N", description = "How many faults a seed draws.")
  int count = 10;

  @Option(names = "--layout", description = "${COMPLETION-CANDIDATES}; by default the seed's.")
  Layout layout;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Of each host and each edge; by default 1 for odd seeds and 3 for even ones.")
  Integer threads;

  @Option(names = "--objects", paramLabel = "N", description = "Busy objects of each type.")
  int objectsPerType = 3;

  // Puts TLS and tokens through the faults too. Off as it is on a node, where security cost about
  // 12% of the CPU (journal/cpu-per-request.md). Give it after a change to links or tokens. No
  // journal entry treats the flag; journal/deployment.md records two runs.
  @Option(names = "--secure", description = "Run with security on; see docs/security.md.")
  boolean isSecure;

  // Puts the Node workers through the faults too. Off because it needs Node and npm. Give it after
  // a
  // change to runtime.script or to tenure-objects. See journal/typescript.md.
  @Option(names = "--typescript", description = "Run Quillroom's four types in TypeScript.")
  boolean isTypeScript;

  // Shows that a check can fail. Off because the server is then wrong on purpose. Give it after
  // changing a check. The gain was not measured. See journal/checks-that-could-not-fail.md and
  // journal/bugs/planted-bug-passed-on-any-complaint.md.
  @Option(
      names = "--plant",
      paramLabel = "BUG",
      description =
          "To see the checks fail, run a copy of the server with this bug: no-epoch-check,"
              + " reply-before-commit, read-after-lease, keys-not-saved, votes-at-once.")
  PlantedBug bug;

  @Option(names = "--out", paramLabel = "DIR", description = "Each seed gets a folder here.")
  Path out = Path.of(".tenure/torture");

  @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "This.")
  boolean help;

  @Override
  public Integer call() throws IOException {
    PrintWriter console = spec.commandLine().getOut();
    var total = new Verdict();
    Map<Fault, Integer> injected = new EnumMap<>(Fault.class);
    List<String> failures = new ArrayList<>();
    for (Run run : seeds().mapToObj(this::plan).toList()) {
      Path folder = out.resolve("seed-" + run.seed()).toAbsolutePath();
      console.println(run.command());
      Run.Result result = run.execute(folder, console::println);
      result.injected().forEach(fault -> injected.merge(fault, 1, Integer::sum));
      total.add(result.verdict());
      console.print(result.verdict().examples());
      console.printf("seed %d %s%n%n", run.seed(), result.verdict().passed() ? "passed" : "FAILED");
      if (!result.verdict().passed()) {
        failures.add("Seed " + run.seed() + " failed; see " + folder);
      }
    }
    summarize(console, injected, total);
    failures.forEach(console::println);
    return total.passed() ? Main.HELD : Main.BROKEN;
  }

  private LongStream seeds() {
    Matcher range = RANGE.matcher(seeds);
    if (!range.matches()) {
      throw new IllegalArgumentException("seeds are a number, or a range like 1..20");
    }
    long first = Long.parseLong(range.group(1));
    long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
    if (last < first) {
      throw new IllegalArgumentException("there are no seeds in " + seeds);
    }
    return LongStream.rangeClosed(first, last);
  }

  Run plan(long seed) {
    List<Layout> layouts =
        Stream.of(Layout.COMBINED, Layout.SEPARATED, Layout.SPARE)
            .filter(each -> faults == null || faults.stream().allMatch(one -> one.suits(each)))
            .toList();
    Layout chosen = layout != null ? layout : layouts.get(Math.floorMod(seed - 1, layouts.size()));
    List<Fault> schedule =
        faults != null ? faults : Schedule.draw(chosen, count, new SplittableRandom(seed).split());
    Schedule.validate(chosen, schedule);
    // Not drawn, since a draw would change all that the seed decides after it.
    int seedsThreads = seed % 2 == 0 ? 3 : 1;
    return new Run(
        seed,
        chosen,
        threads != null ? threads : seedsThreads,
        schedule,
        objectsPerType,
        bug,
        isSecure,
        isTypeScript ? Quillroom.TYPESCRIPT : Quillroom.JAVA);
  }

  private static void summarize(PrintWriter console, Map<Fault, Integer> injected, Verdict total) {
    Map<String, Long> waits = total.longestWaitMicros();
    int sum = injected.values().stream().mapToInt(Integer::intValue).sum();
    console.printf("%d faults, and the longest that a write had to wait:%n", sum);
    injected.forEach(
        (fault, times) -> {
          Long micros =
              Stream.of(fault.toString(), fault + Entry.Watch.ONCE_LET_IN)
                  .map(waits::get)
                  .filter(Objects::nonNull)
                  .max(Long::compare)
                  .orElse(null);
          console.printf(
              "  %-20s %4d %10s%n", fault, times, micros == null ? "" : Entry.seconds(micros));
        });
    console.printf("Promises:%n%s", total.table());
  }
}
