package io.tenure.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import io.tenure.kv.Folders;
import io.tenure.loop.Stopwatch;
import io.tenure.raft.jraft.RaftCalls;
import io.tenure.raft.jraft.RaftNode;
import io.tenure.raft.jraft.Tuning;
import io.tenure.raft.log.GroupCommit;
import io.tenure.raft.log.LogMatching;
import io.tenure.raft.log.LogSettings;
import io.tenure.raft.log.RaftLog;
import io.tenure.raft.log.Slack;
import io.tenure.raft.log.VoteFile;
import io.tenure.raft.snapshot.CheckpointFiles;
import io.tenure.raft.snapshot.CheckpointSchedule;
import io.tenure.raft.snapshot.CheckpointStorage;
import io.tenure.raft.snapshot.CheckpointTransfers;
import io.tenure.raft.snapshot.LogRetention;
import io.tenure.raft.snapshot.SpareSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's open files with JRaft running on them, from one start until it fails or closes. */
public final class Engine implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Engine.class);
  private static final int STOP_SECONDS = 10;
  private static final long MOST_SEGMENT_BYTES = 16 << 20;
  private static final Duration SLOW_SYNC = Duration.ofMillis(2);

  public final ReplicaContext context;
  public final FailureLatch latch;
  public final RaftCalls calls;
  public final RaftNode raft;
  final long electionNanos;
  final LogMatching matching;
  final GroupCommit syncs;
  public final LogRetention retention;
  final CheckpointTransfers transfers;
  private final CheckpointSchedule schedule;
  private final SpareSpace spareSpace;
  final Slack slack = new Slack();
  FormerLog formerLog;
  private VoteFile vote;
  private RaftLog log;
  private Applier applier;

  Engine(ReplicaContext context, FailureLatch latch, long electionNanos, long firstCallId) {
    this.electionNanos = electionNanos;
    this.context = context;
    this.latch = latch;
    this.raft = new RaftNode(context.self(), context.group(), this::term);
    this.matching = new LogMatching(raft::termAt);
    this.calls = new RaftCalls(context, latch, slack, matching, raft, firstCallId);
    this.syncs =
        new GroupCommit(
            latch,
            context.shared().background(),
            raft::isFollower,
            SLOW_SYNC);
    long checkpointBytes = context.shared().settings().checkpointBytes();
    this.retention = new LogRetention(checkpointBytes);
    this.schedule = new CheckpointSchedule(checkpointBytes, retention);
    this.transfers = new CheckpointTransfers(this);
    this.spareSpace =
        new SpareSpace(context.folder(), context.loop()::nanoTime, this::tryToCheckpointEarly);
  }

  /** Close the engine even if this throws. */
  void start(List<ReplicaId> members) throws IOException, InterruptedException {
    Path checkpoints = checkpoints();
    Folders.create(checkpoints);
    // The last process may have died between renaming a checkpoint and syncing this folder.
    Folders.sync(checkpoints);
    CheckpointFiles.checkLengths(checkpoints);
    vote = new VoteFile(context.folder().resolve("meta"), latch);
    formerLog = new FormerLog(context);
    log =
        new RaftLog(
            new LogSettings(context.folder(),
            Math.clamp(context.shared().settings().checkpointBytes() / 4, 1, MOST_SEGMENT_BYTES), context.shared().migration()::keepsOldForm),
            CommitMarkFile.indexIn(context.folder()),
            latch,
            context.shared().background(),
            syncs,
() -> raft.leads() ? slack.syncIntervalNanos() : 0);
    schedule.stagger(context.group(), members.indexOf(context.self()));
    applier = new Applier(context, latch, raft, schedule, retention, log, calls.peerClocks);

    Tuning tuning = new Tuning(calls, electionNanos);
    tuning.setFsm(applier);
    tuning.setSnapshotUri(checkpoints.toString());
    tuning.setServiceFactory(new Storage());
    raft.start(tuning, members, context.shared().memory().received());
    long lastLogTerm = raft.standing(term(), members).log().term();
    if (term() < lastLogTerm) {
      raft.stepDown(lastLogTerm, "the file with its term was lost");
    }
    applier.startMachine();
  }

  public Path checkpoints() {
    return context.folder().resolve("checkpoints");
  }

  /** Does the work while no checkpoint can be made. Returns false instead if one is under way. */
  boolean betweenCheckpoints(Runnable work) {
    if (!schedule.tryToSuspend()) {
      return false;
    }
    try {
      work.run();
      return true;
    } finally {
      schedule.ended();
    }
  }

  void tick(long nowNanos) {
    calls.expire(nowNanos);
    calls.replaceStalledReplicators(nowNanos);
    raft.freeMemoryIfShort();
    transfers.tick();
    log.tick();
    if (log.isStuck()) {
      context.shared().writeCheck().doubt();
    }
    context.shared().writeCheck().tick(nowNanos, context.shared().background());
    context.shared().rocks().noteProgressOfReads();
    retention.observe(slack.takeNewlySaved(), raft.lastApplied(), nowNanos);
    spareSpace.tick(applier.table());
    applier.checkpointIfDue();
  }

  /** Any thread may call this. The log goes in whole files, so its present one is ended too. */
  boolean tryToCheckpointEarly() {
    log.endFileSoon();
    return schedule.tryToBringForward(() -> raft.lastApplied() > raft.checkpointIndex());
  }

  void noteCommitPoint(long index) {
    raft.commitPointAt(index).ifPresent(new CommitPointFile(context.folder())::save);
  }

  /**
   * For an engine that has run, and whose disk has failed it. What its table holds in memory may be
   * the last sound copy of some entries.
   */
  void saveTable() {
    context.runner().stop();
    try {
      applier.table().flushWithBuffers();
      noteCommitPoint(appliedIndex());
    } catch (RuntimeException e) {
      LOG.warn("Group {}: could not save its table: {}", context.group(), e.toString());
    }
  }

  /** See {@link VoteFile#savingOnce}. */
  <T> T savingVoteOnce(Supplier<T> work) {
    return vote.savingOnce(work);
  }

  long term() {
    return vote.getTerm();
  }

  /** As the machine has been told. */
  String leader() {
    return applier.leader();
  }

  /** A leader serves once it has applied all of the log that it was elected with. */
  boolean servesIn(long term) {
    return applier.proposals.isOpenIn(term);
  }

  /** It moves with every entry, where JRaft's moves only at the end of a batch. */
  public long appliedIndex() {
    return applier.appliedIndex();
  }

  /** A hole that a loss of power leaves in the log must lie beyond this entry. */
  long committedAndSyncedIndex() {
    return Math.min(raft.committedIndex(), log.syncedIndex());
  }

  /** See {@link RaftLog#requireSaved}. */
  void requireSavedLog() {
    log.requireSaved();
  }

  void entriesArrive() {
    applier.proposals.entriesArrive();
  }

  boolean isStuck() {
    return log.isStuck()
        || context.runner().isStuck()
        || context.shared().rocks().hasReadStalledFor(Duration.ofNanos(Stopwatch.STUCK_NANOS));
  }

  @Override
  public void close() {
    latch.pull();
    context.runner().stop();
    stopRaft();
    calls.close();
    transfers.close();
    if (applier != null) {
      applier.proposals.share.close();
      applier.close();
    }
    if (formerLog != null) {
      formerLog.close();
    }
    if (log != null) {
      log.close();
    }
  }

  /** With the fuse out, a JRaft that will not stop can do no harm, so it is not waited for long. */
  private void stopRaft() {
    Future<?> stopped =
        context
            .shared()
            .background()
            .submit(
                () -> {
                  raft.shutDown();
                  raft.awaitShutDown();
                  return null;
                });
    try {
      stopped.get(STOP_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("Group {}: JRaft did not stop cleanly", context.group(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private final class Storage extends DefaultJRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
      return log;
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
      return vote;
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
      return new CheckpointStorage(checkpoints(), options.getRaftOptions());
    }
  }
}
