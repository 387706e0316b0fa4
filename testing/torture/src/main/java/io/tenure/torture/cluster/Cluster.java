package io.tenure.torture.cluster;

import static java.util.stream.Collectors.joining;

import io.tenure.testkit.Folders;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Signals;
import io.tenure.torture.load.Edge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Three regions, 30, 80 and 150 ms apart. Closing it ends every process. */
public final class Cluster implements AutoCloseable {
  public static final List<String> REGIONS = List.of("a", "b", "c");

  /** The sites sa, sb and sc are 2, 20 and 40 ms from their regions, if the layout has them. */
  private static final String ROUND_TRIPS_OF_SITES =
      "sa-a=2,sa-b=32,sa-c=82,sb-a=50,sb-b=20,sb-c=170,sc-a=120,sc-b=190,sc-c=40";

  /** The settings that decide how often the rare paths run. */
  public record Tuning(
      long checkpointBytes, Duration idleRelease, Duration keyWindow, Duration repairAfter) {}

  private final Ports ports = Ports.reserve();
  private final Network network = new Network();
  private final List<Node> everyNode = new CopyOnWriteArrayList<>();
  private final List<String> flags = new ArrayList<>();
  private final Server server;
  private final Path homes;
  private final Path logs;
  private final Path shim;
  private final String quillroom;
  private final Set<Node> lost = ConcurrentHashMap.newKeySet();
  private volatile Optional<Security> security = Optional.empty();

  public Cluster(Path folder, Layout layout, Tuning tuning) throws IOException {
    this(folder, layout, tuning, Server.AS_BUILT, Quillroom.JAVA);
  }

  /** Lays the nodes out under {@code nodes}, with their output under {@code logs}. */
  public Cluster(Path folder, Layout layout, Tuning tuning, Server server, Quillroom language)
      throws IOException {
    this.server = server;
    homes = Folders.emptied(folder.resolve("nodes")).toRealPath();
    logs = Files.createDirectories(folder.resolve("logs"));
    quillroom = language.prepare(logs);
    shim = Shim.compile(homes);
    for (String region : REGIONS) {
      List<List<Role>> processes = layout.processesIn(region);
      for (int i = 0; i < processes.size(); i++) {
        List<Role> roles = processes.get(i);
        int ordinal = Collections.frequency(processes.subList(0, i + 1), roles);
        String id =
            roles.size() > 1 ? region + "-all" : region + "-" + roles.getFirst() + "-" + ordinal;
        create(id, region, roles);
      }
    }
    if (layout.hasSites()) {
      for (String site : List.of("sa", "sb", "sc")) {
        create(site + "-edge", site, List.of(Role.EDGE));
      }
    }
    addFlags(sharedFlags(tuning));
    acceptDeploys();
  }

  private void acceptDeploys() throws IOException {
    var command = new ArrayList<>(server.command("-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("deploy", "--new-key=" + deployKey()));
    try (Program program = Program.start(logs.resolve("commands.log"), command)) {
      if (program.awaitExit() != 0) {
        throw new IOException(program.output());
      }
    }
    addFlags(List.of("--accept-deploys=" + deployKey() + ".pub"));
  }

  /** The path of Quillroom's code, in the repository. */
  public String quillroom() {
    return quillroom;
  }

  public Path deployKey() {
    return homes.resolve("deploy.key");
  }

  /** Lays out a further node, which is yet to be started. */
  public Node add(String region, List<Role> roles) throws IOException {
    Node node = create(region + "-new-" + everyNode.size(), region, roles);
    node.addFlags(flags);
    security.ifPresent(secure -> secure.protect(node));
    return node;
  }

  private Node create(String id, String region, List<Role> roles) throws IOException {
    var identity = new Node.Identity(id, region, roles, ports.first() + 2 * everyNode.size());
    everyNode.add(
        new Node(identity, server, homes.resolve(id), logs.resolve(id + ".log"), shim, network));
    return everyNode.getLast();
  }

  public void addFlags(List<String> more) {
    flags.addAll(more);
    everyNode.forEach(node -> node.addFlags(more));
  }

  private List<String> sharedFlags(Tuning tuning) {
    return List.of(
        "--seeds=" + with(Role.COORDINATOR).stream().map(Node::advertised).collect(joining(",")),
        "--app=" + quillroom,
        "--app=examples/mill/target/mill.jar",
        "--initial-stores=" + with(Role.STORE).size(),
        "--partitions=3",
        "--rtt=a-b=30,a-c=80,b-c=150," + ROUND_TRIPS_OF_SITES,
        "--checkpoint-bytes=" + tuning.checkpointBytes(),
        "--idle-release=" + tuning.idleRelease().toSeconds() + "s",
        "--key-window=" + tuning.keyWindow().toSeconds() + "s",
        "--repair-after=" + tuning.repairAfter().toSeconds() + "s");
  }

  /** So many for each host and each edge that starts from now on, instead of one. */
  public void giveThreads(int threads) {
    addFlags(List.of("--host-threads=" + threads, "--edge-threads=" + threads));
  }

  /** Turns security on. Call it before any node starts. */
  public void secure() throws IOException {
    var secure = new Security(Folders.emptied(homes.resolve("security")), server);
    security = Optional.of(secure);
    everyNode.forEach(secure::protect);
  }

  /** Founds the cluster, once its nodes have been started for the first time. */
  public void init() {
    Node seed = with(Role.COORDINATOR).getFirst();
    if (!seed.operate("init", "--patience=2m")) {
      throw new IllegalStateException("init failed: see the log of " + seed);
    }
    Reply named =
        Patience.await("the cluster's id")
            .until(() -> seed.ask("/v1/admin/cluster").filter(Reply::isOk), Optional::isPresent)
            .orElseThrow();
    addFlags(List.of("--cluster-id=" + named.json().get("cluster").asString()));
  }

  /** The nodes that are not lost for good. */
  public List<Node> nodes() {
    return where(_ -> true);
  }

  public List<Node> where(Predicate<Node> wanted) {
    return everyNode.stream().filter(node -> !lost.contains(node)).filter(wanted).toList();
  }

  public List<Node> with(Role role) {
    return where(node -> node.is(role));
  }

  public List<Node> region(String region) {
    return where(node -> node.region().equals(region));
  }

  public List<Node> allBut(List<Node> these) {
    return where(node -> !these.contains(node));
  }

  /** Finds lost nodes too. */
  public Optional<Node> named(String id) {
    return everyNode.stream().filter(node -> node.id().equals(id)).findFirst();
  }

  public static List<String> ids(List<Node> nodes) {
    return nodes.stream().map(Node::id).toList();
  }

  public static List<Edge> edgesAmong(List<Node> nodes) {
    return nodes.stream()
        .filter(node -> node.is(Role.EDGE))
        .map(node -> new Edge(node.id(), node.url()))
        .toList();
  }

  public Network network() {
    return network;
  }

  /** kill -9, all in the same instant. */
  public void kill(List<Node> victims) {
    Signals.kill(victims.stream().filter(Node::isAlive).map(Node::process).toList());
    victims.forEach(Node::reap);
  }

  public void isolate(List<Node> victims) {
    network.cut(ids(victims), ids(allBut(victims)));
  }

  /** They vanish without a sound, and never come back. */
  public void lose(List<Node> victims) {
    ids(victims).forEach(network::lose);
    lost.addAll(victims);
    kill(victims);
  }

  /** Resets every connection that this node has with another. */
  public void resetConnections(Node node) {
    everyNode.forEach(each -> each.proxy().resetConnectionsOf(node.id()));
  }

  /** A cut that is not silent: every connection across it is reset, until the network heals. */
  public void refuseConnections(List<Node> these, List<Node> those) {
    network.refuse(ids(these), ids(those));
    everyNode.forEach(each -> each.proxy().resetRefused());
  }

  /** What the first edge to answer says at an admin path. */
  public Optional<JsonNode> admin(String path) {
    return with(Role.EDGE).stream()
        .flatMap(edge -> edge.ask("/v1/admin/" + path).stream())
        .filter(Reply::isOk)
        .findFirst()
        .map(Reply::json);
  }

  /**
   * The nodes that were {@linkplain #lose lost}, and that no client can therefore expect to reach.
   */
  public List<String> lostIds() {
    return lost.stream().map(Node::id).toList();
  }

  @Override
  public void close() throws IOException {
    kill(everyNode);
    for (Node node : everyNode) {
      node.proxy().close();
    }
    ports.close();
  }
}
