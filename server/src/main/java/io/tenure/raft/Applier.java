package io.tenure.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.group.Machine;
import io.tenure.kv.DiskException;
import io.tenure.kv.RocksTable;
import io.tenure.raft.jraft.PeerClocks;
import io.tenure.raft.jraft.RaftNode;
import io.tenure.raft.log.GradualDeleter;
import io.tenure.raft.log.RaftLog;
import io.tenure.raft.snapshot.CheckpointFiles;
import io.tenure.raft.snapshot.CheckpointSchedule;
import io.tenure.raft.snapshot.LogRetention;
import io.tenure.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * JRaft's state machine: it owns the table, feeds the machine, and makes and installs checkpoints.
 * JRaft calls it on one thread.
 */
final class Applier extends StateMachineAdapter implements AutoCloseable {
  private final ReplicaContext context;
  private final FailureLatch latch;
  private final RaftNode raft;
  private final CheckpointSchedule schedule;
  private final LogRetention retention;
  final Proposals proposals;
  private final Path tableFolder;
  private final RaftLog log;
  private final long firstLogIndex;
  private volatile RocksTable table;
  private volatile String leader = "";
  private volatile long appliedIndex;
  private volatile GradualDeleter olderFiles = new GradualDeleter();
  private boolean hasMachine;
  private long term;

  Applier(
      ReplicaContext context,
      FailureLatch latch,
      RaftNode raft,
      CheckpointSchedule schedule,
      LogRetention retention,
      RaftLog log,
      PeerClocks peerClocks) {
    this.retention = retention;
    this.context = context;
    this.latch = latch;
    this.raft = raft;
    this.schedule = schedule;
    this.log = log;
    this.firstLogIndex = log.getFirstLogIndex();
    this.tableFolder = context.folder().resolve("table");
    openTable();
    this.proposals =
        new Proposals(
            raft::propose, System::nanoTime, peerClocks, context.shared().memory().proposed());
  }

  /** Call once JRaft has started, and so has brought the table up to the last checkpoint. */
  synchronized void startMachine() {
    hasMachine = true;
    String node = context.shared().node();
    var outbox = context.shared().outboxes().apply(Address.replica(node, context.group()));
    context
        .runner()
        .start(
            latch,
            loop ->
                context
                    .machines()
                    .create(
                        new Machine.Parts(context.group(), node, table, proposals, loop, outbox)));
  }

  RocksTable table() {
    return table;
  }

  String leader() {
    return leader;
  }

  long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public void onApply(Iterator entries) {
    // Once the fuse has blown the rest only pass by. The next start resumes from the table.
    for (; entries.hasNext(); entries.next()) {
      long index = entries.getIndex();
      ByteString entry = UnsafeByteOperations.unsafeWrap(entries.getData());
      schedule.applied(entry.size());
      if (entries.done() != null) {
        entries.done().run(Status.OK());
      }
      if (index > appliedIndex) {
        context.shared().memory().applying().run(entry.size(), () -> apply(index, entry));
      }
    }
    checkpointIfDue();
  }

  private void apply(long index, ByteString entry) {
    callMachine(
        machine -> {
          machine.apply(index, entry);
          appliedIndex = index;
        });
  }

  /**
   * To be called from time to time as well. JRaft skips a checkpoint if it has not yet noted that
   * the entries were applied, and one that was held back may fall due with no further entry.
   */
  void checkpointIfDue() {
    if (schedule.begin(context.loop().nanoTime())) {
      // Not from JRaft's thread: the request would wait on a queue that only that thread drains.
      context.shared().background().execute(() -> raft.checkpoint(this::checkpointEnded));
    }
  }

  /**
   * The flush runs while entries are applied, so the checkpoint may hold more than JRaft thinks.
   */
  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    schedule.covered();
    long index = writer.getCurrentMeta().getLastIncludedIndex();
    RocksTable saved = table;
    callMachine(
        _ -> {
          if (saved.appliedIndex() < index) {
            saved.commit(index); // The last entries were Raft's own, which the machine never sees.
            appliedIndex = index;
          }
        });
    Runnable save =
        () -> {
          attempt(
              () -> {
                CheckpointFiles.write(saved, writer);
                CheckpointFiles.holdOlder(writer, olderFiles);
                retention.checkpointed(index, CheckpointFiles.sizeBytes(writer));
              });
          if (latch.isBlown()) {
            done.run(new Status(RaftError.ECANCELED, "the replica is closing"));
          } else {
            context.checkpoints().incrementAndGet();
            done.run(Status.OK());
          }
        };
    context.shared().background().execute(save);
  }

  @Override
  public synchronized boolean onSnapshotLoad(SnapshotReader reader) {
    schedule.covered();
    attempt(
        () -> {
          long index = CheckpointFiles.sealedIndex(reader);
          if (index + 1 < firstLogIndex) {
            // JRaft would throw on a thread of its own, and leave the start waiting for ever.
            throw DiskException.damaged("entries are missing between the checkpoint and the log");
          }
          retention.checkpointed(index, CheckpointFiles.sizeBytes(reader));
          log.checkpointLoaded(index, reader.load().getLastIncludedTerm());
          if (appliedIndex < index) {
            install(reader);
          }
        });
    return !latch.isBlown();
  }

  @Override
  public void onLeaderStart(long term) {
    proposals.open(term);
    leaderChanged(context.shared().node(), term);
  }

  @Override
  public void onLeaderStop(Status status) {
    proposals.shut();
    leaderChanged("", term);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    leaderChanged(change.getLeaderId().getIp(), change.getTerm());
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {
    leaderChanged("", change.getTerm());
  }

  @Override
  public void onError(RaftException error) {
    latch.blow(new IOException(error.getStatus().getErrorMsg(), error));
  }

  @Override
  public void onConfigurationCommitted(Configuration voters) {}

  @Override
  public void onShutdown() {}

  @Override
  public synchronized void close() {
    context.runner().stop();
    table.close();
  }

  /** JRaft has replaced the last checkpoint with a new one, or has failed to. */
  private void checkpointEnded(Status status) {
    try (GradualDeleter deleter = olderFiles) {
      olderFiles = new GradualDeleter();
      schedule.ended();
      if (status.isOk()) {
        deleter.shred();
      }
    }
  }

  private void install(SnapshotReader reader) throws IOException {
    // Once the replica runs, a checkpoint comes only from a download, which has just checked it.
    if (!hasMachine) {
      CheckpointFiles.verify(context.shared().rocks(), Path.of(reader.getPath()), reader.load());
    }
    close();
    CheckpointFiles.restore(reader, tableFolder);
    openTable();
    context.checkpointsInstalled().incrementAndGet();
    if (hasMachine) {
      startMachine();
      leaderChanged(leader, term);
    }
  }

  private void openTable() {
    table = RocksTable.open(context.shared().rocks(), tableFolder);
    appliedIndex = table.appliedIndex();
  }

  private void leaderChanged(String leader, long term) {
    this.leader = leader;
    this.term = term;
    callMachine(machine -> machine.leaderChanged(leader, term));
  }

  /** The fuse blows while the lock is still held, so that nothing runs on a half-applied entry. */
  private void callMachine(Consumer<Machine> action) {
    context.runner().call(latch, machine -> attempt(() -> action.accept(machine)));
  }

  private interface Work {
    void run() throws IOException;
  }

  private void attempt(Work work) {
    try {
      if (!latch.isBlown()) {
        work.run();
      }
    } catch (Throwable thrown) {
      latch.blow(thrown);
    }
  }
}
