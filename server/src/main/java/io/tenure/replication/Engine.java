package io.tenure.replication;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's open files with JRaft running on them, from one start until it fails or closes. */
final class Engine implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Engine.class);
  private static final int STOP_SECONDS = 10;
  private static final long MOST_SEGMENT_BYTES = 16 << 20;
  private static final Duration SLOW_SYNC = Duration.ofMillis(2);

  final Seat seat;
  final Fuse fuse;
  final Calls calls;
  final RaftNode raft;
  final LogMatching matching;
  final Syncs syncs;
  final CheckpointSchedule schedule;
  final Slack slack = new Slack();
  private VoteFile vote;
  private RaftLog log;
  private Applier applier;

  Engine(Seat seat, Fuse fuse, long firstCallId) {
    this.seat = seat;
    this.fuse = fuse;
    this.raft = new RaftNode(seat.shared().node(), seat.group(), this::term);
    this.matching = new LogMatching(raft::termAt);
    this.calls = new Calls(seat, fuse, slack, matching, firstCallId);
    this.syncs =
        new Syncs(
            fuse,
            seat.shared().background(),
            () -> raft.leads() ? slack.syncIntervalNanos() : 0,
            raft::isFollower,
            SLOW_SYNC);
    this.schedule =
        new CheckpointSchedule(seat.shared().settings().checkpointBytes(), seat.loop().nanoTime());
  }

  /** Close the engine even if this throws. */
  void start(List<String> members) throws IOException, InterruptedException {
    Path checkpoints = seat.folder().resolve("checkpoints");
    Folders.create(checkpoints);
    // The last process may have died between renaming a checkpoint and syncing this folder.
    Folders.sync(checkpoints);
    CheckpointFiles.checkLengths(checkpoints);
    vote = new VoteFile(seat.folder().resolve("meta"), fuse);
    log =
        new RaftLog(
            seat.folder().resolve("log"),
            Math.clamp(seat.shared().settings().checkpointBytes() / 4, 1, MOST_SEGMENT_BYTES),
            fuse,
            seat.shared().background(),
            syncs);
    schedule.stagger(seat.group(), members.indexOf(seat.shared().node()));
    applier = new Applier(seat, fuse, raft, schedule, log.getFirstLogIndex());

    Tuning tuning = new Tuning(calls);
    tuning.setFsm(applier);
    tuning.setSnapshotUri(checkpoints.toString());
    tuning.setServiceFactory(new Storage());
    raft.start(tuning, members);
    applier.startMachine();
  }

  long term() {
    return vote.getTerm();
  }

  /** As the machine has been told. */
  String leader() {
    return applier.leader();
  }

  long appliedIndex() {
    return applier.appliedIndex();
  }

  void entriesArrive() {
    applier.proposals.entriesArrive();
  }

  boolean isStuck() {
    return log.isStuck()
        || seat.runner().isStuck()
        || seat.shared().rocks().hasReadTakenOver(Duration.ofNanos(Stopwatch.STUCK_NANOS));
  }

  @Override
  public void close() {
    fuse.pull();
    seat.runner().stop();
    stopRaft();
    calls.abandon();
    if (applier != null) {
      applier.close();
    }
    if (log != null) {
      log.close();
    }
  }

  /** With the fuse out, a JRaft that will not stop can do no harm, so it is not waited for long. */
  private void stopRaft() {
    Future<?> stopped =
        seat.shared()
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
      LOG.warn("Group {}: JRaft did not stop cleanly", seat.group(), e);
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
    public LogEntryCodecFactory createLogEntryCodecFactory() {
      return Records.CODEC;
    }
  }
}
