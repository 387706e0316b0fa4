package io.tenure.raft.log;

import io.tenure.raft.core.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The entries of one replica that the {@link NodeLog} has been given, and that its own files have
 * yet to get. They wait in memory, so that many share one write and one sync.
 *
 * <p>Only the node log's thread adds any. Any thread may read or save them.
 */
final class Backlog {
  /** A longer write would hold up the node's syncs on the same disk. */
  private static final int SAVE_BYTES = 512 << 10;

  private static final int MOST_BYTES = 4 << 20;

  /** Consecutive entries for one of the replica's files. */
  private static final class Run {
    final boolean beginsFile;
    final List<Entry> entries = new ArrayList<>();
    int sizeBytes;

    /** It is being saved, and takes no more entries. */
    boolean isSealed;

    Run(boolean beginsFile) {
      this.beginsFile = beginsFile;
    }
  }

  private final LogFiles files;
  private final Executor background;
  private final AtomicBoolean isSaveAsked = new AtomicBoolean();

  // These are guarded by this object's lock, which is never held while a disk is waited for.
  private final List<Run> runs = new ArrayList<>();
  private int heldBytes;

  // Where the next entry goes.
  private long nextIndex;
  private long fileIndex;
  private int offset;

  Backlog(LogFiles files, Executor background) {
    this.files = files;
    this.background = background;
    followFiles();
  }

  /** Call this after the files have been changed by another way. It must be empty. */
  synchronized void followFiles() {
    Segment newest = files.newest();
    nextIndex = newest.nextIndex();
    fileIndex = newest.firstIndex;
    offset = newest.endOffset();
  }

  /**
   * False if the files have fallen behind, or have no tag. A replica whose files hang must not keep
   * ever more of the node's log from being reused.
   */
  synchronized boolean hasRoomFor(long bytes) {
    return heldBytes + bytes <= MOST_BYTES && files.tag() != null && !files.isStuck();
  }

  /** Gives each entry its place in the files, and puts its record for the node's log. */
  void add(List<Entry> entries, NodeRecord.Encoder encoder, ByteBuffer to) {
    boolean isWorthSaving;
    synchronized (this) {
      if (entries.getFirst().index() != nextIndex) {
        throw new IllegalStateException(
            "entry %d came in place of %d".formatted(entries.getFirst().index(), nextIndex));
      }
      Run run = runForNextEntries();
      long tag = files.tag().number();
      for (Entry entry : entries) {
        int recordBytes = encoder.put(to, tag, fileIndex, offset, entry);
        run.entries.add(entry);
        run.sizeBytes += recordBytes;
        heldBytes += recordBytes;
        offset += recordBytes;
        nextIndex++;
      }
      isWorthSaving = run.sizeBytes >= SAVE_BYTES || runs.getFirst() != run;
      isWorthSaving &= !runs.getFirst().isSealed;
    }
    if (isWorthSaving && !isSaveAsked.getAndSet(true)) {
      background.execute(
          () -> {
            save();
            isSaveAsked.set(false);
          });
    }
  }

  private Run runForNextEntries() {
    if (files.endsFileAt(offset)) {
      fileIndex = nextIndex;
      offset = 0;
      runs.add(new Run(/* beginsFile= */ true));
    } else if (runs.isEmpty() || runs.getLast().isSealed) {
      runs.add(new Run(/* beginsFile= */ false));
    }
    return runs.getLast();
  }

  /** Waits for the disk, and returns whether the files have all that was added before. */
  boolean save() {
    synchronized (files) {
      for (Run run : sealAll()) {
        if (!run.entries.isEmpty() && !files.catchUp(run.entries, run.beginsFile)) {
          return false;
        }
        synchronized (this) {
          heldBytes -= runs.removeFirst().sizeBytes;
        }
      }
      return true;
    }
  }

  private synchronized List<Run> sealAll() {
    runs.forEach(run -> run.isSealed = true);
    return List.copyOf(runs);
  }

  /** Null unless it has that entry. One that leaves it is in the files by then. */
  synchronized Entry find(long index) {
    for (Run run : runs) {
      long number = run.entries.isEmpty() ? -1 : index - run.entries.getFirst().index();
      if (number >= 0 && number < run.entries.size()) {
        return run.entries.get((int) number);
      }
    }
    return null;
  }
}
