package io.tenure.bench;

import io.tenure.bench.workload.Schedule;
import io.tenure.bench.workload.Settings;
import io.tenure.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that say what to run. */
final class WorkloadOptions {
  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = "A file, or a name in bench/workloads. Default: smoke.")
  String name = "smoke";

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the file's rate, objects, sockets and deliveries.")
  double scale = 1;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Replaces a setting, after --scale. The workload 'peak' lists them all.")
  List<String> changes = new ArrayList<>();

  @Option(names = "--rate", paramLabel = "N", description = "Requests a second, of all parts.")
  String rate;

  // Saves a set-up for each rate. Off because a workload has one rate, and a run with faults cannot
  // be repeated so. Give it to draw waits against load. The gain was not measured. See
  // journal/measuring.md.
  @Option(
      names = "--rates",
      paramLabel = "N",
      split = ",",
      description =
          "Measures these rates in turn after one set-up, until one overwhelms the cluster.")
  List<Double> rates = new ArrayList<>();

  @Option(names = "--duration", paramLabel = "TIME", description = "How long to measure, like 30s.")
  String duration;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "How long to run before that.")
  String warmUp;

  /** Refuses a series that the workload cannot go through. */
  void requireFitting(Settings settings) {
    if (rates.isEmpty()) {
      return;
    }
    if (rates.stream().anyMatch(each -> !(each > 0))) {
      throw new IllegalArgumentException("--rates must all be more than 0");
    }
    long sum = (long) Math.ceil(rates.stream().mapToDouble(each -> each).sum());
    Workload together = Workload.of(settings.with(Map.of("rate", Long.toString(sum))));
    if (together.clients() > 0 || !together.incidents().isEmpty()) {
      throw new IllegalArgumentException("--rates needs an open loop, and no kill or faults");
    }
    Schedule.requireEnoughDormant(together);
  }

  Settings settings(Path root) throws IOException {
    if (!(scale > 0)) {
      throw new IllegalArgumentException("--scale must be more than 0");
    }
    Map<String, String> all = new LinkedHashMap<>();
    for (String change : changes) {
      String[] pair = change.split("=", 2);
      if (pair.length < 2) {
        throw new IllegalArgumentException("--set takes KEY=VALUE, and not " + change);
      }
      setOnce(all, pair[0], pair[1]);
    }
    setOnce(all, "rate", rate);
    setOnce(all, "duration", duration);
    setOnce(all, "warm-up", warmUp);
    return Settings.load(name, root.resolve("bench/workloads")).scaled(scale).with(all);
  }

  /** A null value was not given. */
  private static void setOnce(Map<String, String> settings, String key, String value) {
    if (value != null && settings.put(key, value) != null) {
      throw new IllegalArgumentException("the setting %s may be given only once".formatted(key));
    }
  }
}
