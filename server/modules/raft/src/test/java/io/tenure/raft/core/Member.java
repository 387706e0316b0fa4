package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One replica of a {@link Circle}: its Raft, its disk, and the least that must surround them. */
final class Member implements Peers, Listener {
  final ReplicaId id;
  final MemoryDisk disk;

  /** Null while it is down. */
  Raft raft;

  long appliedIndex;
  long heardNanos;
  long heldRoomBytes;
  BooleanSupplier hasRoom = () -> true;
  private final Circle circle;

  Member(Circle circle, ReplicaId id) {
    this.circle = circle;
    this.id = id;
    this.disk = new MemoryDisk(this::note);
  }

  void start(long firstCallId) {
    var identity = new Raft.Identity(id, circle.founders, Circle.ELECTION_NANOS, firstCallId);
    raft = new Raft(identity, disk.reopen(), disk, this, this, circle.nowNanos);
    appliedIndex = disk.checkpoint.index();
    heardNanos = circle.nowNanos;
    heldRoomBytes = 0;
  }

  void flush() {
    raft.flush(circle.nowNanos);
    circle.invariants.observe(this);
  }

  void called(ReplicaId sender, Call call) {
    Calls.Checked checked = Calls.check(call);
    boolean agrees = raft.called(sender, checked, circle.nowNanos);
    boolean follows = Raft.isAboutTheLog(call.getKind()) && raft.follows(sender, call.getTerm());
    if (follows || (agrees && call.getKind() == Call.Kind.VOTE)) {
      heardNanos = circle.nowNanos;
    }
    if (follows && !agrees && call.getKind() == Call.Kind.INSTALL_CHECKPOINT) {
      note("installs the checkpoint");
      circle.invariants.installed(this, checked.offered());
      adopt(checked.offered());
    }
  }

  void checkpoint() {
    if (appliedIndex > disk.checkpoint.index()) {
      var end = new Position(raft.log().termAt(appliedIndex), appliedIndex);
      adopt(new Checkpoint(end, raft.log().votersAt(appliedIndex).orElseThrow().voters()));
    }
  }

  private void adopt(Checkpoint checkpoint) {
    disk.checkpoint = checkpoint;
    appliedIndex = checkpoint.index();
    raft.checkpointed(checkpoint);
  }

  /** Returns whether the disk had anything to do. */
  boolean finishDiskWork() {
    boolean hadWork = disk.hasWork();
    disk.finish(raft, circle.nowNanos);
    return hadWork;
  }

  @Override
  public void send(ReplicaId peer, Call.Builder call) {
    circle.post(new Circle.Letter(id, peer, call.build(), null));
  }

  @Override
  public void send(ReplicaId peer, Reply.Builder reply) {
    circle.post(new Circle.Letter(id, peer, null, reply.build()));
  }

  @Override
  public boolean tryToTakeRoom(ReplicaId peer, long bytes) {
    boolean isTaken = hasRoom.getAsBoolean();
    heldRoomBytes += isTaken ? bytes : 0;
    return isTaken;
  }

  @Override
  public void releaseRoom(ReplicaId peer, long bytes) {
    heldRoomBytes -= bytes;
  }

  @Override
  public void committed(long lastIndex, List<Entry> inMemory) {
    note("applies up to " + lastIndex);
    List<Entry> entries = new ArrayList<>();
    if (appliedIndex < lastIndex - inMemory.size()) {
      entries.addAll(disk.between(appliedIndex + 1, lastIndex - inMemory.size()));
    }
    entries.addAll(inMemory);
    circle.invariants.applied(this, entries, lastIndex);
    appliedIndex = lastIndex;
  }

  @Override
  public void leaderChanged(String leader, long term) {
    note(leader.isEmpty() ? "has no leader" : "has the leader " + leader + " in term " + term);
  }

  private void note(String what) {
    circle.note(() -> id + " " + what);
  }
}
