package io.tenure.torture;

import io.tenure.testkit.Folders;
import io.tenure.testkit.Patience;
import io.tenure.testkit.PlantedBug;
import io.tenure.torture.check.Verdict;
import io.tenure.torture.cluster.Cluster;
import io.tenure.torture.cluster.Layout;
import io.tenure.torture.cluster.Node;
import io.tenure.torture.cluster.Quillroom;
import io.tenure.torture.cluster.Server;
import io.tenure.torture.fault.Fault;
import io.tenure.torture.fault.Nemesis;
import io.tenure.torture.fault.Stage;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One seed: a fresh cluster, its load, its faults and its verdict.
 *
 * @param threads of each host, and of each edge
 * @param bug planted in every node, or null
 */
record Run(
    long seed,
    Layout layout,
    int threads,
    List<Fault> faults,
    int objectsPerType,
    PlantedBug bug,
    boolean isSecure,
    Quillroom quillroom) {
  private static final Cluster.Tuning TUNING =
      new Cluster.Tuning(
          128 * 1024, Duration.ofSeconds(3), Duration.ofSeconds(40), Duration.ofSeconds(15));

  Run(
      long seed,
      Layout layout,
      int threads,
      List<Fault> faults,
      int objectsPerType,
      PlantedBug bug) {
    this(seed, layout, threads, faults, objectsPerType, bug, /* isSecure= */ false, Quillroom.JAVA);
  }

  record Result(Verdict verdict, List<Fault> injected) {}

  /** The seed decides the faults, their victims and the load, but not how threads interleave. */
  String command() {
    return "./tenure torture --seed %d --layout %s --threads %d --objects %d --faults %s%s%s%s"
        .formatted(
            seed,
            layout,
            threads,
            objectsPerType,
            faults.stream().map(Fault::toString).collect(Collectors.joining(",")),
            isSecure ? " --secure" : "",
            quillroom == Quillroom.TYPESCRIPT ? " --typescript" : "",
            bug == null ? "" : " --plant " + bug.name().toLowerCase(Locale.ROOT).replace('_', '-'));
  }

  Result execute(Path folder, Consumer<String> progress) throws IOException {
    var evidence = new Evidence(Folders.emptied(folder));
    Files.writeString(folder.resolve("command.txt"), command() + "\n");
    var random = new SplittableRandom(seed);
    List<Fault> injected;
    Server server = bug == null ? Server.AS_BUILT : Server.with(bug, folder);
    try (var cluster = new Cluster(folder, layout, TUNING, server, quillroom)) {
      cluster.giveThreads(threads);
      if (faults.contains(Fault.MOVE_SHARES)) {
        cluster.addFlags(List.of("--shards-per-store=2"));
      }
      if (isSecure) {
        cluster.secure();
      }
      start(cluster, folder);
      try (var recorder = new Recorder(evidence.history(), seed, TUNING.keyWindow(), progress)) {
        var load =
            new Workload(recorder, Cluster.edgesAmong(cluster.nodes()), "s" + seed, random.split());
        load.start(objectsPerType);
        load.startTimers();
        load.startScratchpads();
        load.startBetweenObjects();
        load.startYjs();
        load.startMoves();
        load.startBank();
        if (faults.contains(Fault.MOVE_SHARES)) {
          load.startShareTransfers(Cluster.REGIONS);
        }
        load.startSql();
        load.startRallies();
        injected = new Nemesis(new Stage(cluster, recorder, load.probes(), random)).inject(faults);
        load.finish(cluster.lostIds());
      }
    }
    return new Result(conclude(evidence), injected);
  }

  static void start(Cluster cluster, Path folder) throws IOException {
    cluster.nodes().forEach(Node::start);
    cluster.init();
    long deadlineNanos = System.nanoTime() + Patience.LIMIT.multipliedBy(2).toNanos();
    for (Node node : cluster.nodes()) {
      while (node.whyNotReady().isPresent()) {
        if (!cluster.nodes().stream().allMatch(Node::isAlive)
            || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("the cluster did not start; see " + folder.resolve("logs"));
        }
        Patience.letPass(Duration.ofMillis(200));
      }
    }
  }

  /** The nodes' disks are large, and only a failure needs them. */
  static Verdict conclude(Evidence evidence) throws IOException {
    Verdict verdict = evidence.judge();
    if (verdict.passed()) {
      Files.delete(Folders.emptied(evidence.folder().resolve("nodes")));
    }
    return verdict;
  }
}
