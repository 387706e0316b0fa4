package io.tenure.bench;

import io.tenure.bench.drive.Books;
import io.tenure.bench.drive.Plan;
import io.tenure.bench.drive.Processes;
import io.tenure.bench.drive.Run;
import io.tenure.bench.report.Report;
import io.tenure.bench.scenario.Scenario;
import io.tenure.bench.workload.Settings;
import io.tenure.bench.workload.Usage;
import io.tenure.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

@Command(
    name = "./tenure bench",
    description = "Drives a cluster with a workload, checks every answer, and reports.",
    footer = "Exits with 1 after a wrong answer, and with 2 if no run could be made.",
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    subcommands = {MergeCommand.class, PlotCommand.class})
final class BenchCommand implements Callable<Integer> {
  private static final double OVERWHELMED_BELOW_PERCENT = 99;

  private final Path root = Path.of(System.getProperty("tenure.root", ".")).toAbsolutePath();
  private final InstantSource clock = InstantSource.system();
  private final RandomGenerator fresh = new SecureRandom();

  @Spec CommandSpec spec;
  @Mixin WorkloadOptions workload;
  @Mixin ClusterOptions target;
  @Mixin SharingOptions sharing;
  @Mixin Output output;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Repeats an earlier run's requests. Names are fresh all the same.")
  Long seed;

  @Option(names = "--threads", paramLabel = "N", description = "Event loops. Default: up to 8.")
  int threads = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Default: as many as the limit on open files makes necessary.")
  Integer processes;

  @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT, description = "Says this.")
  boolean help;

  @Option(names = "--child", hidden = true)
  String child;

  @Option(names = "--child-report", hidden = true)
  Path childReport;

  @Option(names = "--child-cluster", hidden = true)
  Path childCluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    target.requireOneSource();
    Settings settings = workload.settings(root);
    if (settings.values().containsKey("scenario")) {
      seed = seed == null ? fresh.nextLong(1L << 48) : seed;
      Scenario.Means means =
          new Scenario.Means(root, freshPrefix(), seed, threads, clock, this::log);
      return output.publish(
          Scenarios.play(settings, target, sharing, means), spec.commandLine().getOut());
    }
    // Mistakes should show before a cluster has been started for nothing.
    Workload.of(settings.sharedAmong(sharing.part().count()));
    workload.requireFitting(settings);
    if (!workload.rates.isEmpty()) {
      if (sharing.start() != null) {
        throw new IllegalArgumentException("--start-at is for one rate, not for --rates");
      }
      output.expectSeveral();
    }
    seed = seed == null ? fresh.nextLong(1L << 48) : seed;
    if (child != null) {
      obeyParent(settings);
      return 0;
    }
    return target.devOptions == null ? drive(settings, target.file) : driveDev(settings);
  }

  private int driveDev(Settings settings) throws IOException, InterruptedException {
    log("starting ./tenure dev " + target.devOptions);
    try (DevCluster dev =
        new DevCluster(target.devRoot(root), target.devOptions, target.devCores)) {
      int exitCode = drive(settings, dev.awaitReady());
      if (exitCode == 0) {
        dev.discardFolderOnClose();
      }
      return exitCode;
    }
  }

  private int drive(Settings settings, Path description) throws IOException, InterruptedException {
    Instant start = sharing.start();
    Cluster cluster = target.resolve(description);
    if (sharing.store != null) {
      return store(plan(settings, cluster, sharing.part()));
    }
    Workload whole = Workload.of(settings);
    try (Generator generator = newGenerator(settings, cluster, description)) {
      Conductor conductor = new Conductor(generator, whole, cluster, clock);
      conductor.setUp();
      log(start == null ? "set up" : "set up; waiting for " + start);
      for (double rate : workload.rates.isEmpty() ? List.of(whole.rate()) : workload.rates) {
        Report report = conductor.measure(rate, start);
        int exitCode = output.publish(report, spec.commandLine().getOut());
        if (exitCode != 0 || report.successPercent() < OVERWHELMED_BELOW_PERCENT) {
          return exitCode;
        }
      }
      return 0;
    }
  }

  private int store(Plan plan) throws IOException, InterruptedException {
    Instant begun = clock.instant();
    try (Run run = new Run(plan, threads, clock, this::log)) {
      run.store();
    }
    Books.of(plan, Usage.ofSetUp()).write(sharing.books());
    long seconds = Duration.between(begun, clock.instant()).toSeconds();
    log("stored %d objects in %d s".formatted(plan.workload().census().named(), seconds));
    return 0;
  }

  private Generator newGenerator(Settings settings, Cluster cluster, Path description)
      throws IOException {
    Plan plan = plan(settings, cluster, sharing.part());
    int sockets = plan.seating().seats().size();
    int crowd = plan.workload().traffic().crowds().sockets();
    int count =
        processes == null
            ? Processes.neededFor(sockets + crowd + plan.allConnections())
            : processes;
    log(
        "seed %d; %s, %d objects, %d sockets, %.0f deliveries/s, from %d processes"
            .formatted(
                seed,
                plan.workload().clients() > 0
                    ? plan.workload().clients() + " clients"
                    : Math.round(plan.workload().rate()) + " requests/s",
                plan.workload().census().named(),
                sockets,
                plan.seating().deliveriesPerSecond(),
                count));
    if (count <= 1) {
      LocalGenerator local = local(settings, cluster, sharing.part(), plan, threads);
      return sharing.stored == null ? local : new StoredGenerator(local, plan, sharing.books());
    }
    if (sharing.stored != null) {
      throw new IllegalArgumentException("a stored part must fit one process: store more parts");
    }
    List<String> arguments = new ArrayList<>(spec.commandLine().getParseResult().originalArgs());
    if (!spec.commandLine().getParseResult().hasMatchedOption("--seed")) {
      arguments.add("--seed=" + seed);
    }
    if (description != null) {
      arguments.add("--child-cluster=" + description);
    }
    return new Children(count, root, arguments);
  }

  private void obeyParent(Settings settings) throws IOException, InterruptedException {
    Cluster cluster = target.resolve(childCluster);
    Part own = sharing.part().split(Part.parse(child));
    int ownThreads = Math.ceilDiv(threads, Part.parse(child).count());
    try (Generator generator =
        local(settings, cluster, own, plan(settings, cluster, own), ownThreads)) {
      Children.obey(generator, childReport);
    }
  }

  private Plan plan(Settings settings, Cluster cluster, Part own) {
    Workload share = Workload.of(settings.sharedAmong(own.count()));
    long ownSeed = seed + ((own.number() - 1L) << 48);
    if (sharing.stored == null) {
      Books.Origin origin = new Books.Origin(freshPrefix(), ~ownSeed);
      return Plan.of(share, cluster.ground(share), origin, Usage.NONE, ownSeed);
    }
    Books books = Books.read(sharing.books());
    Plan plan = Plan.of(share, cluster.ground(share), books.origin(), books.usage(), ownSeed);
    books.handTo(plan);
    return plan;
  }

  private String freshPrefix() {
    return "bench-" + Long.toString(fresh.nextLong(1L << 46), 36) + "-";
  }

  private LocalGenerator local(Settings settings, Cluster cluster, Part own, Plan plan, int lanes) {
    double seconds = plan.workload().times().measured().toMillis() / 1e3;
    return new LocalGenerator(
        new Run(plan, Math.max(1, lanes), clock, this::log),
        new Report.Subject(workload.name, settings.values(), cluster.roundTrips(), seconds),
        own,
        seed,
        plan.population().prefix(),
        cluster.pids());
  }

  private void log(String line) {
    spec.commandLine().getErr().println((child == null ? "bench" : "bench " + child) + ": " + line);
  }
}
