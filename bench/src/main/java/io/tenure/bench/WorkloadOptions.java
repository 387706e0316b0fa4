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
  Map<String, String> changes = new LinkedHashMap<>();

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
    Map<String, String> all = new LinkedHashMap<>(changes);
    all.compute("rate", (_, set) -> rate == null ? set : rate);
    all.compute("duration", (_, set) -> duration == null ? set : duration);
    all.compute("warm-up", (_, set) -> warmUp == null ? set : warmUp);
    return Settings.load(name, root.resolve("bench/workloads")).scaled(scale).with(all);
  }
}
