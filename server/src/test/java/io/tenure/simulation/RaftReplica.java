package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Log;
import io.tenure.group.Machine;
import io.tenure.kv.Table;
import io.tenure.loop.Drain;
import io.tenure.loop.Loop;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Calls;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Listener;
import io.tenure.raft.core.MemoryDisk;
import io.tenure.raft.core.Peers;
import io.tenure.raft.core.Raft;
import io.tenure.raft.election.ElectionTimer;
import io.tenure.wire.Address;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import io.tenure.wire.Receiver;
import java.util.ArrayList;
import java.util.List;

/** One start of a replica of a {@link RaftGroup}: Raft and its election timer, on a node's loop. */
final class RaftReplica implements Log, Peers, Listener, Receiver {
  private static final long ELECTION_NANOS = MILLISECONDS.toNanos(1000);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  private final RaftGroup group;
  private final SimNode node;
  private final Loop loop;
  private final MemoryDisk disk;
  private final Raft raft;
  private final int rank;
  private final ElectionTimer timer;
  private final Drain flushes;
  private Machine machine;
  private Table table;
  private long decidedIndex;
  private long leadingTerm;
  private long arrivalNanos;
  private boolean isDiskBusy;

  RaftReplica(RaftGroup group, SimNode node, MemoryDisk disk) {
    this.group = group;
    this.node = node;
    this.loop = node.loop();
    this.disk = disk;
    ReplicaId self = RaftGroup.idOf(node);
    var identity =
        new Raft.Identity(self, group.voters, ELECTION_NANOS, group.world.random.nextLong());
    this.raft = new Raft(identity, disk.reopen(), disk, this, this, now());
    this.rank = group.voters.indexOf(self);
    this.timer = new ElectionTimer(ELECTION_NANOS, rank == 0, now());
    this.flushes = new Drain(loop, this::flush);
    this.arrivalNanos = now();
  }

  void start(Machine started, Table itsTable) {
    machine = started;
    table = itsTable;
    node.mailboxes.merge(Address.raft(node.id()).mailbox(), this, Both::new);
    tick();
    beat();
  }

  /** All of a node's groups have one address for Raft. */
  private record Both(Receiver one, Receiver other) implements Receiver {
    @Override
    public void receive(Address from, Message message) {
      one.receive(from, message);
      other.receive(from, message);
    }

    @Override
    public void linkLost(String peer) {
      one.linkLost(peer);
      other.linkLost(peer);
    }
  }

  void handOverTo(ReplicaId successor) {
    after(0, () -> raft.handOverTo(successor, now()));
  }

  private void tick() {
    after(TICK_NANOS, this::tick);
    if (raft.leads()) {
      timer.contented(now());
    } else if (timer.isLeaderless(now())) {
      raft.forgetLeader();
      if (timer.takeTurn(rank, now())) {
        raft.askForPreVotes(now());
      }
    }
  }

  private void beat() {
    after(ELECTION_NANOS / Raft.BEATS_PER_ELECTION_TIMEOUT, this::beat);
    raft.beat(now());
  }

  private boolean flush() {
    long waitNanos = raft.flush(now());
    if (waitNanos != Raft.NEVER) {
      after(waitNanos, () -> {});
    }
    if (disk.hasWork() && !isDiskBusy) {
      isDiskBusy = true;
      after(group.world.nanosBetween(0, group.world.chance(0.01) ? 200 : 4), this::endDiskWork);
    }
    return false;
  }

  private void endDiskWork() {
    isDiskBusy = false;
    disk.finish(raft, now());
  }

  private void after(long delayNanos, Runnable task) {
    loop.after(
        delayNanos,
        () -> {
          task.run();
          flushes.schedule();
        });
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof RaftMessage letter && letter.getGroup() == group.id) {
      var peer = new ReplicaId(from.node(), 0);
      if (letter.hasCall()) {
        called(peer, letter.getCall());
      } else if (letter.getReply().getKind() != Call.Kind.PRE_VOTE
          || letter.getReply().getVerdict() != Reply.Verdict.YES
          || timer.mayStand(now())) {
        raft.replied(peer, letter.getReply(), now());
      }
      flushes.schedule();
    }
  }

  private void called(ReplicaId peer, Call call) {
    Calls.Checked checked = Calls.check(call);
    if (!checked.entries().isEmpty()) {
      arrivalNanos = now();
    }
    if (timer.isLeaderless(now())) {
      raft.forgetLeader();
    }
    boolean agrees = raft.called(peer, checked, now());
    if (agrees && call.getKind() == Call.Kind.PRE_VOTE) {
      timer.granted(rank, group.voters.indexOf(peer), now());
    } else if (agrees || raft.follows(peer, call.getTerm())) {
      timer.contented(now());
    }
  }

  @Override
  public void linkLost(String peer) {
    raft.linkLost(peer);
  }

  @Override
  public void send(ReplicaId peer, Call.Builder call) {
    send(peer, RaftMessage.newBuilder().setCall(call));
  }

  @Override
  public void send(ReplicaId peer, Reply.Builder reply) {
    send(peer, RaftMessage.newBuilder().setReply(reply));
  }

  private void send(ReplicaId peer, RaftMessage.Builder letter) {
    group
        .network
        .outbox(Address.raft(node.id()))
        .send(Address.raft(peer.node()), letter.setGroup(group.id).build());
  }

  @Override
  public boolean tryToTakeRoom(ReplicaId peer, long bytes) {
    return true;
  }

  @Override
  public void releaseRoom(ReplicaId peer, long bytes) {}

  @Override
  public void committed(long lastIndex, List<Entry> inMemory) {
    List<Entry> entries =
        new ArrayList<>(disk.between(decidedIndex + 1, lastIndex - inMemory.size()));
    entries.addAll(inMemory);
    decidedIndex = lastIndex;
    entries.forEach(group::decided);
    loop.execute(() -> entries.forEach(this::apply));
  }

  private void apply(Entry entry) {
    if (!entry.namesVoters() && entry.index() > table.appliedIndex()) {
      machine.apply(entry.index(), entry.data());
    }
  }

  @Override
  public void leaderChanged(String leader, long term) {
    boolean leads = leader.equals(node.id());
    if (leads) {
      group.serves(node, term);
      after(0, () -> raft.setLearners(group.learners, now()));
    }
    loop.execute(
        () -> {
          leadingTerm = leads ? term : 0;
          machine.leaderChanged(leader, term);
        });
  }

  @Override
  public void propose(ByteString entry) {
    long term = leadingTerm;
    if (term != 0) {
      arrivalNanos = now();
      after(0, () -> raft.propose(term, entry));
    }
  }

  @Override
  public long lastArrivalNanos(long nowNanos) {
    return arrivalNanos;
  }

  private long now() {
    return loop.nanoTime();
  }
}
