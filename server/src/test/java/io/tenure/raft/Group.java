package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.entity.PeerId;
import io.tenure.store.kv.Folders;
import io.tenure.store.kv.RocksTable;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.Timeouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** One group on nodes a, b and c in this JVM, with real disks, and the lines that it has saved. */
final class Group implements AutoCloseable {
  private static final AtomicInteger GROUPS = new AtomicInteger();
  private static final long CHECKPOINT_BYTES = 32 << 10;

  /** JRaft keeps one list of nodes for the JVM, so tests that run side by side need their own. */
  final int id = GROUPS.incrementAndGet();

  final Network network = new Network();
  final List<String> saved = new ArrayList<>();
  final Map<String, Consumer<String>> beforeApplying = new ConcurrentHashMap<>();

  /** For the nodes that start from now on. */
  Duration shrinkAfter = Duration.ofHours(1);

  /** A map is confirmed once this is done. */
  volatile CompletableFuture<Void> coordinators = CompletableFuture.completedFuture(null);

  long checkpointBytes = CHECKPOINT_BYTES;

  private final Path root;
  private final Map<String, Replicas> nodes = new ConcurrentHashMap<>();
  private final Map<String, Notebook> notebooks = new ConcurrentHashMap<>();
  private final Map<String, Integer> numbers = new HashMap<>(Map.of("a", 0, "b", 0, "c", 0));
  private final Set<Path> frozenDisks = ConcurrentHashMap.newKeySet();
  private int lastNumber;
  private Placement placement = new Placement(id, List.of("a", "b", "c"), false, 1);

  Group(Path root) {
    this.root = root;
  }

  static ConditionFactory await() {
    return Awaitility.await()
        .dontCatchUncaughtExceptions()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(30));
  }

  /** Starts all three, and waits until a leads and the map says so. */
  void found() {
    start("a", "b", "c");
    awaitLeader("a");
    await().until(() -> nodes.keySet().stream().allMatch(node -> status(node).admitted()));
    placement = new Placement(id, placement.members(), true, 1);
    nodes.keySet().forEach(node -> place(node, placement));
  }

  void start(String... names) {
    start(placement, names);
  }

  void start(Placement placement, String... names) {
    Stream.of(names).forEach(node -> start(placement, node, root.resolve(node)));
  }

  private void start(Placement placement, String node, Path disk) {
    var settings = new Replicas.Settings(disk, checkpointBytes, 16 << 20, shrinkAfter);
    Function<Address, Outbox> outboxes =
        from ->
            (to, message) -> {
              if (!frozenDisks.contains(disk)) {
                network.outbox(from).send(to, message);
              }
            };
    nodes.put(node, new Replicas(node, settings, outboxes, _ -> coordinators));
    network.listen(Address.raft(node), nodes.get(node));
    place(node, placement);
  }

  /**
   * Cuts the node's process off, and starts another under its id with an empty disk. The result
   * ends that one, and lets the first be heard again.
   */
  Runnable freezeAndReplace(String node) {
    Replicas frozen = nodes.get(node);
    Notebook notebook = notebook(node);
    frozenDisks.add(root.resolve(node));
    // Two processes would each have a list of their own.
    NodeManager jraft = NodeManager.getInstance();
    jraft.remove(jraft.get("group-" + id, new PeerId(node, numbers.get(node) + 1)));
    start(placement, node, root.resolve(node + ".successor"));
    return () -> {
      stop(node);
      nodes.put(node, frozen);
      notebooks.put(node, notebook);
      network.listen(Address.raft(node), frozen);
      frozenDisks.remove(root.resolve(node));
    };
  }

  /** The nodes say nothing as they go, as in a crash. */
  void stop(String... names) {
    Stream.of(names).forEach(network::isolate);
    for (String node : names) {
      nodes.remove(node).close();
      notebooks.remove(node);
      network.rejoin(node);
    }
  }

  /** Changes the map, which nodes learn as they start or through {@link #tell}. */
  void remap(String... members) {
    placement = numbered(List.of(members), placement.revision() + 1, List.of());
  }

  void setLearners(String... learners) {
    placement = numbered(placement.members(), placement.revision(), List.of(learners));
  }

  /** The node deletes its replica, and gets a new number if the map names it again. */
  void retire(String node) {
    int number = numbers.remove(node);
    long roundedTerm =
        nodes.values().stream()
            .flatMap(replicas -> replicas.status().stream())
            .mapToLong(ReplicaStatus::roundedTerm)
            .max()
            .orElse(0);
    nodes.get(node).retire(id, roundedTerm, it -> it == number);
  }

  private Placement numbered(List<String> members, long revision, List<String> learners) {
    Stream.concat(members.stream(), learners.stream())
        .forEach(node -> numbers.computeIfAbsent(node, _ -> ++lastNumber));
    return new Placement(
        id, members, true, revision, learners, numbers, lastNumber, Timeouts.DEFAULT);
  }

  Placement placement() {
    return placement;
  }

  void tell(String... names) {
    tell(placement, names);
  }

  void tell(Placement placement, String... names) {
    Stream.of(names).forEach(node -> place(node, placement));
  }

  private void place(String node, Placement placement) {
    network.listen(
        Address.replica(node, id),
        nodes
            .get(node)
            .ensure(
                placement,
                parts -> {
                  Notebook notebook =
                      new Notebook(
                          parts, line -> beforeApplying.getOrDefault(node, _ -> {}).accept(line));
                  notebooks.put(node, notebook);
                  return notebook;
                }));
  }

  Replicas node(String node) {
    return nodes.get(node);
  }

  Notebook notebook(String node) {
    return notebooks.get(node);
  }

  ReplicaStatus status(String node) {
    return nodes.get(node).status().getFirst();
  }

  boolean leads(String node) {
    return Optional.ofNullable(notebook(node)).filter(it -> it.leader.equals(node)).isPresent();
  }

  String awaitLeader(String... among) {
    return await()
        .until(() -> Stream.of(among).filter(this::leads).findFirst(), Optional::isPresent)
        .orElseThrow();
  }

  /** Proposes lines of about 1 KB, and waits until they have committed. */
  void write(String leader, int count) {
    List<String> lines =
        IntStream.range(saved.size(), saved.size() + count)
            .mapToObj(number -> number + " " + "x".repeat(1000))
            .toList();
    lines.forEach(notebook(leader)::propose);
    saved.addAll(lines);
    awaitAllSavedOn(leader);
  }

  /** Writes until the leader has made so many more checkpoints. Two truncate the log. */
  void writePastCheckpoints(String leader, int count) {
    long wanted = status(leader).checkpoints() + count;
    await()
        .pollInterval(Duration.ofMillis(50))
        .until(
            () -> {
              write(leader, 20);
              return status(leader).checkpoints() >= wanted;
            });
  }

  void awaitAllSavedOn(String... names) {
    for (String node : names) {
      await()
          .alias(node + " has every line")
          .until(() -> notebook(node) != null && notebook(node).lines.size() >= saved.size());
      assertThat(notebook(node).lines).as("the lines on " + node).isEqualTo(saved);
    }
  }

  void awaitWaitingFor(String node, String words) {
    await().untilAsserted(() -> assertThat(status(node).waitingFor()).contains(words));
  }

  /** Lets so much time pass that a stop takes a silent replica for lost, and not for paused. */
  void outlastAPause() {
    await().pollDelay(Duration.ofSeconds(10)).until(() -> true);
  }

  /** Without the gate, two replicas elect a leader in little over a second. */
  void assertNobodyLeads(String... names) {
    await()
        .during(Duration.ofSeconds(3))
        .failFast(() -> assertThat(names).noneMatch(this::leads))
        .until(() -> true);
  }

  Path folder(String node) {
    return new ReplicaFolders(root.resolve(node)).of(new ReplicaFolders.Key(id, numbers.get(node)));
  }

  /** Otherwise a table that stops forgets what was applied since its last checkpoint. */
  void flushTable(String node) {
    ((RocksTable) notebook(node).parts.table()).checkpoint(root.resolve(node + ".flushed"));
  }

  void wipe(String node) throws IOException {
    Folders.delete(root.resolve(node));
  }

  void backUp(String node) throws IOException {
    Path from = root.resolve(node);
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, root.resolve(node + ".backup").resolve(from.relativize(file)));
      }
    }
  }

  void rollBack(String node) throws IOException {
    wipe(node);
    Files.move(root.resolve(node + ".backup"), root.resolve(node));
  }

  @Override
  public void close() {
    stop(nodes.keySet().toArray(String[]::new));
    network.close();
  }
}
