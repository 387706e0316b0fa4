package io.tenure.dev;

import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import io.tenure.security.certificates.DeployKeys;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes out the command that starts each node. It begins with the JVM itself and holds only
 * absolute paths, so that anyone can run it again later and signal the process that results.
 */
record NodeCommands(
    Path root,
    DevFolder folder,
    List<DevNode> nodes,
    RoundTrips roundTrips,
    List<String> hostFlags,
    List<String> jvmOptions,
    List<String> nodeOptions) {

  private static final long SMALLEST_HEAP_MIB = 256;
  private static final long LARGEST_HEAP_MIB = 10 << 10;

  List<String> of(DevNode node) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + root.resolve("server/jvm.options"));
    if (System.getProperty("os.name").equals("Linux")) {
      command.add("@" + root.resolve("server/linux.options"));
    }
    command.add("-Xmx" + heapMib(machineMib(), shareOf(node)) + "m");
    if (!node.has("host")) {
      command.add("-XX:+ExitOnOutOfMemoryError");
    } else if (hostsBeside(node) > 1) {
      // Each would otherwise start loops enough for the whole machine, and all would keep waking.
      command.add("-XX:ActiveProcessorCount=" + coresSeenBy(node));
    }
    // Each JVM would otherwise have compilers for the whole machine. After a loss all of them
    // compile at once, and took a quarter of the cores. See journal/failover-at-full-size.md.
    command.add("-XX:CICompilerCount=" + compilers(availableCores(), nodes.size()));
    // A cluster on a developer's machine mostly idles, and should not take gigabytes for that.
    command.add("-Dtenure.heapReserveMib=0");
    // A type that has nothing stored at the moment may then change freely.
    command.add("-Dtenure.development=true");
    // Native libraries are unpacked there, and a node that is killed leaves its copies behind.
    command.add("-Djava.io.tmpdir=" + folder.scratch());
    command.addAll(jvmOptions);
    Collections.addAll(command, "-jar", jarIn(root).toString(), "node");
    command.addAll(flags(node));
    return command;
  }

  static Path jarIn(Path root) {
    return root.resolve("server/target/tenure-server.jar");
  }

  List<String> flags(DevNode node) {
    var flags = new ArrayList<String>();
    Collections.addAll(flags, "--id", node.id());
    Collections.addAll(flags, "--region", node.region());
    Collections.addAll(flags, "--roles", String.join(",", node.roles()));
    Collections.addAll(flags, "--data", folder.dataOf(node).toString());
    Collections.addAll(flags, "--listen", node.peerAddress());
    Collections.addAll(flags, "--http", node.httpAddress());
    Collections.addAll(flags, "--seeds", seeds());
    if (!isGiven("--cores")) {
      long share = Math.ceilDiv(coresSeenBy(node), roundTrips.regions().size());
      Collections.addAll(flags, "--cores", Long.toString(share));
    }
    // TENURE_WARM_UP=true has edges and hosts rehearse, so that a first heavy load meets compiled
    // code: a call takes 0.5 ms of CPU instead of 2.7. Off here because it costs each of them 10 to
    // 25 s of CPU, and a developer wants the cluster at once. Set it before you measure a dev
    // cluster. See journal/warming-up.md.
    if (!isGiven("--warm-up")) {
      flags.add("--warm-up=" + System.getenv().getOrDefault("TENURE_WARM_UP", "false"));
    }
    if (node.isSecure()) {
      flags.addAll(folder.credentials().flagsFor(node));
    }
    if (roundTrips.any()) {
      // Sites do not talk to each other.
      Stream<DevNode> met = DevSites.isSite(node.region()) ? Stream.of(node) : nodes.stream();
      List<String> sites = met.map(DevNode::region).filter(DevSites::isSite).toList();
      Collections.addAll(flags, "--rtt", roundTrips.withSites(sites).asNodeOption());
    }
    if (node.has("edge")) {
      Collections.addAll(flags, "--allow-origin", edgeOrigins());
    }
    if (node.has("host")) {
      flags.addAll(hostFlags);
      if (node.isSecure()) {
        Collections.addAll(
            flags,
            "--accept-deploys",
            DeployKeys.publicFileOf(folder.credentials().deployKeyFile()).toString());
      } else if (!isGiven("--tls-dir")) {
        flags.add("--accept-unsigned-deploys");
      }
    }
    if (node.has("coordinator")) {
      long stores = nodes.stream().filter(other -> other.has("store")).count();
      Collections.addAll(flags, "--initial-stores", Long.toString(stores));
      if (!isGiven("--partitions")) {
        Collections.addAll(flags, "--partitions", "3");
      }
    }
    flags.addAll(nodeOptions);
    return flags;
  }

  private boolean isGiven(String flag) {
    return nodeOptions.stream().anyMatch(option -> option.startsWith(flag));
  }

  /** A page that one edge has served may turn to another when the first is gone. */
  private String edgeOrigins() {
    return nodes.stream()
        .filter(node -> node.has("edge"))
        .map(DevNode::url)
        .flatMap(origin -> Stream.of(origin, origin.replace("127.0.0.1", "localhost")))
        .collect(joining(","));
  }

  private String seeds() {
    return nodes.stream()
        .filter(node -> node.has("coordinator"))
        .map(DevNode::peerAddress)
        .collect(joining(","));
  }

  private long coresSeenBy(DevNode node) {
    int cores = availableCores();
    return node.has("host") ? Math.max(Math.min(cores, 2), cores / hostsBeside(node)) : cores;
  }

  private static int availableCores() {
    return Runtime.getRuntime().availableProcessors();
  }

  /** About what a JVM chooses that has its share of the cores to itself. It needs at least two. */
  static int compilers(int cores, int nodes) {
    return Math.max(2, cores / nodes / 2);
  }

  private long hostsBeside(DevNode node) {
    return nodes.stream().filter(n -> n.has("host") && n.region().equals(node.region())).count();
  }

  /** Hosts hold the objects, and after a failover those of another region too. */
  private double shareOf(DevNode node) {
    return (double) weightOf(node) / nodes.stream().mapToInt(NodeCommands::weightOf).sum();
  }

  private static int weightOf(DevNode node) {
    return node.has("host") ? 4 : node.has("store") ? 2 : 1;
  }

  /**
   * Left alone, each JVM would allow itself a quarter of the machine. Together the heaps get a
   * third; RocksDB, sockets and the user need the rest.
   */
  static long heapMib(long machineMib, double share) {
    return Math.clamp(Math.round(machineMib * share / 3), SMALLEST_HEAP_MIB, LARGEST_HEAP_MIB);
  }

  private static long machineMib() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return system.getTotalMemorySize() >> 20;
  }
}
