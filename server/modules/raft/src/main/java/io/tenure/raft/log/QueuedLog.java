package io.tenure.raft.log;

import io.tenure.raft.FailureLatch;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Queues the changes to one replica's log until a sync is due.
 *
 * <p>Plain appends then share a write of the {@link NodeLog} with those of all other replicas, and
 * reach the replica's own files later, from its {@link Backlog}. Anything else goes to those files
 * at once, on a thread of its own, so that only this replica waits: the loss of entries, a new
 * term, and so many bytes that a sync of their own is cheaper than writing them twice.
 */
final class QueuedLog implements EntryLog {
  /** A file can end only between two appends, so a long queue is split. */
  private static final int FULL_APPEND_BYTES = 4 << 20;

  /** So much is worth a sync of its own, and may have more behind it. */
  private static final int URGENT_BYTES = 256 << 10;

  /** Consecutive entries for one write. */
  private final class Append implements Runnable {
    final long precedingTerm;
    final List<Entry> entries = new ArrayList<>();
    long sizeBytes;

    /** Whether all are commands of the term before them. */
    boolean isPlain = true;

    Append(long precedingTerm) {
      this.precedingTerm = precedingTerm;
    }

    void add(Entry entry) {
      entries.add(entry);
      sizeBytes += NodeRecord.MOST_OVERHEAD_BYTES + (long) entry.data().size();
      isPlain &= entry.term() == precedingTerm && !entry.namesVoters();
    }

    @Override
    public void run() {
      files.append(precedingTerm, entries);
    }
  }

  private final NodeLog node;
  private final LogFiles files;
  private final Backlog backlog;
  private final FailureLatch latch;
  private final Executor background;
  private final long firstIndexAtOpen;
  private volatile boolean isClosed;

  // The rest is guarded by this object's lock, which is never held while a disk is waited for.
  private List<Runnable> changes = new ArrayList<>();
  private List<Runnable> actions = new ArrayList<>();

  /** Its own files are being changed, and later changes wait for that. */
  private boolean isAway;

  QueuedLog(NodeLog node, LogFiles files, FailureLatch latch, Executor background) {
    this.node = node;
    this.files = files;
    this.backlog = new Backlog(files, background);
    this.latch = latch;
    this.background = background;
    this.firstIndexAtOpen = files.firstIndex();
  }

  @Override
  public long firstIndexAtOpen() {
    return firstIndexAtOpen;
  }

  @Override
  public void requireSaved() {
    files.requireSaved();
  }

  @Override
  public synchronized void append(long precedingTerm, List<Entry> entries) {
    long term = precedingTerm;
    for (Entry entry : entries) {
      appendAfter(term).add(entry);
      term = entry.term();
    }
  }

  private Append appendAfter(long precedingTerm) {
    if (lastChange() instanceof Append last && last.sizeBytes < FULL_APPEND_BYTES) {
      return last;
    }
    var append = new Append(precedingTerm);
    changes.add(append);
    return append;
  }

  private Runnable lastChange() {
    return changes.isEmpty() ? null : changes.getLast();
  }

  @Override
  public synchronized void truncateFrom(long index) {
    changes.add(() -> files.truncateFrom(index));
  }

  @Override
  public synchronized void restartAt(long index) {
    changes.add(() -> files.restartAt(index));
  }

  @Override
  public void dropBefore(long index) {
    files.dropBefore(index);
  }

  @Override
  public void sync(long withinNanos, Runnable onSynced) {
    boolean isLong;
    synchronized (this) {
      actions.add(onSynced);
      if (isAway) {
        return;
      }
      isLong =
          changes.size() > 1
              || (lastChange() instanceof Append last && last.sizeBytes >= URGENT_BYTES);
    }
    node.ask(this, isLong ? 0 : withinNanos);
  }

  /**
   * For the node log's thread, and at most once for a write: sets all that is queued on its way.
   */
  void join(NodeWrite write) {
    List<Runnable> dueChanges;
    List<Runnable> dueActions;
    Append shared;
    synchronized (this) {
      if (isAway || actions.isEmpty() || !isRunning()) {
        return;
      }
      dueChanges = changes;
      dueActions = actions;
      changes = new ArrayList<>();
      actions = new ArrayList<>();
      shared = dueChanges.size() == 1 ? asShared(dueChanges.getFirst()) : null;
      isAway = shared == null && !dueChanges.isEmpty();
    }
    if (shared != null) {
      write.add(this, dueActions);
      backlog.add(shared.entries, write.encoder, write.buffer);
    } else if (dueChanges.isEmpty()) {
      // An earlier write has taken its changes.
      node.afterWritesSoFar(() -> runUnlessFailed(dueActions));
    } else {
      // The actions of its earlier syncs come first.
      Runnable leaving = () -> background.execute(() -> changeFiles(dueChanges, dueActions));
      node.afterWritesSoFar(() -> runUnlessFailed(List.of(leaving)));
    }
  }

  /** Null unless the node's log may take this change. */
  private Append asShared(Runnable change) {
    return change instanceof Append append
            && append.isPlain
            && append.sizeBytes <= NodeWrite.MOST_BYTES_OF_ONE_LOG
            && backlog.hasRoomFor(append.sizeBytes)
        ? append
        : null;
  }

  private void changeFiles(List<Runnable> dueChanges, List<Runnable> dueActions) {
    synchronized (files) {
      if (!isRunning() || !backlog.save()) {
        return;
      }
      dueChanges.forEach(Runnable::run);
      runUnlessFailed(dueActions);
      if (!isRunning()) {
        return;
      }
      files.takeTagIfAllowed();
      backlog.followFiles();
    }
    synchronized (this) {
      isAway = false;
      if (actions.isEmpty()) {
        return;
      }
    }
    node.ask(this, 0);
  }

  void runUnlessFailed(List<Runnable> dueActions) {
    try {
      if (isRunning()) {
        dueActions.forEach(Runnable::run);
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  void fail(Throwable cause) {
    latch.blow(cause);
  }

  private boolean isRunning() {
    return !isClosed && !latch.isBlown();
  }

  /** Waits for the disk. Returns null if its own files have all that the node's log has of it. */
  Tag tagUnlessSaved() {
    return backlog.save() ? null : files.tag();
  }

  @Override
  public boolean completeFiles() {
    return backlog.save();
  }

  @Override
  public List<Entry> read(long firstIndex, long lastIndex, int mostBytes) throws IOException {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = firstIndex; index <= lastIndex; index++) {
      if (!entries.isEmpty()
          && bytes + files.recordBytesAt(index) - NodeRecord.MOST_OVERHEAD_BYTES > mostBytes) {
        break;
      }
      Entry waiting = backlog.find(index);
      Entry entry = waiting == null ? files.read(index) : waiting;
      bytes += entry == null ? 0 : entry.data().size();
      if (entry == null || (bytes > mostBytes && !entries.isEmpty())) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  @Override
  public void endFileSoon() {
    files.endFileSoon();
  }

  @Override
  public boolean isStuck() {
    return files.isStuck() || node.isStuck();
  }

  /**
   * Changes that are still queued are lost, as in a crash. No sync ends from here on, so an entry
   * that joins a write too late for the files is never acknowledged.
   */
  @Override
  public void close() {
    isClosed = true;
    synchronized (files) {
      backlog.save();
      files.close();
    }
  }
}
