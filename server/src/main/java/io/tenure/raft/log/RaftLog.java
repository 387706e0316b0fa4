package io.tenure.raft.log;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.tenure.kv.DiskException;
import io.tenure.loop.Stopwatch;
import io.tenure.raft.FailureLatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's Raft log, as JRaft sees its {@link Segments}.
 *
 * <p>A failed write blows the fuse and is not reported to JRaft, whose log thread would then leave
 * others waiting for ever. With the fuse blown, nobody hears JRaft acknowledge that write.
 */
public final class RaftLog implements LogStorage, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

  /** JRaft fails if a truncation overtakes a read that it has begun. */
  private static final long BEFORE_DELETING_NANOS = Duration.ofMillis(50).toNanos();

  private final Segments segments;
  private final PrecedingTerms precedingTerms;
  private final FailureLatch latch;
  private final Executor background;
  private final GroupCommit syncs;
  private final Stopwatch writing = new Stopwatch();
  private final List<ConfigurationEntry> configurationsAtOpen = new ArrayList<>();

  /** The index is copied, because JRaft changes the last entry's id when it truncates the log. */
  private record Last(long index, LogEntry entry) {
    Last(LogEntry entry) {
      this(entry.getId().getIndex(), entry);
    }
  }

  /** JRaft reads a whole entry to learn its term, and asks for this one's at every heartbeat. */
  private volatile Last last;

  /** A log that a checkpoint has replaced begins just after this entry. */
  private volatile LogId checkpointEnd = new LogId();

  private IOException notSaved;

  public RaftLog(
      Path folder,
      PrecedingTerms precedingTerms,
      long segmentBytes,
      long committedIndex,
      FailureLatch latch,
      Executor background,
      GroupCommit syncs) {
    this.segments = new Segments(folder, segmentBytes);
    this.precedingTerms = precedingTerms;
    this.latch = latch;
    this.background = background;
    this.syncs = syncs;
    var rises = new PrecedingTerms.Rises(0);
    try {
      segments.load(committedIndex, entry -> loaded(entry, rises));
    } catch (IOException | DiskException e) {
      close();
      throw failure(e);
    }
    try {
      segments.saveAgain();
      // A crash may have come before a note, and earlier releases made few or none.
      precedingTerms.note(rises);
    } catch (IOException e) {
      notSaved = e;
    }
  }

  /**
   * Call this before the replica acknowledges any entry. One that cannot write its log again, as on
   * a full disk that copies on write, may still tell its peers what it has.
   */
  public void requireSaved() {
    if (notSaved != null) {
      throw failure(notSaved);
    }
  }

  /** Call this before the log is given the entry that follows a checkpoint. */
  public void checkpointLoaded(long index, long term) {
    checkpointEnd = new LogId(index, term);
  }

  /** The next entry will begin a new file. Any thread may call this. */
  public void endFileSoon() {
    segments.endNewestSoon();
  }

  public boolean isStuck() {
    return writing.isStuck() || syncs.isStuck();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    configurationsAtOpen.forEach(options.getConfigurationManager()::add);
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return segments.firstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return segments.nextIndex() - 1;
  }

  @Override
  public LogEntry getEntry(long index) {
    Segment.Large large = segments.largeAt(index);
    return large == null
        ? read(index)
        : new UnreadEntry(
            new LogId(index, large.term()),
            large.sizeBytes(),
            () -> read(index),
            () -> latch.blow(new IOException("entry " + index + " has left the log")));
  }

  private void keepAsLast(LogEntry entry) {
    last = segments.largeAt(entry.getId().getIndex()) == null ? new Last(entry) : null;
  }

  private LogEntry read(long index) {
    Last known = last;
    try {
      return known != null && known.index() == index ? known.entry() : segments.read(index);
    } catch (IOException | DiskException e) {
      latch.blow(failure(e));
      return null;
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Part of the interface, though JRaft no longer calls it.
  public long getTerm(long index) {
    return termAt(index);
  }

  private long termAt(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    if (!entries.isEmpty()) {
      syncs.awaitTurn(entries.stream().mapToLong(entry -> entry.getData().remaining()).sum());
      change(() -> append(entries));
      keepAsLast(entries.getLast());
    }
    return entries.size();
  }

  private void append(List<LogEntry> entries) throws IOException {
    long firstIndex = entries.getFirst().getId().getIndex();
    var rises = new PrecedingTerms.Rises(termBefore(firstIndex));
    entries.forEach(entry -> rises.add(entry.getId()));
    segments.append(entries, syncs);
    precedingTerms.note(rises);
    if (segments.firstIndexes().contains(firstIndex)) {
      precedingTerms.forgetBefore(segments.firstIndex());
    }
  }

  /** 0 if neither the log nor the checkpoint shows it. */
  private long termBefore(long index) {
    long term = termAt(index - 1);
    LogId checkpoint = checkpointEnd;
    return term == 0 && checkpoint.getIndex() == index - 1 ? checkpoint.getTerm() : term;
  }

  /** Only whole files go, and not at once, so older entries may be back after a restart. */
  @Override
  public boolean truncatePrefix(long firstKept) {
    change(
        () -> {
          if (firstKept > segments.nextIndex()) {
            reset(firstKept);
          } else {
            background.execute(() -> deleteBefore(firstKept));
          }
        });
    return true;
  }

  @Override
  public boolean truncateSuffix(long lastKept) {
    rearrange(() -> segments.truncateFrom(lastKept + 1));
    return true;
  }

  @Override
  public boolean reset(long nextIndex) {
    rearrange(() -> segments.restartAt(nextIndex));
    return true;
  }

  /** Whoever opened the log closes it. */
  @Override
  public void shutdown() {}

  /** Waits for a write that is under way, so that the next start has the files to itself. */
  @Override
  public synchronized void close() {
    syncs.awaitAll();
    try {
      segments.close();
    } catch (IOException e) {
      LOG.warn("Could not close a log: {}", e.toString());
    }
  }

  /** A sync that fails cuts its file back, so none may be under way when files change. */
  private void rearrange(Change change) {
    change(
        () -> {
          if (syncs.awaitAll()) {
            change.make();
          }
        });
    last = null;
  }

  private interface Change {
    void make() throws IOException;
  }

  private synchronized void change(Change change) {
    writing.start();
    try {
      if (!latch.isBlown()) {
        change.make();
      }
    } catch (IOException e) {
      latch.blow(failure(e));
    } finally {
      writing.stop();
    }
  }

  private void deleteBefore(long firstKept) {
    try (GradualDeleter deleter = new GradualDeleter()) {
      do {
        LockSupport.parkNanos(BEFORE_DELETING_NANOS);
      } while (segments.deleteOldestBefore(firstKept, deleter));
      deleter.shred();
    } catch (IOException e) {
      latch.blow(failure(e));
    }
  }

  private void loaded(LogEntry entry, PrecedingTerms.Rises rises) {
    rises.add(entry.getId());
    keepAsLast(entry);
    LogRecords.votersIn(entry).ifPresent(configurationsAtOpen::add);
  }

  private static DiskException failure(Exception e) {
    return e instanceof IOException io ? DiskException.of(io) : (DiskException) e;
  }
}
