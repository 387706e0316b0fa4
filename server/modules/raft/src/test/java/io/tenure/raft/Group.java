package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.kv.Folders;
import io.tenure.kv.RocksTable;
import io.tenure.loop.LoopPool;
import io.tenure.loop.ThreadLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.Timeouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

  /**
   * Tests that run side by side can be told apart by it in the logs. Its remainder by 3 moves the
   * first checkpoints, so it is always the same: a makes its first after 32 lines, b after 21 and c
   * after 11.
   */
  final int id = GROUPS.addAndGet(3);

  final Network network = new Network();
  final List<String> saved = new ArrayList<>();
  final Map<String, Consumer<String>> beforeApplying = new ConcurrentHashMap<>();

  /** For the nodes that start from now on. */
  Duration shrinkAfter = Duration.ofHours(1);

  Duration eraseWithin = Duration.ofHours(24);

  /** A map is confirmed once this is done. */
  volatile CompletableFuture<Void> coordinators = CompletableFuture.completedFuture(null);

  long checkpointBytes = CHECKPOINT_BYTES;

  private final Path root;
  private final Map<String, Replicas> nodes = new ConcurrentHashMap<>();
  private final Map<String, Notebook> notebooks = new ConcurrentHashMap<>();
  private final Map<String, Integer> numbers = new HashMap<>(Map.of("a", 0, "b", 0, "c", 0));
  private final Set<Path> frozenDisks = ConcurrentHashMap.newKeySet();
  private final Queue<ThreadLoop> loops = new ConcurrentLinkedQueue<>();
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

  /** Starts all three, and waits until a leads, all have saved its entry, and the map says so. */
  void found() {
    start("a", "b", "c");
    awaitLeader("a");
    await().until(() -> nodes.keySet().stream().allMatch(this::hasJoinedA));
    placement = new Placement(id, placement.members(), true, 1);
    nodes.keySet().forEach(node -> place(node, placement));
  }

  /** A founder is let in with an empty log, and a needs only one of the two others to lead. */
  private boolean hasJoinedA(String node) {
    return leads("a")
        && status(node).admitted()
        && status(node).leader().equals("a")
        && hasWritten(node, insides("a").orElseThrow().engine().lastApplied())
        && Files.notExists(folder(node).resolve("meta").resolve("founding"));
  }

  private boolean hasWritten(String node, long index) {
    return insides(node).filter(it -> it.lastWrittenIndex() >= index).isPresent();
  }

  Optional<Insides> insides(String node) {
    return Insides.of(nodes.get(node), id);
  }

  void start(String... names) {
    start(placement, names);
  }

  void start(Placement placement, String... names) {
    Stream.of(names).forEach(node -> start(placement, node, root.resolve(node)));
  }

  private void start(Placement placement, String node, Path disk) {
    var settings = new Replicas.Settings(disk, checkpointBytes, 16 << 20, shrinkAfter, eraseWithin);
    Function<Address, Outbox> outboxes =
        from ->
            (to, message) -> {
              if (!frozenDisks.contains(disk)) {
                network.outbox(from).send(to, message);
              }
            };
    var loop = new ThreadLoop(node + "-raft-loop");
    loops.add(loop);
    var machines = new LoopPool(node + "-machine", Runtime.getRuntime().availableProcessors());
    nodes.put(
        node, new Replicas(node, settings, loop, machines, outboxes, _ -> coordinators, _ -> {}));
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

  /** As an operator who names just the stores that the node asks for. */
  List<Integer> vouch(String node) {
    Set<String> atStake = new HashSet<>();
    node(node).nodesAtStake().values().forEach(atStake::addAll);
    return node(node).vouch(atStake);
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

  /** Writes so many lines of about 1 KB. */
  void write(String leader, int count) {
    write(
        leader,
        IntStream.range(saved.size(), saved.size() + count)
            .mapToObj(number -> number + " " + "x".repeat(1000))
            .toList());
  }

  /**
   * Proposes the lines, and waits until they have committed. If the lead moves on meanwhile, it
   * gives each later leader those of them that it lacks, as a client would. Home gets the lead
   * back, and that is awaited too.
   */
  void write(String leader, List<String> lines) {
    int first = saved.size();
    saved.addAll(lines);
    var term = new AtomicLong(await().until(() -> notebook(leader).ledTerm, led -> led > 0));
    proposeFrom(first, notebook(leader), term.get());
    await()
        .alias(leader + " has every line")
        .until(
            () -> {
              for (Notebook next : notebooks.values()) {
                long ledTerm = next.ledTerm;
                if (ledTerm > term.get()) {
                  term.set(ledTerm);
                  // It has applied all of its log, so what it lacks now can never commit.
                  proposeFrom(Math.max(first, next.lines.size()), next, ledTerm);
                }
              }
              return notebook(leader).lines.size() >= saved.size();
            });
    if (term.get() > notebook(leader).ledTerm && leader.equals(placement.members().getFirst())) {
      awaitLeader(leader);
    }
    awaitAllSavedOn(leader);
  }

  private void proposeFrom(int first, Notebook leader, long term) {
    saved.stream().skip(first).forEach(line -> leader.proposeInTerm(term, line));
  }

  /**
   * Writes until the leader has made so many more checkpoints. Two truncate the log. Afterwards the
   * leader makes none until more is written, and its status counts them all.
   */
  void writePastCheckpoints(String leader, int count) {
    long wanted = insides(leader).orElseThrow().checkpoints() + count;
    await()
        .pollInterval(Duration.ofMillis(50))
        .until(
            () -> {
              write(leader, 20);
              return status(leader).checkpoints() >= wanted;
            });
    awaitCheckpointsEnded(leader);
  }

  void awaitCheckpointsEnded(String node) {
    Insides insides = insides(node).orElseThrow();
    await()
        .until(
            () ->
                !insides.isCheckpointDueOrUnderWay()
                    && status(node).checkpoints() == insides.checkpoints());
  }

  /** Waits until each has applied every line, and has written its log that far too. */
  void awaitAllSavedOn(String... names) {
    for (String node : names) {
      await().alias(node + " has every line").until(() -> hasEveryLine(node));
      assertThat(notebook(node).lines).as("the lines on " + node).isEqualTo(saved);
    }
  }

  private boolean hasEveryLine(String node) {
    Notebook notebook = notebook(node);
    return notebook != null
        && notebook.lines.size() >= saved.size()
        && hasWritten(node, notebook.parts.table().appliedIndex());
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

  /** If the replica is running, its files are first given the entries that it has synced. */
  Path folder(String node) {
    if (nodes.containsKey(node)) {
      insides(node).ifPresent(it -> it.engine().completeLogFiles());
    }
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
    loops.forEach(ThreadLoop::close);
    network.close();
  }
}
