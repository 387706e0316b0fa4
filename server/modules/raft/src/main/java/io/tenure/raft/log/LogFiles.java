package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import io.tenure.loop.Stopwatch;
import io.tenure.raft.FailureLatch;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running replica's own files, and its {@link Tag}.
 *
 * <p>One thread at a time makes the changes, and waits for the disk. Any may read. A change that
 * fails blows the latch, and none is made after that. Before the log loses entries, and before it
 * closes, these files must have been given all that the node's log has.
 */
final class LogFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);

  /** Freeing several files at once would hold up the syncs of every group. */
  private static final long BEFORE_DROPPING_NANOS = Duration.ofMillis(50).toNanos();

  private static final int FILES_PER_DOUBLING = 64;
  private static final int MOST_DOUBLINGS = 20;
  private static final long MOST_GROWN_BYTES = 1 << 20;

  private final LogSettings settings;
  private final FailureLatch latch;
  private final Executor background;
  private final Segments segments;
  private final PrecedingTerms precedingTerms;
  private final Stopwatch writing = new Stopwatch();
  private final AtomicBoolean endsNewest = new AtomicBoolean();
  private volatile long fullBytes;

  /** Null while the node's log may not be used. */
  private volatile Tag tag;

  /** Null unless the opening could not make the files safe. */
  private IOException notSaved;

  /** The entries that the opening could not add to the files. */
  private List<Entry> unwritten = List.of();

  private boolean hasFailed;
  private boolean isClosed;

  /**
   * Completes the files from the node's log, and shows every entry to the caller, oldest first.
   *
   * @param committedIndex a bad record up to this one is damage, and not a torn tail
   * @throws DiskException if the files are damaged, or cannot be read
   */
  LogFiles(
      LogSettings settings,
      long committedIndex,
      FailureLatch latch,
      Executor background,
      Consumer<Entry> each) {
    this.settings = settings;
    this.latch = latch;
    this.background = background;
    this.segments = new Segments(settings.replicaFolder().resolve("log"));
    this.precedingTerms = new PrecedingTerms(settings.replicaFolder().resolve("meta"));
    var rises = new PrecedingTerms.Rises(0);
    try {
      load(committedIndex, each.andThen(rises::add));
    } catch (IOException | RuntimeException e) {
      closeQuietly(segments::close);
      throw e instanceof IOException io ? DiskException.of(io) : (RuntimeException) e;
    }
    noteCountOfFiles();
    try {
      if (notSaved == null) {
        // The next file is begun only once every sync has succeeded, so the older ones have none.
        UnsyncedPages.writeAgain(segments.newest().path);
        segments.newest().truncateFrom(nextIndex());
        // A crash may have come before a note, and earlier releases made few or none.
        precedingTerms.note(rises);
        takeTagIfAllowed();
      }
    } catch (IOException e) {
      notSaved = e;
    }
  }

  private void load(long committedIndex, Consumer<Entry> each) throws IOException {
    var redo = new Redo(settings.replicaFolder());
    try {
      redo.apply(committedIndex);
    } catch (IOException e) {
      notSaved = e;
      loadWithoutWriting(redo, committedIndex, each);
      return;
    }
    segments.load(committedIndex, each);
    segments.syncWhatWasLoaded();
  }

  /**
   * On a full disk a replica can still tell its peers what it has, provided that this is all that
   * it has acknowledged. Whether anything is damaged is judged once there is room.
   */
  private void loadWithoutWriting(Redo redo, long committedIndex, Consumer<Entry> each)
      throws IOException {
    try {
      segments.load(0, each);
    } catch (DiskException _) {
      throw notSaved;
    }
    unwritten = redo.entriesFrom(nextIndex());
    if (nextIndex() + unwritten.size() <= Math.max(redo.lastIndex(), committedIndex)) {
      throw notSaved;
    }
    unwritten.forEach(each);
  }

  /** Throws if what was found at the opening could not be made safe on disk. */
  void requireSaved() {
    if (notSaved != null) {
      throw DiskException.of(notSaved);
    }
  }

  /** Null while the node's log may not be used. */
  Tag tag() {
    return tag;
  }

  /** Without a tag every sync goes to these files, so a failure here only costs time. */
  synchronized void takeTagIfAllowed() {
    if (tag == null && canChange() && !settings.keepsOldForm().getAsBoolean()) {
      try {
        tag = Tag.issueIn(settings.replicaFolder());
      } catch (IOException e) {
        LOG.debug("Could not make a tag in {}", settings.replicaFolder(), e);
      }
    }
  }

  long firstIndex() {
    return segments.firstIndex();
  }

  long nextIndex() {
    return segments.nextIndex();
  }

  Segment newest() {
    return segments.newest();
  }

  /** 0 if the files have no such entry. */
  int recordBytesAt(long index) {
    Segment holder = segments.holderOf(index);
    return holder == null ? 0 : holder.recordBytesAt(index);
  }

  /** Null if there is no such entry. */
  Entry read(long index) throws IOException {
    long number = unwritten.isEmpty() ? -1 : index - unwritten.getFirst().index();
    if (number >= 0 && number < unwritten.size()) {
      return unwritten.get((int) number);
    }
    Segment holder = segments.holderOf(index);
    return holder == null ? null : holder.read(index);
  }

  /** Decides whether the next append begins a file, if the newest has this size by then. */
  boolean endsFileAt(int sizeBytes) {
    return sizeBytes > 0
        && ((endsNewest.get() && endsNewest.getAndSet(false)) || sizeBytes >= fullBytes);
  }

  /** The next entry begins a new file. Any thread may call this. */
  void endFileSoon() {
    endsNewest.set(true);
  }

  /**
   * Every file is held open, and a log that is kept for a follower can be far longer than usual. So
   * small files grow as they become many.
   */
  private void noteCountOfFiles() {
    long usualBytes = settings.segmentBytes();
    int doublings = Math.min(segments.count() / FILES_PER_DOUBLING, MOST_DOUBLINGS);
    fullBytes =
        usualBytes >= MOST_GROWN_BYTES
            ? usualBytes
            : Math.min(usualBytes << doublings, MOST_GROWN_BYTES);
  }

  /**
   * Adds entries that the node's log does not have.
   *
   * @param precedingTerm of the entry before them, or 0 if that is not known
   */
  synchronized void append(long precedingTerm, List<Entry> entries) {
    change(
        () -> {
          write(entries, endsFileAt(newest().endOffset()));
          var rises = new PrecedingTerms.Rises(precedingTerm);
          entries.forEach(rises::add);
          precedingTerms.note(rises);
        });
  }

  /** Adds entries at the place that the node's log names. Returns whether they are on disk. */
  boolean catchUp(List<Entry> entries, boolean beginsFile) {
    return change(() -> write(entries, beginsFile));
  }

  private void write(List<Entry> entries, boolean beginsFile) throws IOException {
    long index = entries.getFirst().index();
    if (index != nextIndex()) {
      throw new IOException("entry %d came in place of %d".formatted(index, nextIndex()));
    }
    if (beginsFile) {
      segments.begin(index);
      noteCountOfFiles();
      precedingTerms.forgetBefore(firstIndex());
      dropUnneededSoon();
    }
    newest().append(entries);
  }

  void truncateFrom(long index) {
    loseEntries(() -> segments.truncateFrom(index));
  }

  void restartAt(long index) {
    loseEntries(() -> segments.restartAt(index));
  }

  private void loseEntries(Change change) {
    change(
        () -> {
          tag = tag == null ? null : tag.replace();
          change.make();
          noteCountOfFiles();
        });
  }

  /**
   * Only whole files go, and not at once, so older entries may be back after a restart. Any thread
   * may call this, and it does not wait.
   */
  void dropBefore(long index) {
    segments.needOnlyFrom(index);
    dropUnneededSoon();
  }

  private void dropUnneededSoon() {
    if (segments.hasUnneededFile()) {
      background.execute(this::dropUnneeded);
    }
  }

  private void dropUnneeded() {
    try (GradualDeleter deleter = new GradualDeleter()) {
      do {
        LockSupport.parkNanos(BEFORE_DROPPING_NANOS);
      } while (segments.dropOldest(deleter));
      deleter.shred();
    } catch (IOException e) {
      latch.blow(DiskException.of(e));
    }
  }

  /** Whether a write or a sync has taken seconds, and has not ended. Any thread may ask. */
  boolean isStuck() {
    return writing.isStuck();
  }

  /**
   * Waits for a write that is under way, so that the next start has the files to itself. After a
   * failure the tag stays, and that start completes them.
   */
  @Override
  public synchronized void close() {
    if (canChange() && tag != null) {
      closeQuietly(tag::revoke);
    }
    isClosed = true;
    closeQuietly(segments::close);
  }

  private static void closeQuietly(Change closing) {
    try {
      closing.make();
    } catch (IOException e) {
      LOG.warn("Could not close a log: {}", e.toString());
    }
  }

  private interface Change {
    void make() throws IOException;
  }

  private boolean canChange() {
    return !hasFailed && !isClosed && notSaved == null;
  }

  /**
   * A latch that has blown for another reason does not stop it, since the files must then be given
   * the entries that only the node's log has.
   */
  private synchronized boolean change(Change change) {
    writing.start();
    try {
      requireSaved();
      if (canChange()) {
        // It stays set if the change throws anything at all.
        hasFailed = true;
        change.make();
        hasFailed = false;
      }
    } catch (IOException e) {
      latch.blow(DiskException.of(e));
    } catch (RuntimeException | Error e) {
      latch.blow(e);
    } finally {
      writing.stop();
    }
    return canChange();
  }
}
