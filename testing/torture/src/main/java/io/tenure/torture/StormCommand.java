package io.tenure.torture;

import io.tenure.testkit.Folders;
import io.tenure.torture.check.Verdict;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Layout;
import io.tenure.torture.fault.Storm;
import io.tenure.torture.history.Recorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "storm",
    description = "Silently kills a host with many active objects, and writes to them all at once.",
    showDefaultValues = true,
    sortOptions = false)
final class StormCommand implements Callable<Integer> {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Cluster.Tuning TUNING = new Cluster.Tuning(64 << 20, HOUR, HOUR, HOUR);

  @Spec CommandSpec spec;

  @Option(names = "--objects", paramLabel = "N", description = "Active on the host that dies.")
  int objects = 30_000;

  @Option(names = "--connections", paramLabel = "N", description = "Calls in flight at once.")
  int connections = 4000;

  @Option(names = "--threads", paramLabel = "N", description = "Of each host and each edge.")
  int threads = 1;

  @Option(names = "--out", paramLabel = "DIR", description = "The run gets a folder here.")
  Path out = Path.of(".tenure/torture");

  @Override
  public Integer call() throws IOException {
    PrintWriter console = spec.commandLine().getOut();
    Path folder = Folders.emptied(out.resolve("storm").toAbsolutePath());
    var evidence = new Evidence(folder);
    try (var cluster = new Cluster(folder, Layout.SEPARATED, TUNING)) {
      cluster.giveThreads(threads);
      Run.start(cluster, folder);
      try (var recorder = new Recorder(evidence.history(), 0, HOUR, console::println)) {
        new Storm(cluster, recorder, connections).run(objects);
      }
    }
    Verdict verdict = Run.conclude(evidence);
    console.printf("%sPromises:%n%sSee %s%n", verdict.examples(), verdict.table(), folder);
    return verdict.passed() ? Main.HELD : Main.BROKEN;
  }
}
