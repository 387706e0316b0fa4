package io.tenure.schedules;

import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Violation;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;

/** What a run of many schedules found, and how often they took each rare path. */
record Summary(List<Outcome> outcomes) {
  private static final int MOST_SEEDS_LISTED = 30;

  long failures() {
    return outcomes.stream().filter(outcome -> !outcome.hasPassed()).count();
  }

  List<Long> seedsWith(Violation kind) {
    return outcomes.stream()
        .filter(outcome -> outcome.violations().containsKey(kind))
        .map(Outcome::seed)
        .toList();
  }

  int timesTaken(RarePath path) {
    return outcomes.stream().mapToInt(outcome -> outcome.rarePaths().getOrDefault(path, 0)).sum();
  }

  void print(PrintStream out, Duration took) {
    out.printf("%n%-40s %9s %9s%n", "Rare path", "times", "schedules");
    for (RarePath path : RarePath.values()) {
      long schedules = outcomes.stream().filter(it -> it.rarePaths().containsKey(path)).count();
      out.printf("%-40s %9d %9d%n", path, timesTaken(path), schedules);
    }
    out.println();
    for (Violation kind : Violation.values()) {
      List<Long> seeds = seedsWith(kind);
      if (!seeds.isEmpty()) {
        out.printf(
            "%s in %d: %s%n", kind, seeds.size(), seeds.stream().limit(MOST_SEEDS_LISTED).toList());
      }
    }
    long simulatedSeconds = outcomes.stream().mapToLong(it -> it.simulatedTime().toSeconds()).sum();
    out.printf("%d s were simulated in %d s.%n", simulatedSeconds, took.toSeconds());
    out.printf("%d passed, %d failed%n", outcomes.size() - failures(), failures());
  }
}
