package io.tenure.testkit;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** A cluster that {@code ./tenure dev} started. Closing it ends every process that it ever had. */
public final class Cluster implements AutoCloseable {
  private final Path folder;
  private final Ports ports;
  private final Program dev;
  private final List<Node> nodes;

  private Cluster(Path folder, Ports ports, Program dev, List<Node> nodes) {
    this.folder = folder;
    this.ports = ports;
    this.dev = dev;
    this.nodes = nodes;
  }

  /**
   * Runs {@code dev} on free ports with these further options, carrying on from whatever is in the
   * folder, and returns once it serves.
   */
  public static Cluster start(Path folder, List<String> options) {
    Path clusterFile = folder.resolve("cluster.json");
    Unchecked.run(() -> Files.createDirectories(folder));
    Unchecked.run(() -> Files.deleteIfExists(clusterFile));
    Ports ports = Ports.reserve();
    var arguments = new ArrayList<>(List.of("dev", "--data=" + folder));
    if (options.stream().noneMatch(option -> option.startsWith("--port="))) {
      arguments.add("--port=" + ports.first());
    }
    arguments.addAll(options);
    Program dev = Program.tenure(folder.resolve("dev.log"), arguments);
    try {
      Patience.await("cluster.json").until(() -> Files.exists(clusterFile) || !dev.isAlive());
      JsonNode description = Json.parse(Unchecked.get(() -> Files.readString(clusterFile)));
      List<Node> nodes = description.get("nodes").valueStream().map(Node::new).toList();
      description.optional("security").ifPresent(security -> useCredentials(security, nodes));
      return new Cluster(folder, ports, dev, nodes);
    } catch (RuntimeException e) {
      dev.close();
      ports.close();
      throw new IllegalStateException("no cluster started in " + folder + ":\n" + dev.output(), e);
    }
  }

  private static void useCredentials(JsonNode security, List<Node> nodes) {
    var credentials =
        new Credentials(
            Path.of(security.get("ca").asString()),
            security.get("token").asString(),
            security.get("adminToken").asString());
    nodes.forEach(node -> credentials.useAt(node.client().url()));
  }

  public Path folder() {
    return folder;
  }

  public Program dev() {
    return dev;
  }

  public List<Node> nodes() {
    return nodes;
  }

  public Node node(String id) {
    return first(node -> node.id().equals(id));
  }

  public List<Node> region(String region) {
    return nodes.stream().filter(node -> node.region().equals(region)).toList();
  }

  /** The region's first edge. */
  public Client edge(String region) {
    return first(node -> node.region().equals(region) && isEdge(node)).client();
  }

  public List<Client> edges() {
    return nodes.stream().filter(Cluster::isEdge).map(Node::client).toList();
  }

  /** Asks the first edge that is alive. */
  public Admin admin() {
    return new Admin(first(node -> isEdge(node) && node.isAlive()).client());
  }

  public Node ownerOf(Name object) {
    return node(admin().placementOf(object).owner().orElseThrow());
  }

  /** The leader of the shard that keeps the object. */
  public Node leaderOf(Name object) {
    return node(admin().shardOf(object).leader().orElseThrow());
  }

  /** kill -9, all in the same instant. */
  public void kill(List<Node> victims) {
    Signals.kill(victims.stream().map(Node::process).toList());
  }

  /** Restarts the nodes that are dead, and waits until all are ready. */
  public void restartTheDead() {
    nodes.stream().filter(node -> !node.isAlive()).forEach(Node::restart);
    nodes.forEach(Node::awaitReady);
  }

  public void awaitLeadersAtHome() {
    Patience.await("every shard led from its home")
        .until(() -> admin().shards(), shards -> shards.stream().allMatch(this::isLedFromHome));
  }

  private boolean isLedFromHome(Admin.Shard shard) {
    return shard.leader().filter(id -> node(id).region().equals(shard.home())).isPresent();
  }

  private static boolean isEdge(Node node) {
    return node.roles().contains("edge");
  }

  private Node first(Predicate<Node> wanted) {
    return nodes.stream().filter(wanted).findFirst().orElseThrow();
  }

  /** The logs stay, for whoever has to explain a failure; the data, which is large, goes. */
  @Override
  public void close() {
    kill(nodes);
    dev.close();
    ports.close();
    nodes.forEach(Node::wipe);
    Folders.emptied(folder.resolve("node-scratch"));
  }
}
