package io.tenure.torture;

import io.tenure.testkit.Credentials;
import io.tenure.testkit.Patience;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.load.Edge;
import io.tenure.torture.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "record",
    description = "Loads any cluster that has the Quillroom types, while you supply the faults.",
    showDefaultValues = true,
    sortOptions = false)
final class RecordCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--edge",
      required = true,
      paramLabel = "REGION=URL",
      description = "One for each region.")
  Map<String, URI> edges;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the history.")
  Path out;

  @Option(names = "--seconds", paramLabel = "N", description = "How long the load lasts.")
  int seconds = 60;

  @Option(names = "--objects", paramLabel = "N", description = "Busy objects of each type.")
  int objectsPerType = 3;

  @Option(names = "--seed", paramLabel = "N", description = "Of the load.")
  long seed = 1;

  @Option(names = "--key-window-seconds", paramLabel = "N", description = "The cluster's setting.")
  int keyWindowSeconds = 3600;

  // Has the 10 s checked. Off because the recorder cannot know what your faults spare. Name every
  // edge that they do. Not measured, and no journal entry treats it.
  @Option(
      names = "--promised",
      split = ",",
      paramLabel = "REGION",
      description = "Edges that your faults leave alone, and with a majority: P5 applies to these.")
  List<String> promised = List.of();

  // Avoids false reports of missing events. Off because it excuses those edges' sockets. Give it
  // only for edges that will not return. Not measured, and no journal entry treats it.
  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "REGION",
      description = "Edges that your faults take for good: their sockets are owed no last events.")
  List<String> lost = List.of();

  @Override
  public Integer call() throws IOException {
    if (spec.findOption("--edge").originalStringValues().size() > edges.size()) {
      throw new IllegalArgumentException("--edge may be given only once for each region");
    }
    if (!edges.keySet().containsAll(promised)) {
      throw new IllegalArgumentException("--promised names a region that has no --edge");
    }
    if (!edges.keySet().containsAll(lost) || lost.containsAll(edges.keySet())) {
      throw new IllegalArgumentException("--lost must name some of the edges, and leave one");
    }
    useCredentials();
    PrintWriter console = spec.commandLine().getOut();
    var evidence = new Evidence(Files.createDirectories(out));
    List<Edge> all =
        edges.entrySet().stream().map(edge -> new Edge(edge.getKey(), edge.getValue())).toList();
    // Names of its own make a history complete by itself, whoever else uses the cluster.
    String prefix = UUID.randomUUID().toString().substring(0, 8);
    Duration keyWindow = Duration.ofSeconds(keyWindowSeconds);
    try (var recorder = new Recorder(evidence.history(), seed, keyWindow, console::println)) {
      var load = new Workload(recorder, all, prefix, new SplittableRandom(seed));
      load.start(objectsPerType);
      recorder.note("the load has begun");
      long fromMicros = recorder.nowMicros();
      Patience.letPass(Duration.ofSeconds(seconds));
      recorder.add(new Entry.Watch(fromMicros, recorder.nowMicros(), "recording", true, promised));
      recorder.note("reading everything one last time");
      load.finish(lost);
    }
    console.println("Now run: ./tenure torture check " + out);
    return Main.HELD;
  }

  /** Edges with security on are reached with the same variables that the generator reads. */
  private void useCredentials() {
    List<URI> secure =
        edges.values().stream().filter(url -> "https".equals(url.getScheme())).toList();
    if (!secure.isEmpty()) {
      var credentials =
          new Credentials(
              Path.of(variable("TENURE_CA")),
              variable("TENURE_TOKEN"),
              variable("TENURE_ADMIN_TOKEN"));
      secure.forEach(credentials::useAt);
    }
  }

  private static String variable(String name) {
    String value = System.getenv(name);
    if (value == null) {
      throw new IllegalArgumentException("an https edge needs the variable " + name);
    }
    return value;
  }
}
