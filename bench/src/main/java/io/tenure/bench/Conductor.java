package io.tenure.bench;

import io.tenure.bench.drive.Footprint;
import io.tenure.bench.report.Figure;
import io.tenure.bench.report.Report;
import io.tenure.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Takes a generator through its phases, and does around them what is done to the servers. */
final class Conductor {
  // Long enough to wake the objects, and too short for a host to release them again.
  private static final Duration WAKE_AHEAD = Duration.ofSeconds(30);
  private static final Duration TOO_LATE_TO_WAKE = Duration.ofSeconds(10);
  private static final Duration NOTICE = Duration.ofMillis(500);

  private final Generator generator;
  private final Workload workload;
  private final Cluster cluster;
  private final InstantSource clock;
  private double emptyHeapKibibytes;

  Conductor(Generator generator, Workload workload, Cluster cluster, InstantSource clock) {
    this.generator = generator;
    this.workload = workload;
    this.cluster = cluster;
    this.clock = clock;
  }

  void setUp() throws IOException, InterruptedException {
    if (workload.weigh()) {
      emptyHeapKibibytes = hostsHeapKibibytes();
    }
    generator.setUp();
  }

  /** {@code appointed} is when the warm-up begins, or null for as soon as it can. */
  Report measure(double rate, Instant appointed) throws IOException, InterruptedException {
    if (appointed != null) {
      Thread.sleep(Duration.between(clock.instant(), appointed.minus(WAKE_AHEAD)));
    }
    if (appointed == null || clock.instant().isBefore(appointed.minus(TOO_LATE_TO_WAKE))) {
      generator.wake();
    }
    // Generators that start together would all ask every node, and all get the same figures.
    List<Cluster.Node> survivors = new ArrayList<>(appointed == null ? cluster.nodes() : List.of());
    survivors.removeAll(cluster.killedBy(workload.fault()));
    Meters meters = new Meters(survivors);
    Instant start = appointed == null ? clock.instant().plus(NOTICE) : appointed;
    Report report =
        workload.fault().isPlanned()
            ? measureWithFault(start, rate)
            : generator.measure(start, rate);
    Map<Figure, Long> figures = meters.changes();
    if (workload.weigh()) {
      double grownBytes = (hostsHeapKibibytes() - emptyHeapKibibytes) * 1024;
      figures.put(Figure.HEAP_BYTES_PER_OBJECT, (long) (grownBytes / workload.census().active()));
    }
    return report.with(figures);
  }

  private Report measureWithFault(Instant start, double rate)
      throws IOException, InterruptedException {
    try (Killer killer = new Killer(workload.fault(), cluster, start, clock)) {
      Report report = generator.measure(start, rate);
      killer.requirePunctual();
      return report;
    }
  }

  private double hostsHeapKibibytes() throws IOException {
    double total = 0;
    for (Cluster.Node node : cluster.nodes()) {
      if (node.roles().contains("host")) {
        total += node.pid() == 0 ? Double.NaN : Footprint.of(node.pid()).liveHeap();
      }
    }
    if (!(total > 0)) {
      throw new IllegalStateException("the hosts cannot be weighed: are they on this machine?");
    }
    return total;
  }
}
