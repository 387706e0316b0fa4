package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.group.Machine;
import io.tenure.kv.Rocks;
import io.tenure.loop.Loop;
import io.tenure.loop.LoopPool;
import io.tenure.raft.log.NodeLog;
import io.tenure.raft.snapshot.CheckpointSender;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Receiver;
import io.tenure.wire.ScrubReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of one node's replicas, and the receiver for its Raft address. Any thread may call it. */
public final class Replicas implements Receiver, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
  private static final int VOUCH_SECONDS = 5;
  private static final int CLOSE_SECONDS = 10;

  /**
   * Where replicas keep their files, and how much they may use.
   *
   * @param folder holds a folder for each group
   * @param checkpointBytes how much log is applied between checkpoints. Up to twice as much is
   *     kept, so that a replica that is a little behind needs no checkpoint.
   * @param cacheBytes RocksDB's memory, for all groups together
   * @param shrinkAfter how long a voter is silent before its group goes on with the other two
   * @param eraseWithin how long deleted data may stay in a replica's files
   */
  public record Settings(
      Path folder,
      long checkpointBytes,
      long cacheBytes,
      Duration shrinkAfter,
      Duration eraseWithin) {}

  private final NodeResources shared;
  private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<Void>> removals = new HashMap<>();
  private final ReplicaFolders folders;
  private final DiskReceipt receipt;
  private final Map<Integer, Set<Integer>> numbersOnDisk = new HashMap<>();
  private boolean closed;

  /** The node's log may have entries of deleted replicas in its files up to this one. */
  private final AtomicLong logFileOfDeleted = new AtomicLong(-1);

  /**
   * Starts no replica yet.
   *
   * @param raftLoop runs the Raft of all groups, and must outlast {@link #close}. On the thread of
   *     the links, a message wakes no second thread on its way in or out.
   * @param outboxes gives the outbox that sends from an address
   */
  public Replicas(
      String node,
      Settings settings,
      Loop raftLoop,
      LoopPool machineLoops,
      Function<Address, Outbox> outboxes,
      MapConfirmer mapConfirmer,
      Migration migration) {
    var background =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name(node + "-disk-", 0).daemon().factory());
    shared =
        new NodeResources(
            node,
            settings,
            outboxes,
            outboxes.apply(Address.raft(node)),
            new Rocks(settings.folder(), settings.cacheBytes()),
            raftLoop,
            machineLoops,
            background,
            new NodeLog(node, settings.folder(), raftLoop, background),
            new CheckpointSender(node),
            mapConfirmer,
            migration,
            Inbox.newBudget(Runtime.getRuntime().maxMemory()),
            LogMemory.of(Runtime.getRuntime().maxMemory()),
            new EntryCompany(raftLoop),
            new WriteCheck(settings.folder()),
            new Probation(),
            new AtomicBoolean());
    folders = new ReplicaFolders(settings.folder());
    folders.list().forEach(this::noteOnDisk);
    receipt = new DiskReceipt(folders.root(), background);
  }

  /**
   * Starts the replica if need be, without blocking, and notes what the cluster map now says.
   *
   * <p>An earlier replica of the group must have been {@linkplain #retire retired} first.
   *
   * @return the receiver for the replica's address, the same each time until it is retired. It
   *     drops messages while there is no machine, or while too many are waiting.
   */
  public synchronized Receiver ensure(Placement placement, Machine.Factory machines) {
    int group = placement.group();
    var key = new ReplicaFolders.Key(group, placement.replicaOn(shared.node()).number());
    Replica replica = replicas.get(group);
    if (closed || (replica == null && folders.isRetired(key))) {
      return (_, _) -> {};
    }
    if (replica == null) {
      noteOnDisk(key);
      replica = new Replica(shared, placement, folders.of(key), machines, removal(group));
      replicas.put(group, replica);
    }
    replica.place(placement);
    return replica.machine();
  }

  /**
   * Stops and deletes those of this node's replicas of the group that the map has retired.
   *
   * @param roundedTerm the group's in that map. A replica that has missed a vouch keeps its files.
   */
  public synchronized void retire(int group, long roundedTerm, IntPredicate isRetiredNumber) {
    Set<Integer> numbers = closed ? Set.of() : numbersOnDisk.getOrDefault(group, Set.of());
    for (int number : numbers.stream().filter(isRetiredNumber::test).toList()) {
      numbers.remove(number);
      boolean isRunning = replicas.containsKey(group) && replicas.get(group).number() == number;
      CompletableFuture<Void> stopped = isRunning ? replicas.remove(group).stop() : removal(group);
      var key = new ReplicaFolders.Key(group, number);
      removals.put(
          group, stopped.thenRunAsync(() -> delete(key, roundedTerm), shared.background()));
    }
  }

  private void noteOnDisk(ReplicaFolders.Key key) {
    numbersOnDisk.computeIfAbsent(key.group(), _ -> new HashSet<>()).add(key.number());
  }

  private void delete(ReplicaFolders.Key key, long roundedTerm) {
    try {
      folders.retire(key, roundedTerm);
      logFileOfDeleted.accumulateAndGet(shared.log().retireFiles(), Math::max);
    } catch (IOException e) {
      LOG.warn("Group {}: could not delete its files: {}", key.group(), e.toString());
    }
  }

  /** From now on, each replica hands over as soon as a peer is fit to lead, and never stands. */
  public void stopLeading() {
    shared.stopping().set(true);
  }

  /** After {@link #stopLeading}: whether no group is still changing its voters for this stop. */
  public boolean areReadyToStop() {
    return replicas.values().stream().allMatch(Replica::isReadyToStop);
  }

  /** The messages and log entries that all the replicas hold in memory. */
  public long bufferedBytes() {
    return shared.inboxBudget().heldBytes() + shared.memory().heldBytes();
  }

  /** In the order of the groups, and at most a quarter of a second old. */
  public List<ReplicaStatus> status() {
    return replicas.values().stream()
        .map(Replica::status)
        .sorted(Comparator.comparingInt(ReplicaStatus::group))
        .toList();
  }

  /**
   * What this disk may still have of deleted data, as of about the previous call. Every file counts
   * that no running replica answers for.
   *
   * @param report has the latest round that has begun, which a store without a shard has reached
   * @param hasOnlyNames says which groups have no users' data
   */
  public synchronized ScrubReport scrubs(ScrubReport.Builder report, IntPredicate hasOnlyNames) {
    Map<Path, ScrubMark> marks = marksByFolder(hasOnlyNames);
    marks.values().forEach(it -> report.setRound(Math.min(report.getRound(), it.round())));
    Set<Integer> leaving = groupsBeingDeleted();
    if (leaving.stream().anyMatch(it -> !hasOnlyNames.test(it))) {
      report.clearRound();
    }
    ScrubReport.Builder completed =
        receipt
            .renew(report, claimed -> findUncovered(claimed, marks, leaving, hasOnlyNames))
            .toBuilder();
    replicas.forEach(
        (group, replica) -> {
          if (!hasOnlyNames.test(group)
              && replica.lastScrub().isOlderThan(shared.settings().eraseWithin())) {
            completed.addOverdueShards(group);
          }
        });
    return completed.build();
  }

  /** Replicas come and go during the look, so it counts those from before it and from after it. */
  private List<Path> findUncovered(
      ScrubReport.Builder claimed,
      Map<Path, ScrubMark> before,
      Set<Integer> leaving,
      IntPredicate hasOnlyNames)
      throws IOException {
    long logFile = logFileOfDeleted.get();
    if (logFile >= 0 && !shared.log().areGoneThrough(logFile)) {
      claimed.clearRound();
    }
    List<Path> found = new ArrayList<>(folders.withRows());
    Map<Path, List<Path>> strangers = new HashMap<>();
    for (Path replica : before.keySet()) {
      strangers.put(replica, ReplicaFolders.strangersIn(replica));
    }
    leaving.addAll(groupsBeingDeleted());
    Map<Path, ScrubMark> after = marksByFolder(hasOnlyNames);
    found.removeIf(
        entry ->
            before.containsKey(entry)
                || after.containsKey(entry)
                || ReplicaFolders.replicaIn(entry).stream()
                    .anyMatch(it -> hasOnlyNames.test(it.group()) || leaving.contains(it.group())));
    // One without a mark may be putting a checkpoint in place, and claims nothing anyway.
    strangers.keySet().removeIf(it -> !hasMark(before, it) || !hasMark(after, it));
    strangers.values().forEach(found::addAll);
    found.removeIf(Files::notExists);
    return found;
  }

  private static boolean hasMark(Map<Path, ScrubMark> marks, Path replica) {
    return !marks.getOrDefault(replica, ScrubMark.UNKNOWN).equals(ScrubMark.UNKNOWN);
  }

  private synchronized Map<Path, ScrubMark> marksByFolder(IntPredicate hasOnlyNames) {
    Map<Path, ScrubMark> marks = new HashMap<>();
    replicas.forEach(
        (group, replica) -> {
          if (!hasOnlyNames.test(group)) {
            var key = new ReplicaFolders.Key(group, replica.number());
            marks.put(folders.of(key), replica.lastScrub());
          }
        });
    return marks;
  }

  private synchronized Set<Integer> groupsBeingDeleted() {
    Set<Integer> groups = new HashSet<>(removals.keySet());
    groups.removeIf(it -> removal(it).isDone());
    return groups;
  }

  /** By group, the silent nodes that {@link #vouch} would give up. Blocks for a moment. */
  public Map<Integer, List<String>> nodesAtStake() {
    return askAll(Replica::nodesAtStake, List.of());
  }

  /**
   * The operator's word that this disk is current, and that these nodes are gone: the replicas that
   * are waiting now go on without them. Blocks for a moment, and returns their groups.
   */
  public List<Integer> vouch(Set<String> givenUp) {
    Map<Integer, Boolean> answers = askAll(replica -> replica.vouch(givenUp), false);
    return answers.keySet().stream().filter(answers::get).toList();
  }

  private <T> Map<Integer, T> askAll(Function<Replica, CompletableFuture<T>> question, T ifLate) {
    Map<Integer, CompletableFuture<T>> asked = new TreeMap<>();
    replicas.forEach(
        (group, replica) ->
            asked.put(
                group,
                question
                    .apply(replica)
                    .completeOnTimeout(ifLate, VOUCH_SECONDS, TimeUnit.SECONDS)));
    Map<Integer, T> answers = new TreeMap<>();
    asked.forEach((group, answer) -> answers.put(group, answer.join()));
    return answers;
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof RaftMessage raft) {
      Replica replica = replicas.get(raft.getGroup());
      if (replica != null) {
        replica.receive(from.node(), raft);
      }
    }
  }

  @Override
  public void linkLost(String node) {
    replicas.values().forEach(replica -> replica.linkLost(node));
  }

  /** Waits until the files are closed. A replica that leads tells a follower to stand at once. */
  @Override
  public void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
    }
    replicas.values().stream().map(Replica::stop).toList().forEach(CompletableFuture::join);
    removals.values().forEach(CompletableFuture::join);
    shared.log().close();
    shared.checkpointSender().close();
    shared.background().shutdown();
    try {
      // Freeing RocksDB's memory under a thread that is still reading would crash the process.
      if (shared.background().awaitTermination(CLOSE_SECONDS, TimeUnit.SECONDS)) {
        shared.rocks().close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<Void> removal(int group) {
    return removals.getOrDefault(group, CompletableFuture.completedFuture(null));
  }
}
