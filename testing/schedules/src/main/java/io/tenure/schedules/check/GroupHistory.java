package io.tenure.schedules.check;

import io.tenure.cluster.Layout;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Position;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.trace.RarePath;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** All that a group's replicas have done, which each further step is held against. */
public final class GroupHistory {
  private static final long KEEPING_UP_NANOS = Duration.ofMillis(1500).toNanos();

  private record Applied(long term, int contentHash) {}

  final int id;
  final Voters voters = new Voters();
  final Register register;
  final List<Replica> running = new ArrayList<>();

  /** Since when each replica has been let in. See {@link #caughtUp}. */
  final Map<ReplicaId, Long> letInNanos = new LinkedHashMap<>();

  /** The nodes whose disks hold a replica, whether or not they run. */
  final Set<String> holders = new LinkedHashSet<>();

  /** When each replica first caught up on the disk that it has now, or of which that is a copy. */
  final Map<ReplicaId, Long> filledNanos = new LinkedHashMap<>();

  /** When a leader last asked a peer to take over. */
  long handOverNanos;

  private final Trace trace;
  private final Map<Long, Applied> log = new HashMap<>();
  private final NavigableMap<Long, Long> digests = new TreeMap<>(Map.of(0L, 0L));
  private final Map<Long, String> leaders = new HashMap<>();
  private final Set<String> everVoters = new LinkedHashSet<>();
  private final Map<String, Replica> latestReplicas = new HashMap<>();
  private final Map<ReplicaId, Long> lastAppendedIndexes = new HashMap<>();
  private final NavigableSet<Long> changesOfVoters = new TreeSet<>();
  private final Map<Node, Long> closedNanos = new HashMap<>();

  /** The voters whose disks were replaced while no other voter had as high a log. */
  private final List<Replica> lostLogs = new ArrayList<>();

  private List<String> lastThreeVoters = List.of();
  private long committedIndex;
  private long committedBytes;
  private Replica leader;
  private long leaderTerm;
  private long movedNanos;

  GroupHistory(int id, Trace trace) {
    this.id = id;
    this.trace = trace;
    this.register = new Register(toString(), trace);
  }

  public Optional<Node> latestLeader() {
    return Optional.ofNullable(leader).map(replica -> replica.node);
  }

  /** Every node that has a vote, or had one, or holds a replica. */
  public List<String> nodesInvolved() {
    Set<String> nodes = new LinkedHashSet<>(everVoters);
    nodes.addAll(holders);
    return List.copyOf(nodes);
  }

  public List<String> votingNodes() {
    return voters.all().stream().map(ReplicaId::node).distinct().sorted().toList();
  }

  /** Whether the node's disk has anything of this group's to forget. */
  public boolean isHeldBy(Node node) {
    return holders.contains(node.id()) || voters.includeNode(node.id());
  }

  /** Whether it votes, or was left out by two voters and has not been replaced since. */
  public boolean hasSeatFor(Node node) {
    return voters.includeNode(node.id()) || lastThreeVoters.contains(node.id());
  }

  public boolean isChangingVoters() {
    return voters.areChanging();
  }

  /** The voters that have the newest entries, and so are the ones that the group relies on. */
  public List<Node> upToDateVoters() {
    return running.stream()
        .filter(it -> voters.all().contains(it.peer) && isKeepingUp(it, it.peer))
        .map(it -> it.node)
        .toList();
  }

  /** The voters that run, and have been given every entry that is known to be committed. */
  public List<Node> votersWithEveryCommit() {
    return running.stream()
        .filter(it -> voters.newest().contains(it.peer) && hasEveryCommit(it))
        .map(it -> it.node)
        .toList();
  }

  private boolean hasEveryCommit(Replica replica) {
    return replica.appliedIndex == committedIndex
        || (replica.lastAppended != null
            && replica.lastAppended.index() >= committedIndex
            && replica.lastAppended.term() >= log.get(committedIndex).term);
  }

  /** The size of all entries that it has ever committed. */
  public long committedBytes() {
    return committedBytes;
  }

  public boolean isOfTheMap() {
    return id == Layout.MAP_GROUP;
  }

  /** Whether a replica has been given another's seat after this moment. */
  public boolean hasMovedSince(long nanos) {
    return movedNanos > nanos;
  }

  /**
   * Whether a quorum of the voters has yet to catch up on its present disks. They may all have
   * started empty, and P6 then lets the group wait for an operator. So it does if a restarted voter
   * has taken a log for its floor, and the only disk that reached that floor has been emptied.
   */
  public boolean mayWaitForAnOperator() {
    return !voters.areInEveryQuorum(filledNanos.keySet())
        || lostLogs.stream().anyMatch(this::isStillAwaited);
  }

  private boolean isStillAwaited(Replica lost) {
    return lost.hasTakenAFloorWithIt
        && !filledNanos.containsKey(lost.peer)
        && lost.leftBehind.stream().anyMatch(this::isBehind);
  }

  /**
   * The gates' word only narrows the excuse. One that is granted lasts until a voter catches up.
   */
  void gateSays(Replica replica, Position floor, boolean isEmptied) {
    replica.floor = floor;
    replica.isEmptied = isEmptied;
    for (Replica lost : lostLogs) {
      lost.hasTakenAFloorWithIt |=
          running.stream().anyMatch(it -> it.peer.equals(lost.peer) && it.isEmptied)
              && lost.leftBehind.stream().anyMatch(it -> isBehind(it) && restsOn(it.floor, lost));
    }
  }

  private boolean restsOn(Position floor, Replica lost) {
    return !lost.logEnd().isBelow(floor)
        && running.stream()
            .filter(it -> voters.all().contains(it.peer))
            .allMatch(it -> it.logEnd().isBelow(floor));
  }

  private boolean isBehind(Replica replica) {
    return running.contains(replica)
        && voters.all().contains(replica.peer)
        && !letInNanos.containsKey(replica.peer);
  }

  void diskReplaced(Node node) {
    holders.remove(node.id());
    filledNanos.keySet().removeIf(peer -> peer.node().equals(node.id()));
    Replica last = latestReplicas.get(node.id());
    if (last != null && voters.all().contains(last.peer) && hasTheOnlyHighestLog(last)) {
      lostLogs.add(last);
    }
  }

  private boolean hasTheOnlyHighestLog(Replica replica) {
    return latestReplicas.values().stream()
        .filter(other -> !other.equals(replica) && voters.all().contains(other.peer))
        .allMatch(other -> other.logEnd().isBelow(replica.logEnd()));
  }

  /** How many changes of voters have been committed that some present voter has not been sent. */
  public int mostChangesMissed() {
    return voters.newest().stream().mapToInt(this::changesMissedBy).max().orElse(0);
  }

  private int changesMissedBy(ReplicaId voter) {
    return changesOfVoters.tailSet(lastAppendedIndexes.getOrDefault(voter, 0L), false).size();
  }

  /** Whether it has three voters, which have all caught up. */
  public boolean isWhole() {
    return votingNodes().size() == 3 && votingNodes().stream().allMatch(this::isLetIn);
  }

  public boolean isLetIn(String node) {
    return letInNanos.keySet().stream().anyMatch(peer -> peer.node().equals(node));
  }

  /** If so, a quorum's disks have held every earlier write at some time since. */
  public boolean hasCommittedSince(long nanos) {
    return register.hasServedSince(nanos);
  }

  /** That is now, if it does not run. */
  long runningSinceNanos(ReplicaId peer) {
    return running.stream()
        .filter(replica -> replica.peer.equals(peer))
        .mapToLong(replica -> replica.openedNanos)
        .findFirst()
        .orElse(Clock.nowNanos());
  }

  /** Whether a replica on the node has applied something that was sent after this moment. */
  public boolean hasCaughtUpSince(Node node, long nanos) {
    Replica replica = latestReplicas.get(node.id());
    return replica != null && replica.appliedSentNanos > nanos;
  }

  /** Whether the node has given up a replica after this moment, as it does when the map says so. */
  public boolean hasClosedSince(Node node, long nanos) {
    return closedNanos.getOrDefault(node, 0L) > nanos;
  }

  long leaderTerm() {
    return leaderTerm;
  }

  boolean hasLeaderRunning() {
    return running.contains(leader);
  }

  boolean hasRetired(ReplicaId peer) {
    return everVoters.contains(peer.node()) && !voters.all().contains(peer);
  }

  void opened(Replica replica) {
    latestReplicas.put(replica.node.id(), replica);
    running.add(replica);
    if (voters.all().size() == 2 && voters.all().contains(replica.peer)) {
      trace.count(RarePath.ONE_OF_TWO_VOTERS_RESTARTED);
    }
    holders.add(replica.node.id());
  }

  /** A voter that closes while its process lives is still counted on: that is not our doing. */
  void closed(Replica replica) {
    running.remove(replica);
    closedNanos.put(replica.node, Clock.nowNanos());
    if (!voters.all().contains(replica.peer)) {
      letInNanos.remove(replica.peer);
      if (running.stream().noneMatch(other -> other.node.equals(replica.node))) {
        holders.remove(replica.node.id());
      }
    }
  }

  void processEnded(Node node) {
    List<Replica> behind = running.stream().filter(this::isBehind).toList();
    running.stream().filter(it -> it.node.equals(node)).forEach(it -> it.leftBehind = behind);
    running.removeIf(replica -> replica.node.equals(node));
    letInNanos.keySet().removeIf(peer -> peer.node().equals(node.id()));
  }

  /**
   * The replica has applied an entry that was proposed after it first heard from a leader. It then
   * has all that it could have forgotten, so P6 has no reason left to hold it back.
   */
  void caughtUp(Replica replica) {
    letInNanos.putIfAbsent(replica.peer, Clock.nowNanos());
    filledNanos.putIfAbsent(replica.peer, Clock.nowNanos());
  }

  void becomesLeader(Replica replica) {
    trace.event("%s: %s leads term %d", this, replica, replica.term());
    trace.count(RarePath.LEADER_ELECTED);
    if (voters.areChanging()) {
      trace.count(RarePath.ELECTED_IN_JOINT_CONFIGURATION);
    }
    leader = replica;
    leaderTerm = replica.term();
    String other = leaders.putIfAbsent(replica.term(), replica.toString());
    if (other != null) {
      violated(
          Violation.TWO_LEADERS,
          "%s leads term %d, as %s did".formatted(replica, replica.term(), other));
    }
  }

  void appended(Replica replica, Entry entry) {
    boolean wereChanging = voters.areChanging();
    voters.appended(entry);
    replica.lastAppended = entry;
    lastAppendedIndexes.put(replica.peer, entry.index());
    if (voters.areChanging() && !wereChanging) {
      trace.event("%s: %s appends the voters %s", this, replica, voters);
      trace.count(RarePath.JOINT_CONFIGURATION_APPENDED);
    }
  }

  void committed(Replica replica, Entry committed) {
    long index = committed.index();
    replica.appliedIndex = index;
    var entry =
        new Applied(committed.term(), Objects.hash(committed.data(), committed.namesVoters()));
    Applied first = log.putIfAbsent(index, entry);
    if (first != null && !first.equals(entry)) {
      violated(
          Violation.DIFFERENT_ENTRIES,
          "%s applies entry %d of term %d, where another applied a different one of term %d"
              .formatted(replica, index, entry.term, first.term));
    } else if (index > committedIndex) {
      committedIndex = index;
      committedBytes += committed.namesVoters() ? 0 : committed.data().size();
      noteVoters(committed);
    }
  }

  /** A machine's state has this digest after the entry with this index. */
  void reached(String node, long index, long digest) {
    if (digests.computeIfAbsent(index, _ -> digest) != digest) {
      violated(
          Violation.WRONG_STATE, "%s has a different state after entry %d".formatted(node, index));
    }
  }

  /** A machine starts from a table that is said to have been applied up to this index. */
  void loaded(String node, long index, long digest) {
    if (digests.floorEntry(index).getValue() != digest) {
      violated(
          Violation.WRONG_STATE,
          "%s starts from a table that is not the state after entry %d".formatted(node, index));
    }
  }

  void violated(Violation kind, String what) {
    trace.violation(kind, toString(), what);
  }

  String describe() {
    return "voters %s, committed up to %d, running %s"
        .formatted(voters, committedIndex, running.stream().map(this::describe).toList());
  }

  private String describe(Replica replica) {
    return "%s (term %d, applied %d%s)"
        .formatted(
            replica,
            replica.term(),
            replica.appliedIndex,
            letInNanos.containsKey(replica.peer) ? "" : ", not caught up");
  }

  private void noteVoters(Entry committed) {
    List<ReplicaId> before = voters.newest();
    voters.committed(committed);
    if (!committed.namesVoters()) {
      return;
    }
    trace.event("%s: entry %d commits the voters %s", this, committedIndex, voters);
    // A node's id begins with its region.
    List<ReplicaId> peers = committed.voters().current();
    if (peers.stream().map(it -> it.node().charAt(0)).distinct().count()
        < Math.max(2, peers.size())) {
      violated(Violation.ONE_REGION, "a quorum of %s fits in one region".formatted(voters));
    }
    if (peers.size() == 3) {
      List<String> three = peers.stream().map(ReplicaId::node).toList();
      movedNanos = lastThreeVoters.containsAll(three) ? movedNanos : Clock.nowNanos();
      lastThreeVoters = three;
    }
    if (!before.isEmpty() && !Set.copyOf(before).equals(Set.copyOf(voters.newest()))) {
      countMove(before);
    }
    everVoters.addAll(votingNodes());
    letInNanos
        .keySet()
        .removeIf(
            peer ->
                !voters.all().contains(peer)
                    && running.stream().noneMatch(replica -> replica.peer.equals(peer)));
  }

  private void countMove(List<ReplicaId> before) {
    changesOfVoters.add(committedIndex);

    trace.count(RarePath.VOTERS_CHANGED);
    if (voters.newest().size() < before.size()) {
      trace.count(RarePath.SHRANK_TO_TWO_VOTERS);
    } else if (voters.newest().size() > before.size()) {
      trace.count(RarePath.GREW_BACK_TO_THREE_VOTERS);
      return;
    }
    for (ReplicaId peer : voters.newest()) {
      if (!before.contains(peer) && everVoters.contains(peer.node())) {
        trace.count(RarePath.FORMER_VOTER_SEATED_AGAIN);
      }
      if (before.contains(peer) && running.stream().noneMatch(it -> isKeepingUp(it, peer))) {
        trace.count(RarePath.VOTER_MISSED_A_MOVE);
        if (changesMissedBy(peer) > 1) {
          trace.count(RarePath.VOTER_MISSED_TWO_MOVES);
        }
      }
    }
  }

  private boolean isKeepingUp(Replica replica, ReplicaId peer) {
    return replica.peer.equals(peer)
        && register.acknowledgedNanos() - replica.appliedSentNanos < KEEPING_UP_NANOS;
  }

  @Override
  public String toString() {
    return "group " + id;
  }
}
