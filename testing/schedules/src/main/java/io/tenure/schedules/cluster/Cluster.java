package io.tenure.schedules.cluster;

import static java.util.stream.Collectors.joining;

import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.net.Network;
import io.tenure.schedules.net.Route;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The nodes of one schedule, and the network between them. */
public final class Cluster {
  private static final int FIRST_PORT = 7000;
  private static final int HALTED_AFTER_A_BUG = 70;
  private static final int MOST_INIT_REQUESTS = 600;
  private static final Duration INIT_PAUSE = Duration.ofMillis(100);

  private static final Pattern CLUSTER_ID = Pattern.compile("\"cluster\":\\s*\"([^\"]+)\"");

  private final Topology topology;
  private final Trace trace;
  private final Network network;
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Set<String> removed = new HashSet<>();
  private final List<Consumer<Node>> endListeners = new ArrayList<>();

  /** Empty until the cluster has been founded. */
  private String clusterId = "";

  public Cluster(Topology topology, Path folder, Trace trace, RandomGenerator random) {
    this.topology = topology;
    this.trace = trace;
    for (Node.Identity each :
        Stream.concat(topology.founders().stream(), topology.spares().stream()).toList()) {
      var disk = new Disk(folder.resolve(each.id()), topology.syncTime(), random);
      nodes.put(each.id(), new Node(each, FIRST_PORT + 2 * nodes.size(), disk));
    }
    network =
        Network.install((from, to) -> topology.delayNanos(node(from).region(), node(to).region()));
    DiskHooks.install(this::node);
  }

  public Node node(String id) {
    return nodes.get(id);
  }

  public List<Node> nodes(Predicate<Node> wanted) {
    return nodes.values().stream().filter(wanted).toList();
  }

  public Route route(Node from, Node to) {
    return network.route(from.id(), to.id());
  }

  public AdminClient adminOf(Node node) {
    return new AdminClient(network, node);
  }

  /** The operator gives up whichever nodes are silent. */
  public AdminClient.Response vouchFor(Node node) {
    return adminOf(node)
        .request("POST", "/v1/admin/vouch?give-up=" + String.join(",", nodes.keySet()));
  }

  /** The listener hears of every process that ends, for whatever reason. */
  public void onProcessEnd(Consumer<Node> listener) {
    endListeners.add(listener);
  }

  /** The cluster map has marked the node as removed, so it is expected to exit. */
  public void noteRemoved(String id) {
    removed.add(id);
  }

  public boolean isRemoved(Node node) {
    return removed.contains(node.id());
  }

  public void startFounders() {
    List<Node> founders = topology.founders().stream().map(each -> node(each.id())).toList();
    founders.forEach(founder -> start(founder, founders));
    init(founders.stream().filter(Node::isCoordinator).findFirst().orElseThrow());
  }

  /** Asks as ./tenure init does. If no cluster comes of it, the check of convergence says so. */
  private void init(Node seed) {
    for (int tries = 0; tries < MOST_INIT_REQUESTS; tries++) {
      AdminClient.Response response = adminOf(seed).request("POST", "/v1/admin/init");
      Matcher id = CLUSTER_ID.matcher(response.body());
      if (response.isOk() && id.find()) {
        clusterId = id.group(1);
        return;
      }
      Scheduler.sleep(INIT_PAUSE);
    }
  }

  /** Its seeds are the coordinators that the operator has started and not removed. */
  public void start(Node node) {
    start(node, nodes(each -> each.wasEverStarted() && !isRemoved(each)));
  }

  /** Like kill -9. */
  public void kill(Node node) {
    node.kill();
    ended(node);
  }

  /** Its peers hear nothing, and it may lose what it has not synced. */
  public void cutPower(Node node) {
    network.dropAll(node.id());
    kill(node);
    if (node.disk().dropUnsynced() > 0) {
      trace.count(RarePath.UNSYNCED_WRITES_LOST);
    }
  }

  public void resetConnections(Node node) {
    network.resetConnections(node.id());
  }

  public Duration shrinkAfter() {
    return topology.shrinkAfter();
  }

  private void start(Node node, List<Node> known) {
    Stream<Node> spareSeeds = nodes(Node::isCoordinator).stream().filter(Node::wasEverStarted);
    List<Node> seeds = known.stream().filter(Node::isCoordinator).toList();
    List<String> flags = new ArrayList<>(topology.flags());
    flags.add(
        (seeds.size() >= 3 ? seeds.stream() : spareSeeds)
            .map(Node::address)
            .collect(joining(",", "--seeds=", "")));
    flags.add("--cluster-id=" + clusterId);
    node.start(flags, code -> exited(node, code));
  }

  private void exited(Node node, int code) {
    trace.event("%s exits with code %d", node, code);
    boolean isExpected = code != HALTED_AFTER_A_BUG && (node.wasToldToStop() || isRemoved(node));
    if (!isExpected) {
      trace.violation(Violation.NODE_EXITED, node.id(), "it exited with code " + code);
    }
    ended(node);
  }

  private void ended(Node node) {
    network.closeAll(node.id());
    endListeners.forEach(listener -> listener.accept(node));
  }
}
