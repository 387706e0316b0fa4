package io.tenure.raft.core;

import io.tenure.raft.core.Disk.Sync;
import java.util.List;

/** A replica's log as Raft sees it, with how much of it is written, synced and committed. */
final class ReplicaLog {
  private static final long NONE = Long.MAX_VALUE;

  final Outline outline;
  final Tail tail;
  private final Disk disk;
  private Checkpoint checkpoint = Checkpoint.NONE;
  private long writtenIndex;
  private long syncedIndex;
  private long committedIndex;

  /** A sync that began before the log lost entries says nothing about those that replace them. */
  private long cuts;

  /** Null unless it stands in for the newest voters, until the log names any again. */
  private Voters override;

  // What the disk has yet to be told.
  private long restartIndex = NONE;
  private long truncationIndex = NONE;
  private long firstKeptIndex = NONE;

  /**
   * @param outline of a log that is synced, and that begins no later than just after the checkpoint
   */
  ReplicaLog(Outline outline, Checkpoint checkpoint, Disk disk) {
    this.outline = outline;
    this.disk = disk;
    this.tail = new Tail(outline.lastIndex() + 1);
    this.writtenIndex = outline.lastIndex();
    this.syncedIndex = outline.lastIndex();
    checkpointed(checkpoint);
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  long lastIndex() {
    return outline.lastIndex();
  }

  long syncedIndex() {
    return syncedIndex;
  }

  long committedIndex() {
    return committedIndex;
  }

  /** Whether it shares all entries up to this one with a leader's log that has this one. */
  boolean matches(long index, long term) {
    long ownTerm = outline.termAt(index);
    // An entry that only the checkpoint has is committed, so every leader has the same.
    return ownTerm == 0 ? index <= checkpoint.index() : ownTerm == term;
  }

  void add(Entry entry) {
    outline.add(entry);
    tail.add(entry);
    if (entry.namesVoters()) {
      override = null;
    }
  }

  Voters voters() {
    return override == null ? outline.newestVoters().voters() : override;
  }

  void overrideVoters(Voters voters) {
    override = voters;
  }

  /** Takes entries that follow one that matches, in place of any of its own that conflict. */
  void merge(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.index() > lastIndex()) {
        add(entry);
      } else if (!matches(entry.index(), entry.term())) {
        truncateFrom(entry.index());
        add(entry);
      }
    }
  }

  private void truncateFrom(long index) {
    if (index <= committedIndex) {
      throw new IllegalStateException("a leader contradicts the committed entry " + index);
    }
    outline.truncateFrom(index);
    tail.truncateFrom(index);
    if (index <= writtenIndex) {
      cuts++;
      truncationIndex = index;
      writtenIndex = index - 1;
      syncedIndex = Math.min(syncedIndex, writtenIndex);
    }
  }

  void commitUpTo(long index) {
    committedIndex = Math.max(committedIndex, index);
  }

  /**
   * Takes in a checkpoint that is safe on disk. If the log leads up to it, the log is kept back to
   * the checkpoint before, for peers that are a little behind.
   */
  void checkpointed(Checkpoint next) {
    long index = next.index();
    if (index <= checkpoint.index()) {
      return;
    }
    boolean isContinued =
        outline.termAt(index) == next.end().term() || outline.firstIndex() == index + 1;
    if (isContinued && index <= syncedIndex) {
      outline.learnFrom(next);
      dropBefore(checkpoint.index() + 1);
    } else {
      restartAfter(next, isContinued ? tail.between(index + 1, lastIndex()) : List.of());
    }
    checkpoint = next;
    commitUpTo(index);
  }

  private void dropBefore(long index) {
    if (index > outline.firstIndex()) {
      outline.dropBefore(index);
      firstKeptIndex = index;
    }
  }

  private void restartAfter(Checkpoint next, List<Entry> kept) {
    outline.restartAfter(next);
    tail.restartAt(next.index() + 1);
    override = null;
    cuts++;
    restartIndex = next.index() + 1;
    truncationIndex = NONE;
    firstKeptIndex = NONE;
    writtenIndex = next.index();
    syncedIndex = next.index();
    kept.forEach(this::add);
  }

  /** Passes all changes on to the disk, and asks for a sync if there were any. */
  void write(long withinNanos) {
    boolean isChanged = restartIndex != NONE || writtenIndex < lastIndex();
    if (restartIndex != NONE) {
      disk.restartAt(restartIndex);
    }
    if (truncationIndex != NONE) {
      disk.truncateFrom(truncationIndex);
    }
    if (writtenIndex < lastIndex()) {
      disk.append(outline.termAt(writtenIndex), tail.between(writtenIndex + 1, lastIndex()));
      writtenIndex = lastIndex();
    }
    if (firstKeptIndex != NONE) {
      disk.dropBefore(firstKeptIndex);
    }
    restartIndex = NONE;
    truncationIndex = NONE;
    firstKeptIndex = NONE;
    if (isChanged) {
      disk.sync(new Sync(cuts, writtenIndex), withinNanos);
    }
  }

  void synced(Sync sync) {
    if (isCurrent(sync)) {
      syncedIndex = Math.max(syncedIndex, sync.lastIndex());
    }
  }

  private boolean isCurrent(Sync sync) {
    return sync.cuts() == cuts;
  }
}
