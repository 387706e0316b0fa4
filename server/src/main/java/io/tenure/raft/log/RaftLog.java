package io.tenure.raft.log;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.kv.DiskException;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Voters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A replica's Raft log, as JRaft sees its {@link LogFiles}.
 *
 * <p>A failed write blows the fuse and is not reported to JRaft, whose log thread would then leave
 * others waiting for ever. With the fuse blown, nobody hears JRaft acknowledge that write.
 */
public final class RaftLog implements LogStorage, AutoCloseable {
  /** So much is worth a sync of its own, and may have more behind it. */
  private static final int LARGE_WRITE_BYTES = 512 << 10;

  private final LogFiles files;
  private final FailureLatch latch;
  private final Executor background;
  private final LongSupplier intervalNanos;
  private final List<ConfigurationEntry> configurationsAtOpen = new ArrayList<>();
  private long turnNanos = System.nanoTime();
  private long tidiedNanos = System.nanoTime();

  /** JRaft reads a whole entry to learn its term, and asks for this one's at every heartbeat. */
  private volatile Entry last;

  /** A log that a checkpoint has replaced begins just after this entry. */
  private volatile LogId checkpointEnd = new LogId();

  /**
   * @param intervalNanos how far apart writes may be, so that entries share them
   */
  public RaftLog(
      LogSettings settings,
      long committedIndex,
      FailureLatch latch,
      Executor background,
      GroupCommit syncs,
      LongSupplier intervalNanos) {
    this.latch = latch;
    this.background = background;
    this.intervalNanos = intervalNanos;
    this.files = new LogFiles(settings, committedIndex, latch, background, syncs, this::loaded);
  }

  private void loaded(Entry entry) {
    keepAsLast(entry);
    if (entry.namesVoters()) {
      configurationsAtOpen.add(votersIn(entry));
    }
  }

  /** For an entry that names voters. */
  public static ConfigurationEntry votersIn(Entry entry) {
    return new ConfigurationEntry(
        new LogId(entry.index(), entry.term()),
        new Configuration(peersOf(entry.voters().current())),
        new Configuration(peersOf(entry.voters().old())));
  }

  public static LogEntry toJRaft(Entry entry) {
    var converted = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    converted.setId(new LogId(entry.index(), entry.term()));
    if (entry.namesVoters()) {
      Voters voters = entry.voters();
      converted.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
      converted.setPeers(peersOf(voters.current()));
      converted.setOldPeers(voters.areChanging() ? peersOf(voters.old()) : null);
    } else {
      converted.setData(entry.data().asReadOnlyByteBuffer().slice());
    }
    return converted;
  }

  static Entry fromJRaft(LogEntry entry) {
    LogId id = entry.getId();
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      var voters = new Voters(replicasOf(entry.getPeers()), replicasOf(entry.getOldPeers()));
      return Entry.naming(voters, id.getIndex(), id.getTerm());
    }
    var data = UnsafeByteOperations.unsafeWrap(entry.getData());
    return new Entry(id.getIndex(), id.getTerm(), Entry.Kind.COMMAND, data);
  }

  private static List<PeerId> peersOf(List<ReplicaId> replicas) {
    return replicas.stream().map(it -> new PeerId(it.node(), it.number() + 1)).toList();
  }

  private static List<ReplicaId> replicasOf(List<PeerId> peers) {
    return peers == null
        ? List.of()
        : peers.stream().map(it -> new ReplicaId(it.getIp(), it.getPort() - 1)).toList();
  }

  /**
   * Call this before the replica acknowledges any entry. One that cannot write its log again, as on
   * a full disk that copies on write, may still tell its peers what it has.
   */
  public void requireSaved() {
    files.requireSaved();
  }

  /** The entries up to this one are on disk. */
  public long syncedIndex() {
    return files.syncedIndex();
  }

  /** Call this before the log is given the entry that follows a checkpoint. */
  public void checkpointLoaded(long index, long term) {
    checkpointEnd = new LogId(index, term);
  }

  /** The next entry will begin a new file. Any thread may call this. */
  public void endFileSoon() {
    files.endFileSoon();
  }

  /** To be called now and then, by one thread. */
  public void tick() {
    if (System.nanoTime() - tidiedNanos >= LogFiles.TIDY_EVERY_NANOS) {
      tidiedNanos = System.nanoTime();
      background.execute(files::tidy);
    }
  }

  public boolean isStuck() {
    return files.isStuck();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    configurationsAtOpen.forEach(options.getConfigurationManager()::add);
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return files.firstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return files.nextIndex() - 1;
  }

  @Override
  public LogEntry getEntry(long index) {
    Segment.Large large = files.largeAt(index);
    return large == null
        ? read(index)
        : new UnreadEntry(
            new LogId(index, large.term()),
            large.sizeBytes(),
            () -> read(index),
            () -> latch.blow(new IOException("entry " + index + " has left the log")));
  }

  private LogEntry read(long index) {
    Entry known = last;
    try {
      Entry entry = known != null && known.index() == index ? known : files.read(index);
      return entry == null ? null : toJRaft(entry);
    } catch (IOException | DiskException e) {
      latch.blow(e instanceof IOException io ? DiskException.of(io) : e);
      return null;
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Part of the interface, though JRaft no longer calls it.
  public long getTerm(long index) {
    return termAt(index);
  }

  private long termAt(long index) {
    Entry known = last;
    if (known != null && known.index() == index) {
      return known.term();
    }
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> given) {
    if (!given.isEmpty()) {
      List<Entry> entries = new ArrayList<>(given.size());
      long bytes = 0;
      for (LogEntry entry : given) {
        entries.add(fromJRaft(entry));
        bytes += entries.getLast().data().size();
      }
      awaitTurn(bytes);
      files.append(termBefore(entries.getFirst().index()), entries);
      keepAsLast(entries.getLast());
    }
    return given.size();
  }

  private void keepAsLast(Entry entry) {
    last = entry.data().size() < Segment.LARGE_BYTES ? entry : null;
  }

  /** Waits until a write of this size is due. */
  private void awaitTurn(long bytes) {
    long waitNanos = turnNanos + intervalNanos.getAsLong() - System.nanoTime();
    if (waitNanos > 0 && bytes < LARGE_WRITE_BYTES) {
      LockSupport.parkNanos(waitNanos);
    }
    turnNanos = System.nanoTime();
  }

  /** 0 if neither the log nor the checkpoint shows it. */
  private long termBefore(long index) {
    long term = termAt(index - 1);
    LogId checkpoint = checkpointEnd;
    return term == 0 && checkpoint.getIndex() == index - 1 ? checkpoint.getTerm() : term;
  }

  @Override
  public boolean truncatePrefix(long firstKept) {
    if (firstKept > files.nextIndex()) {
      return reset(firstKept);
    }
    files.dropBefore(firstKept);
    return true;
  }

  @Override
  public boolean truncateSuffix(long lastKept) {
    files.truncateFrom(lastKept + 1);
    last = null;
    return true;
  }

  @Override
  public boolean reset(long nextIndex) {
    files.restartAt(nextIndex);
    last = null;
    return true;
  }

  /** Whoever opened the log closes it. */
  @Override
  public void shutdown() {}

  /** Waits for a write that is under way, so that the next start has the files to itself. */
  @Override
  public void close() {
    files.close();
  }
}
