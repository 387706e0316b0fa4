package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.group.Log;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.kv.Snapshot;
import io.tenure.wire.Address;
import io.tenure.wire.Receiver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;

/**
 * What Raft gives, without Raft: one agreed log, which replicas apply late; proposals that are
 * dropped; and leaders that go on believing in themselves after they have been replaced. In a world
 * that {@link World#runsRaft}, a {@link RaftGroup} does all that instead.
 */
final class SimGroup {
  private record Proposal(ByteString entry, long proposedNanos, long dueNanos) {}

  private static final class Replica {
    MemoryTable table = new MemoryTable();
    Machine machine;
    long knownTerm;

    /** Of the entry that is being applied, in true time. */
    long proposedNanos;
  }

  private final World world;
  private final SimNetwork network;
  private final int id;
  private final Machine.Factory machines;
  private final ObjLongConsumer<ByteString> onCommit;
  private final Map<SimNode, Replica> replicas = new LinkedHashMap<>();
  private final List<SimNode> voters;
  private final List<Proposal> committed = new ArrayList<>();
  private final ArrayDeque<Proposal> proposed = new ArrayDeque<>();
  private final SplittableRandom overlaps;

  /** Null unless the real Raft keeps the log. */
  private final RaftGroup raft;

  private SimNode leader;
  private long term;
  private long electionNanos;
  private int overtakenReads;

  /** How long the disks take to save an entry. */
  long syncNanos;

  /** How long each message waits for a replica's machine. */
  private long messageWaitNanos;

  /** Every read aside takes at least so long. */
  long leastReadMillis;

  /** Now and then the log drops an entry, or a table a read. A test of waits turns that off. */
  boolean dropsWork = true;

  SimGroup(
      World world,
      SimNetwork network,
      int id,
      List<SimNode> members,
      Machine.Factory machines,
      ObjLongConsumer<ByteString> onCommit) {
    this.world = world;
    this.network = network;
    this.id = id;
    this.machines = machines;
    this.onCommit = onCommit;
    this.voters = members;
    this.overlaps = new SplittableRandom(world.seed + id);
    members.forEach(member -> replicas.put(member, new Replica()));
    this.raft = world.runsRaft ? new RaftGroup(world, network, id, members, onCommit) : null;
    if (raft == null) {
      world.after(0, this::tick);
    }
  }

  /** It hears of what has committed, up to a second late, and has no other part. */
  void addLearner(SimNode node) {
    replicas.put(node, new Replica());
    if (raft == null) {
      teach(node);
    } else {
      raft.learners.add(RaftGroup.idOf(node));
    }
  }

  private void teach(SimNode learner) {
    world.after(world.nanosBetween(100, 1000), () -> teach(learner));
    if (canLead(leader) && learner.isRunning() && network.connects(leader, learner)) {
      inform(learner, network.oneWayNanos(leader, learner));
    }
  }

  /** A restarted replica either still has its table, or builds it again from the log. */
  void boot(SimNode node) {
    Replica replica = replicas.get(node);
    if (world.chance(0.5)) {
      replica.table = new MemoryTable();
    }
    replica.table.readAsideOn(reads -> readLate(node, replica.table, reads));
    replica.table.overlapScansWithCommits(overlaps::nextBoolean);
    if (node.equals(leader)) {
      leader = null;
    }
    Address address = Address.replica(node.id(), id);
    replica.knownTerm = 0;
    RaftReplica real = raft == null ? null : raft.boot(node);
    replica.machine =
        machines.create(
            new Machine.Parts(
                id,
                node.id(),
                replica.table,
                real == null ? logOf(node, replica) : real,
                node.loop(),
                network.outbox(address)));
    node.mailboxes.put(address.mailbox(), replica.machine);
    if (real != null) {
      real.start(replica.machine, replica.table);
    }
  }

  /** Until a replica restarts, its machine gets each message so much later. */
  void queueMessagesFor(long nanos) {
    messageWaitNanos = nanos;
    replicas.forEach(
        (node, replica) -> {
          Machine machine = replica.machine;
          Receiver queue =
              (from, message) -> node.loop().after(nanos, () -> machine.receive(from, message));
          node.mailboxes.put(
              Address.replica(node.id(), id).mailbox(), nanos == 0 ? machine : queue);
        });
  }

  /** Takes every replica back to this index of the log. They must all be dead. */
  void cutLogAfter(long index) {
    proposed.clear();
    committed.subList((int) index, committed.size()).clear();
    replicas.values().forEach(replica -> replica.table = new MemoryTable());
  }

  /** What the leader's table holds. */
  long storedBytes() {
    return replicas.get(leader).table.estimateBytes(new byte[0], Snapshot.end());
  }

  SimNode leader() {
    return leader;
  }

  /** In how many terms a leader of the real Raft has served. */
  int termsLedWithRaft() {
    return raft == null ? 0 : raft.termsLed();
  }

  /** How many reads saw a later commit than the one at which they were asked for. */
  int overtakenReads() {
    return overtakenReads;
  }

  /** Reader threads keep no order, may wait long for the disk, and drop what is too much. */
  private void readLate(SimNode node, MemoryTable table, Runnable reads) {
    if (world.chance(0.002) && dropsWork) {
      return;
    }
    long askedAtIndex = table.appliedIndex();
    node.loop()
        .after(
            leastReadMillis * 1_000_000
                + world.nanosBetween(0, world.chance(0.1) && network.hasHiccups ? 300 : 2),
            () -> {
              overtakenReads += table.appliedIndex() > askedAtIndex ? 1 : 0;
              reads.run();
            });
  }

  /**
   * No replica can have had an entry before it was proposed, so this is the boldest log allowed.
   */
  private Log logOf(SimNode node, Replica replica) {
    return new Log() {
      @Override
      public void propose(ByteString entry) {
        SimGroup.this.propose(node, replica.knownTerm, entry);
      }

      @Override
      public long lastArrivalNanos(long nowNanos) {
        return nowNanos - node.nanosSince(replica.proposedNanos);
      }

      @Override
      public long messageWaitNanos() {
        return messageWaitNanos;
      }
    };
  }

  private void propose(SimNode from, long inTerm, ByteString entry) {
    if (from.equals(leader) && inTerm == term && !(world.chance(0.002) && dropsWork)) {
      long delayNanos =
          syncNanos
              + followersOf(from).stream()
                  .mapToLong(follower -> 2 * network.oneWayNanos(from, follower))
                  .min()
                  .orElse(0);
      proposed.add(new Proposal(entry, world.nowNanos(), world.nowNanos() + delayNanos));
      world.after(delayNanos, this::commitDue);
    }
  }

  private void commitDue() {
    int before = committed.size();
    while (canLead(leader)
        && !proposed.isEmpty()
        && proposed.element().dueNanos() <= world.nowNanos()) {
      commit(proposed.remove());
    }
    if (committed.size() > before) {
      inform(leader, 0);
    }
  }

  private void commit(Proposal proposal) {
    committed.add(proposal);
    onCommit.accept(proposal.entry(), committed.size());
  }

  private void tick() {
    world.after(world.nanosBetween(100, 200), this::tick);
    if (canLead(leader)) {
      electionNanos = world.nowNanos() + world.nanosBetween(1000, 2500);
      commitDue();
      followersOf(leader)
          .forEach(follower -> inform(follower, network.oneWayNanos(leader, follower)));
    } else if (world.nowNanos() >= electionNanos) {
      elect();
    }
  }

  /** Some of what the old leader had proposed survives it. */
  void elect() {
    if (raft != null) {
      raft.elect();
      return;
    }
    List<SimNode> able = voters.stream().filter(this::canLead).toList();
    if (able.isEmpty()) {
      return;
    }
    for (int survivors = world.random.nextInt(proposed.size() + 1); survivors > 0; survivors--) {
      commit(proposed.remove());
    }
    proposed.clear();
    leader = world.chance(0.5) ? able.getFirst() : world.pick(able);
    term++;
    world.note("%s leads group %d in term %d".formatted(leader.id(), id, term));
    inform(leader, 0);
  }

  private void inform(SimNode node, long delayNanos) {
    Replica replica = replicas.get(node);
    int count = committed.size();
    long ofTerm = term;
    String ofLeader = leader.id();
    node.loop()
        .after(
            delayNanos,
            () -> {
              for (int i = (int) replica.table.appliedIndex(); i < count; i++) {
                replica.proposedNanos = committed.get(i).proposedNanos();
                replica.machine.apply(i + 1, committed.get(i).entry());
              }
              if (replica.knownTerm < ofTerm) {
                replica.knownTerm = ofTerm;
                replica.machine.leaderChanged(ofLeader, ofTerm);
              }
            });
  }

  private boolean canLead(SimNode node) {
    return node != null && node.isRunning() && !followersOf(node).isEmpty();
  }

  private List<SimNode> followersOf(SimNode node) {
    return voters.stream()
        .filter(other -> !other.equals(node) && other.isRunning() && network.connects(node, other))
        .toList();
  }
}
