package io.tenure.dev;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command line of {@code ./tenure dev}, and the order in which things happen. */
@Command(
    name = "dev",
    sortOptions = false,
    showEndOfOptionsDelimiterInUsageHelp = true,
    description = {
      "Starts a whole local cluster, with your application or else with the Quillroom types, and"
          + " stops it on SIGINT or SIGTERM.",
      "Each region gets one process with every role, unless --edges, --hosts or"
          + " --stores asks for separate ones."
    })
public final class DevCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "State lives here, and a second start carries on from it (default: .tenure/dev, or"
              + " .tenure/apps/NAME for --app NAME.jar).")
  Path data;

  @Option(
      names = "--port",
      paramLabel = "N",
      description =
          "The first edge's port; the rest follow, two for each node and one for Quillroom's page"
              + " (default: 7400).")
  int port = 7400;

  @Option(
      names = "--regions",
      paramLabel = "A,B,C",
      description =
          "Three or more regions. The first three have the coordinators (default: a,b,c).")
  String regions = String.join(",", Layout.USUAL_REGIONS);

  // Any of these three gives the roles their own processes, so that object code cannot harm Raft. A
  // lone host then fails over about 0.7 s sooner. Off because it cost a fifth more CPU, and 4 ms at
  // p99. Set them to try one role's failure, or code that may misbehave. See
  // journal/hosts-and-stores.md.
  @Option(names = "--edges", paramLabel = "N", description = "Edge processes per region.")
  Integer edges;

  @Option(names = "--hosts", paramLabel = "N", description = "Host processes per region.")
  Integer hosts;

  @Option(names = "--stores", paramLabel = "N", description = "Store processes per region.")
  Integer stores;

  // Shows what edges far from any store cost. Off because each is one more JVM. Set it to try or to
  // measure such sites. See journal/sites.md.
  @Option(
      names = "--sites",
      paramLabel = "N",
      description =
          "So many sites, each with one edge and no store. With --rtt, each is 2 to 40 ms from its nearest region.")
  int sites;

  // Lets a coordinator fail without a store. Off because it takes three more JVMs. Set it to try a
  // cluster that has lost its coordinators. Not measured, and no journal entry treats it.
  @Option(names = "--coordinators-apart", description = "Coordinators get processes of their own.")
  boolean coordinatorsApart;

  // Shows the waits of distant regions. Off so that a local cluster answers at once. Set it to
  // measure, or to see what users would see. Its own cost is estimated, not measured, at 1 to 2 µs
  // of CPU a request. See journal/cpu-per-request.md.
  @Option(
      names = "--rtt",
      paramLabel = "MS,MS,MS",
      description =
          "Round trips between regions a-b, a-c and b-c, like 30,80,150. With a fourth: a-b, a-c, a-d, b-c, b-d, c-d (default: none).")
  String rtt;

  @Mixin DevApp app = new DevApp();

  // Runs with TLS and tokens, as a real cluster would. Off because every client then needs
  // credentials, and Quillroom's page is not served. Set it to try your clients with them. It cost
  // about 12% of the servers' CPU. See journal/cpu-per-request.md.
  @Option(
      names = "--secure",
      description = "Make credentials in DIR/security, and have the nodes require them.")
  boolean isSecure;

  // Keeps the cluster empty for a restore. Off because it serves nothing until then. Set it to
  // rehearse a restore, or to look into a backup. The gain was not measured. See
  // journal/backups.md.
  @Option(
      names = "--await-restore",
      description = "A new cluster serves nothing until ./tenure restore has filled it.")
  boolean awaitsRestore;

  @Option(
      names = "--archive",
      paramLabel = "PLACE",
      defaultValue = "${env:TENURE_ARCHIVE}",
      description =
          "Keep the cluster's history in this folder or bucket, or with 'none' nowhere (default: TENURE_ARCHIVE, or DIR/archive).")
  String archive;

  @Option(
      names = "--node-option",
      paramLabel = "FLAG",
      description = "A flag for every node, like --node-option=--idle-release=5s.")
  List<String> nodeOptions = new ArrayList<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for every node's JVM, like --jvm-option=-Xmx2g.")
  List<String> jvmOptions = new ArrayList<>();

  @Parameters(paramLabel = "NODE-FLAG", description = "More flags for every node.")
  List<String> trailingNodeOptions = new ArrayList<>();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Spec CommandSpec spec;

  private volatile boolean served;
  private ClassCache classCache;
  private Optional<DemoServer> demo = Optional.empty();

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    try {
      Layout counted = Layout.of(edges, hosts, stores).withRegions(List.of(regions.split(",", -1)));
      Layout layout =
          (coordinatorsApart ? counted.withCoordinatorsApart() : counted).withSites(sites);
      NodeCommands commands = plan(layout);
      commands.folder().check(layout);
      Preflight.checkNoSurvivors(commands.folder(), commands.nodes());
      Preflight.checkPorts(commands.nodes());
      commands.folder().claim(layout, commands.nodes());
      if (isSecure) {
        commands.folder().credentials().prepare(commands.nodes());
      }
      serve(commands, new NodeProcesses(err));
    } catch (CannotStart e) {
      err.println("tenure dev: " + e.getMessage());
    } catch (IOException e) {
      err.println("tenure dev: cannot start: " + e);
    }
    return 1;
  }

  private NodeCommands plan(Layout layout) throws CannotStart, IOException {
    Path root = Path.of(System.getProperty("tenure.root", "")).toAbsolutePath().normalize();
    List<DevNode> nodes =
        layout.nodes(port).stream().map(node -> isSecure ? node.secured() : node).toList();
    var flags = new ArrayList<>(nodeOptions);
    flags.addAll(trailingNodeOptions);
    if (awaitsRestore) {
      flags.add("--await-restore");
    }
    // A secure cluster would refuse the page, which has no token and trusts no private authority.
    if (!app.isUsersOwn() && !isSecure) {
      demo = DemoServer.bind(port + 2 * nodes.size(), root.resolve("examples/quillroom/web"));
      demo.ifPresent(page -> flags.add("--allow-origin=" + String.join(",", page.origins())));
    }
    DevFolder folder = data == null ? app.defaultFolder(root) : new DevFolder(data);
    if (flags.stream().noneMatch(flag -> flag.matches("--archive(=.*)?"))) {
      Optional<String> place = archiveIn(folder);
      flags.add("--archive=" + place.orElse("none"));
      place.ifPresent(it -> flags.add("--archive-of=*=" + it.replaceAll("/+$", "") + "-of"));
    }
    classCache = new ClassCache(root, NodeCommands.jarIn(root), folder.scratch(), jvmOptions);
    var options = new ArrayList<>(classCache.nodeOptions());
    options.addAll(jvmOptions);
    return new NodeCommands(
        root,
        folder,
        nodes,
        RoundTrips.parse(rtt, layout.regions()),
        app.hostFlags(root, folder),
        options,
        flags);
  }

  private Optional<String> archiveIn(DevFolder folder) {
    if (archive == null) {
      return Optional.of(folder.path().resolve("archive").toString());
    } else if (archive.equals("none")) {
      return Optional.empty();
    }
    return Optional.of(
        archive.contains("://") ? archive : Path.of(archive).toAbsolutePath().toString());
  }

  /** Ends only by failing to start, or with the whole process on a signal. */
  private void serve(NodeCommands commands, NodeProcesses processes)
      throws CannotStart, IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    DevFolder folder = commands.folder();
    long startNanos = System.nanoTime();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(processes, folder), "stop"));
    List<String> names = commands.roundTrips().regions();
    out.printf(
        "Starting %d nodes in regions %s and %s...%n",
        commands.nodes().size(),
        String.join(", ", names.subList(0, names.size() - 1)),
        names.getLast());
    var deploys = new DevDeploys(app.distinctJars(), app.forgotten, commands, out);
    processes.start(commands);
    processes.awaitReady(new DevFounding(commands), commands.root());
    Optional<String> refusal =
        processes.all().stream().flatMap(each -> each.refusalOfShapes().stream()).findFirst();
    Optional<String> replacement = Optional.empty();
    if (!commands.flags(commands.nodes().getFirst()).contains("--await-restore")) {
      if (app.isUsersOwn()) {
        deploys.catchUp(refusal.isPresent());
      } else if (refusal.isPresent()) {
        throw new CannotStart(refusal.get() + "\nTo run Quillroom afresh, give a new --data.");
      } else if (!folder.isFirstStart()) {
        replacement = deploys.replacementOfQuillroom();
      }
    }
    var announcement = new Announcement(folder, processes.all(), commands.roundTrips());
    served = true;
    if (app.isUsersOwn()) {
      AppLogs.follow(processes.all(), out);
    }
    folder.publish(announcement.json());
    demo.ifPresent(page -> page.start(new FaultInjector(processes, commands)));
    String advice =
        replacement.orElse(app.advice(commands.nodes().getFirst(), demo.map(DemoServer::url)));
    if (awaitsRestore) {
      advice =
          "If it is new, it serves nothing until you run\n\n  ./tenure restore PLACE --url %s\n"
              .formatted(commands.nodes().getFirst().url());
    }
    out.println(announcement.text(Duration.ofNanos(System.nanoTime() - startNanos), advice));
    classCache.makeIfWanted();
    processes.reportDeaths();
    deploys.watch(app.builds());
  }

  /** Runs as the process exits, whether on a signal or because the start failed. */
  private void shutDown(NodeProcesses processes, DevFolder folder) {
    classCache.stopMaking();
    processes.stop();
    if (served) {
      // If nobody reads the output, the application's logs may have filled the pipe.
      CompletableFuture.runAsync(() -> spec.commandLine().getOut().println("Stopped."))
          .completeOnTimeout(null, 1, TimeUnit.SECONDS)
          .join();
      // A signal is how this command is meant to end, so it is no failure.
      Runtime.getRuntime().halt(0);
    }
    try {
      folder.undoFirstStart();
    } catch (IOException e) {
      spec.commandLine().getErr().println("tenure dev: cannot tidy up: " + e);
    }
  }
}
