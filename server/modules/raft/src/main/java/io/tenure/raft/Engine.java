package io.tenure.raft;

import io.tenure.kv.DiskException;
import io.tenure.loop.Stopwatch;
import io.tenure.raft.core.Checkpoint;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Outline;
import io.tenure.raft.core.Raft;
import io.tenure.raft.core.Voters;
import io.tenure.raft.election.RestartGate.Standing;
import io.tenure.raft.log.EntryLog;
import io.tenure.raft.log.LogSettings;
import io.tenure.raft.snapshot.CheckpointTransfers;
import io.tenure.raft.snapshot.CommitPoint;
import io.tenure.raft.snapshot.SpareSpace;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's open files with Raft running on them, from one start until it fails or closes. */
public final class Engine implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Engine.class);
  private static final long MOST_SEGMENT_BYTES = 16 << 20;

  public final ReplicaContext context;
  public final FailureLatch latch;
  public final Checkpointer checkpointer;
  final long electionNanos;
  final PeerClocks peerClocks = new PeerClocks();
  final PeerLinks links;
  final Proposals proposals;
  final Intake intake;
  final CheckpointTransfers transfers;
  final Errands errands;
  final Scrubber scrubber;
  private final Pump pump;
  private final SpareSpace spareSpace;
  private Map<ReplicaId, Long> savedByPeers = Map.of();
  private long leastSavedByHearsay = Long.MAX_VALUE;

  // These are null until it has started.
  Raft raft;
  DiskWork disk;
  Applier applier;
  FormerLog formerLog;
  private EntryLog log;

  Engine(ReplicaContext context, FailureLatch latch, long electionNanos) {
    this.context = context;
    this.latch = latch;
    this.electionNanos = electionNanos;
    this.pump = new Pump(this);
    this.links = new PeerLinks(context, latch, pump::flushSoon);
    this.checkpointer = new Checkpointer(this);
    this.transfers = new CheckpointTransfers(this);
    this.scrubber = new Scrubber(this);
    this.spareSpace = new SpareSpace(context.folder(), this::nanoTime, this::tryToCheckpointEarly);
    this.errands =
        new Errands(
            context.loop(),
            then -> log.sync(0, () -> execute(then)),
            then -> context.runner().execute(() -> execute(then)),
            new SecureRandom());
    LogMemory memory = context.shared().memory();
    this.proposals = new Proposals(pump::flushSoon, this::nanoTime, peerClocks, memory.proposed());
    proposals.messageWaitNanos = context.runner()::messageWaitNanos;
    this.intake = new Intake(this, memory.received());
  }

  /** It waits for the disk. Close the engine even if this throws. */
  void start(List<ReplicaId> members, long firstCallId) throws IOException {
    checkpointer.schedule.stagger(context.group(), members.indexOf(context.self()));
    Checkpoint checkpoint = checkpointer.open();
    var votes = new VoteFile(context.folder().resolve("meta"));
    var saved = new Raft.Saved(votes.load(), checkpoint, new Outline());
    formerLog = new FormerLog(context);
    openLog(saved.log());
    if (log.firstIndexAtOpen() > checkpoint.index() + 1) {
      throw DiskException.damaged("entries are missing between the checkpoint and the log");
    }
    applier = new Applier(this, log);
    disk = new DiskWork(this, votes, log);
    var identity = new Raft.Identity(context.self(), members, electionNanos, firstCallId);
    raft = new Raft(identity, saved, disk, links, applier, nanoTime());
    applier.start(checkpoint, checkpointer.folder.of(checkpoint));
  }

  private void openLog(Outline outline) {
    long checkpointBytes = context.shared().settings().checkpointBytes();
    var settings =
        new LogSettings(
            context.folder(),
            Math.clamp(checkpointBytes / 4, 1, MOST_SEGMENT_BYTES),
            context.shared().migration()::keepsOldForm);
    long committedIndex = CommitMarkFile.indexIn(context.folder());
    log = context.shared().log().open(settings, committedIndex, latch, outline::add);
  }

  /** For the raft loop: does the work unless the replica has failed, and lets Raft act on it. */
  void run(Runnable work) {
    latch.guard(work);
    pump.flushSoon();
  }

  /** The same for any thread. */
  void execute(Runnable work) {
    context.loop().execute(() -> run(work));
  }

  /** The same for work that waits for the disk. See {@link ReplicaLoop#aside}. */
  void aside(Runnable work) {
    context.loop().aside(() -> run(work));
  }

  long nanoTime() {
    return context.loop().nanoTime();
  }

  void tick(long nowNanos) {
    applier.table().throwIfAReadFailed();
    links.tick();
    intake.makeRoomInMemoryFor(0);
    transfers.tick();
    if (log.isStuck()) {
      context.shared().writeCheck().doubt();
    }
    context.shared().writeCheck().tick(nowNanos, context.shared().background());
    context.shared().rocks().noteProgressOfReads();
    checkpointer.retention.observe(newlySaved(), lastApplied(), nowNanos);
    checkpointer.retention.notePeers(
        raft.leads() ? savedByPeers.values() : List.of(leastSavedByHearsay));
    spareSpace.tick(applier.table());
    checkpointer.beginIfDue();
    context.shared().probation().tick(errands::worstNanos, nowNanos);
  }

  /** Only a leader knows it. */
  long leastSavedByPeers() {
    return savedByPeers.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** A follower keeps log for a silent peer too, since it may lead when that one returns. */
  void heardOfLeastSaved(long index) {
    leastSavedByHearsay = index;
  }

  /** The last entry that each peer has saved, for those that saved any since the last call. */
  private Map<String, Long> newlySaved() {
    Map<ReplicaId, Long> before = savedByPeers;
    Map<String, Long> news = new HashMap<>();
    savedByPeers = raft.savedByPeers();
    savedByPeers.forEach(
        (peer, index) -> {
          if (index > 0 && !index.equals(before.get(peer))) {
            news.put(peer.node(), index);
          }
        });
    return news;
  }

  /** Any thread may call this. The log goes in whole files, so its present one is ended too. */
  boolean tryToCheckpointEarly() {
    endLogFileSoon();
    return checkpointer.tryToBringForward();
  }

  void endLogFileSoon() {
    log.endFileSoon();
  }

  /** Empty if the log does not hold that entry, which must be committed. */
  Optional<CommitPoint> commitPointAt(long index) {
    return raft.log().votersAt(index).flatMap(it -> CommitPoint.of(index, termAt(index), it));
  }

  /**
   * For an engine that has run, and whose disk has failed it. What its table holds in memory may be
   * the last sound copy of some entries.
   */
  void saveTable() {
    context.runner().stop();
    try {
      applier.table().flushWithBuffers();
      commitPointAt(appliedIndex()).ifPresent(new CommitPointFile(context.folder())::save);
    } catch (RuntimeException e) {
      LOG.warn("Group {}: could not save its table: {}", context.group(), e.toString());
    }
  }

  long term() {
    return raft.term();
  }

  /** 0 if the log does not show it. */
  long termAt(long index) {
    return raft.log().termAt(index);
  }

  /** See {@link EntryLog#read}. It waits for the disk. */
  List<Entry> read(long firstIndex, long lastIndex, int mostBytes) {
    try {
      return log.read(firstIndex, lastIndex, mostBytes);
    } catch (IOException e) {
      throw DiskException.of(e);
    }
  }

  /** The members count as its voters until the log names any. */
  Standing standing(List<ReplicaId> members) {
    Voters voters = raft.log().newestVoters().voters();
    List<ReplicaId> current = voters.current().isEmpty() ? members : voters.current();
    return new Standing(term(), raft.log().end(), current, voters.old());
  }

  /** Empty while the voters are changing. */
  List<ReplicaId> settledVoters() {
    Outline.Named newest = raft.log().newestVoters();
    boolean isSettled = !newest.voters().areChanging() && newest.sinceIndex() <= lastApplied();
    return isSettled ? newest.voters().current() : List.of();
  }

  /** As the machine has been told. */
  String leader() {
    return applier.leader();
  }

  /** A leader serves once it has applied all of the log that it was elected with. */
  boolean servesIn(long term) {
    return proposals.isOpenIn(term);
  }

  /** The table's. After a start, it may be ahead of {@link #lastApplied}, and even of the log. */
  public long appliedIndex() {
    return applier.appliedIndex();
  }

  /** How far it has gone through its log. Raft's own entries count too. */
  public long lastApplied() {
    return applier.passedIndex();
  }

  /**
   * Call this before the replica acknowledges any entry. One that cannot write its log again, as on
   * a full disk that copies on write, may still tell its peers what it has.
   */
  void requireSavedLog() {
    log.requireSaved();
  }

  /** See {@link EntryLog#completeFiles}. */
  boolean completeLogFiles() {
    return log.completeFiles();
  }

  boolean isStuck() {
    return log.isStuck()
        || context.runner().isStuck()
        || context.shared().rocks().hasReadStalledFor(Duration.ofNanos(Stopwatch.STUCK_NANOS));
  }

  /** It waits for the disk and for the machine. */
  @Override
  public void close() {
    latch.pull();
    if (raft != null) {
      raft.close(nanoTime());
    }
    links.close();
    context.runner().stop();
    transfers.close();
    checkpointer.close();
    proposals.close();
    intake.close();
    if (applier != null) {
      applier.close();
    }
    if (formerLog != null) {
      formerLog.close();
    }
    if (log != null) {
      log.close();
    }
  }
}
