package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import io.tenure.loop.Stopwatch;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running replica's log. It decides when a file ends, and when one is reused or shrunk.
 *
 * <p>One thread at a time makes the changes, and waits for the disk. Any may read. A change that
 * fails blows the latch, and none is made after that.
 */
final class LogFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);

  /** How often {@link #tidy} is to be called. */
  static final long TIDY_EVERY_NANOS = Duration.ofSeconds(30).toNanos();

  /** Freeing several files at once would hold up the syncs of every group. */
  private static final long BEFORE_DROPPING_NANOS = Duration.ofMillis(50).toNanos();

  private static final int FILES_PER_DOUBLING = 64;
  private static final int MOST_DOUBLINGS = 20;
  private static final long MOST_GROWN_BYTES = 1 << 20;

  /** A file ends at this size even if it is mostly padding. */
  private static final int MOST_USED_BYTES = 16 << 20;

  /** The newest file is packed only while that holds up the next write for a few milliseconds. */
  private static final int MOST_PACKED_BYTES = 2 << 20;

  private final LogSettings settings;
  private final FailureLatch latch;
  private final Executor background;
  private final GroupCommit syncs;
  private final SpareFiles spares;
  private final Segments segments;
  private final PrecedingTerms precedingTerms;
  private final Stopwatch writing = new Stopwatch();
  private final boolean isDirect;
  private IOException notSaved;
  private boolean isClosed;

  /** Null until the next append. */
  private Appender appender;

  /** When what the newest file held before its reuse must go, or null if it holds no such thing. */
  private Long formerContentsEndNanos;

  /** Until when dropped files are likely to be needed. */
  private volatile long busyUntilNanos;

  private volatile boolean endsNewest;
  private volatile long syncedIndex;

  /**
   * Shows every entry to the caller, oldest first.
   *
   * @param committedIndex a bad record up to this one is damage, and not a torn tail
   * @throws DiskException if the files are damaged, or cannot be read
   */
  LogFiles(
      LogSettings settings,
      long committedIndex,
      FailureLatch latch,
      Executor background,
      GroupCommit syncs,
      Consumer<Entry> each) {
    this.settings = settings;
    this.latch = latch;
    this.background = background;
    this.syncs = syncs;
    this.spares = new SpareFiles(settings.replicaFolder().resolve("spare"));
    this.segments = new Segments(settings.replicaFolder().resolve("log"), spares);
    this.precedingTerms = new PrecedingTerms(settings.replicaFolder().resolve("meta"));
    this.busyUntilNanos = now();
    var rises = new PrecedingTerms.Rises(0);
    try {
      segments.load(committedIndex, each.andThen(rises::add));
    } catch (IOException | RuntimeException e) {
      closeQuietly(segments::close);
      throw e instanceof IOException io ? DiskException.of(io) : (RuntimeException) e;
    }
    this.isDirect = settings.canBeDirect().test(segments.newest().path);
    this.syncedIndex = segments.nextIndex() - 1;
    try {
      saveAgain();
      // A crash may have come before a note, and earlier releases made few or none.
      precedingTerms.note(rises);
      for (Segment older : segments.older()) {
        segments.shrink(older);
      }
    } catch (IOException e) {
      notSaved = e;
    }
  }

  /**
   * Only the newest file can have {@link UnsyncedPages}, since the next is begun only once every
   * sync has succeeded. A direct write leaves none.
   */
  private void saveAgain() throws IOException {
    Segment newest = segments.newest();
    if (!isDirect || newest.generation() == Generation.OLD_FORM) {
      UnsyncedPages.writeAgain(newest.path);
      newest.cutTo(newest.usedBytes());
    }
  }

  /** Throws if what was found at the opening could not be made safe on disk. */
  void requireSaved() {
    if (notSaved != null) {
      throw DiskException.of(notSaved);
    }
  }

  long firstIndex() {
    return segments.firstIndex();
  }

  long nextIndex() {
    return segments.nextIndex();
  }

  /** 0 if there is no such entry. */
  int recordBytesAt(long index) {
    Segment holder = segments.holderOf(index);
    return holder == null ? 0 : holder.recordBytesAt(index);
  }

  /** Null if there is no such entry. */
  Entry read(long index) throws IOException {
    Segment holder = segments.holderOf(index);
    if (holder == null || index >= holder.nextIndex()) {
      return null;
    }
    // A write that overlaps with others may not have reached the file yet.
    return index <= syncedIndex || syncs.awaitAll() ? holder.read(index) : null;
  }

  /**
   * The entries are on disk once all that the group commit has begun has ended.
   *
   * @param precedingTerm of the entry before them, or 0 if that is not known
   */
  void append(long precedingTerm, List<Entry> entries) {
    change(
        () -> {
          long index = entries.getFirst().index();
          if (index != nextIndex()) {
            throw new IOException("entry %d came in place of %d".formatted(index, nextIndex()));
          }
          boolean inOldForm = settings.keepsOldForm().getAsBoolean();
          boolean beginsFile = shouldEndNewest(inOldForm) && syncs.awaitAll();
          if (beginsFile) {
            beginFile(inOldForm);
          }
          if (appender == null) {
            appender = new Appender(segments.newest(), inOldForm, isDirect);
          }
          appender.append(entries, syncs);
          long lastIndex = entries.getLast().index();
          syncs.afterAll(() -> syncedIndex = latch.isBlown() ? syncedIndex : lastIndex);
          var rises = new PrecedingTerms.Rises(precedingTerm);
          entries.forEach(rises::add);
          precedingTerms.note(rises);
          if (beginsFile) {
            precedingTerms.forgetBefore(firstIndex());
          }
        });
  }

  private boolean shouldEndNewest(boolean inOldForm) {
    Segment newest = segments.newest();
    boolean isOutdated = !inOldForm && newest.generation() == Generation.OLD_FORM;
    return newest.recordBytes() > 0 && (isNewestFull() || isOutdated || endsNewest);
  }

  /**
   * Every file is held open, and a log that is kept for a follower can be far longer than usual. So
   * small files grow as they become many.
   */
  private boolean isNewestFull() {
    long fullBytes = settings.segmentBytes();
    if (fullBytes < MOST_GROWN_BYTES) {
      int doublings = Math.min(segments.count() / FILES_PER_DOUBLING, MOST_DOUBLINGS);
      fullBytes = Math.min(fullBytes << doublings, MOST_GROWN_BYTES);
    }
    Segment newest = segments.newest();
    return newest.recordBytes() >= fullBytes || newest.usedBytes() >= MOST_USED_BYTES;
  }

  private void beginFile(boolean inOldForm) throws IOException {
    if (!inOldForm && !endsNewest && isNewestFull()) {
      busyUntilNanos = now() + SpareFiles.KEEP_NANOS;
    }
    endsNewest = false;
    closeAppender();
    Segment ended = segments.newest();
    boolean isReused = segments.begin(nextIndex());
    formerContentsEndNanos = isReused ? now() + SpareFiles.KEEP_NANOS : null;
    inBackground(() -> segments.shrinkIfOlder(ended));
  }

  /** The next entry begins a new file, and dropped ones are freed. Any thread may call this. */
  void endFileSoon() {
    endsNewest = true;
    busyUntilNanos = now();
  }

  void truncateFrom(long index) {
    rearrange(
        () -> {
          segments.truncateFrom(index);
          syncedIndex = nextIndex() - 1;
        });
  }

  void restartAt(long index) {
    rearrange(
        () -> {
          segments.restartAt(index);
          syncedIndex = index - 1;
        });
  }

  /** Only whole files go, and not at once, so older entries may be back after a restart. */
  void dropBefore(long index) {
    if (index > nextIndex()) {
      restartAt(index);
    } else {
      segments.needOnlyFrom(index);
      inBackground(this::dropUnneeded);
    }
  }

  private void dropUnneeded() throws IOException {
    try (GradualDeleter deleter = new GradualDeleter()) {
      long leastSpareBytes =
          now() - busyUntilNanos < 0 ? settings.segmentBytes() / 2 : Long.MAX_VALUE;
      do {
        LockSupport.parkNanos(BEFORE_DROPPING_NANOS);
      } while (segments.dropOldest(leastSpareBytes, now(), deleter));
      deleter.shred();
    }
  }

  /** Bounds for how long dropped entries can be read from the disk, and a quiet log's padding. */
  synchronized void tidy() {
    if (isClosed) {
      return;
    }
    inBackground(() -> spares.deleteExpired(now()));
    change(
        () -> {
          Segment newest = segments.newest();
          boolean isWasteful = Segments.isWorthPacking(newest);
          if (isWasteful && newest.recordBytes() > MOST_PACKED_BYTES) {
            endsNewest = true;
          }
          if (formerContentsEndNanos != null && now() - formerContentsEndNanos >= 0) {
            formerContentsEndNanos = null;
            betweenWrites(() -> newest.cutTo(newest.usedBytes()));
          }
          if (isWasteful && !endsNewest) {
            betweenWrites(() -> segments.shrink(newest));
          }
        });
  }

  /** Whether a write or a sync has taken seconds, and has not ended. Any thread may ask. */
  boolean isStuck() {
    return writing.isStuck() || syncs.isStuck();
  }

  /**
   * Waits for a write that is under way, so that the next start has the files to itself. Nothing
   * will tidy them until then, so only their records stay.
   */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    syncs.awaitAll();
    closeQuietly(segments::close);
    closeQuietly(
        () -> {
          if (appender != null) {
            closeAppender();
            segments.newest().trim();
          }
          spares.deleteAll();
        });
  }

  private static void closeQuietly(Change closing) {
    try {
      closing.make();
    } catch (IOException e) {
      LOG.warn("Could not close a log: {}", e.toString());
    }
  }

  private void closeAppender() throws IOException {
    try (Appender _ = appender) {
      appender = null;
    }
  }

  private interface Change {
    void make() throws IOException;
  }

  private void rearrange(Change change) {
    change(() -> betweenWrites(change));
  }

  /** A write that fails cuts its file back, so none may be under way when files change. */
  private void betweenWrites(Change change) throws IOException {
    if (syncs.awaitAll()) {
      closeAppender();
      change.make();
    }
  }

  private synchronized void change(Change change) {
    writing.start();
    try {
      if (!latch.isBlown() && !isClosed) {
        change.make();
      }
    } catch (IOException e) {
      latch.blow(DiskException.of(e));
    } finally {
      writing.stop();
    }
  }

  private void inBackground(Change change) {
    background.execute(
        () -> {
          try {
            change.make();
          } catch (IOException e) {
            latch.blow(DiskException.of(e));
          }
        });
  }

  private long now() {
    return settings.nanoTime().getAsLong();
  }
}
