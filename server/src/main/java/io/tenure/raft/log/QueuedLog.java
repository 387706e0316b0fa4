package io.tenure.raft.log;

import io.tenure.raft.FailureLatch;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Queues the changes to a replica's {@link LogFiles}, and makes them on a thread of its own once a
 * sync is due. All the entries that have gathered by then share one write.
 */
public final class QueuedLog implements EntryLog {
  private static final Duration SLOW_SYNC = Duration.ofMillis(2);

  /** A file can end only between two writes, so a long queue is split. */
  private static final int FULL_WRITE_BYTES = 4 << 20;

  /** So much is worth a sync of its own, and may have more behind it. */
  private static final int URGENT_BYTES = 512 << 10;

  /** Consecutive entries for one write. */
  private final class Append implements Runnable {
    final long precedingTerm;
    final List<Entry> entries = new ArrayList<>();
    long sizeBytes;

    Append(long precedingTerm) {
      this.precedingTerm = precedingTerm;
    }

    @Override
    public void run() {
      files.append(precedingTerm, entries);
    }
  }

  private final LogFiles files;
  private final GroupCommit syncs;
  private final FailureLatch latch;
  private final long firstIndexAtOpen;
  private final Thread writer;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  // The rest is guarded by this object's lock, which is never held while a disk is waited for.
  private List<Runnable> changes = new ArrayList<>();
  private List<Runnable> actions = new ArrayList<>();
  private long queuedBytes;
  private boolean isAsked;
  private long dueNanos;

  /** How long the last sync that was asked for could wait. */
  private long patienceNanos;

  private boolean isAsleep;
  private long wakesNanos;
  private boolean isClosed;

  QueuedLog(
      LogSettings settings,
      long committedIndex,
      FailureLatch latch,
      Executor background,
      Duration slowSync,
      Consumer<Entry> each) {
    this.latch = latch;
    this.syncs = new GroupCommit(latch, background, slowSync);
    this.files = new LogFiles(settings, committedIndex, latch, background, syncs, each);
    this.firstIndexAtOpen = files.firstIndex();
    String name = "raft-log-" + settings.replicaFolder().getFileName();
    this.writer = Thread.ofPlatform().name(name).daemon().unstarted(this::keepWriting);
    writer.start();
  }

  /**
   * Shows every entry to the caller, oldest first. See {@link LogSettings} for the first arguments.
   *
   * @param committedIndex a bad record up to this one is damage, and not a torn tail. So it must
   *     not be beyond what the log has synced.
   * @throws io.tenure.kv.DiskException if the files are damaged, or cannot be read
   */
  public static EntryLog open(
      Path replicaFolder,
      long segmentBytes,
      long committedIndex,
      BooleanSupplier keepsOldForm,
      FailureLatch latch,
      Executor background,
      Consumer<Entry> each) {
    var settings = new LogSettings(replicaFolder, segmentBytes, keepsOldForm);
    return new QueuedLog(settings, committedIndex, latch, background, SLOW_SYNC, each);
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
      Append append = appendAfter(term);
      append.entries.add(entry);
      append.sizeBytes += LogRecord.sizeOf(entry);
      queuedBytes += LogRecord.sizeOf(entry);
      term = entry.term();
    }
  }

  private Append appendAfter(long precedingTerm) {
    if (!changes.isEmpty()
        && changes.getLast() instanceof Append last
        && last.sizeBytes < FULL_WRITE_BYTES) {
      return last;
    }
    var append = new Append(precedingTerm);
    changes.add(append);
    return append;
  }

  @Override
  public synchronized void truncateFrom(long index) {
    changes.add(() -> files.truncateFrom(index));
  }

  @Override
  public synchronized void restartAt(long index) {
    changes.add(() -> files.restartAt(index));
  }

  /** It asks for a pass of its own, since a quiet group may not sync again. */
  @Override
  public synchronized void dropBefore(long index) {
    changes.add(() -> files.dropBefore(index));
    askWithin(patienceNanos);
  }

  @Override
  public synchronized void sync(long withinNanos, Runnable onSynced) {
    actions.add(onSynced);
    patienceNanos = Math.min(withinNanos, LogFiles.TIDY_EVERY_NANOS);
    askWithin(queuedBytes >= URGENT_BYTES ? 0 : patienceNanos);
  }

  private void askWithin(long nanos) {
    long byNanos = System.nanoTime() + nanos;
    if (!isAsked || byNanos - dueNanos < 0) {
      isAsked = true;
      dueNanos = byNanos;
    }
    if (isAsleep && dueNanos - wakesNanos < 0) {
      isAsleep = false;
      LockSupport.unpark(writer);
    }
  }

  private void keepWriting() {
    try {
      long tidyNanos = System.nanoTime() + LogFiles.TIDY_EVERY_NANOS;
      for (boolean hasWritten = false; awaitWork(hasWritten, tidyNanos); ) {
        hasWritten = writeIfDue();
        if (System.nanoTime() - tidyNanos >= 0) {
          files.tidy();
          tidyNanos = System.nanoTime() + LogFiles.TIDY_EVERY_NANOS;
        }
      }
    } catch (RuntimeException | Error e) {
      latch.blow(e);
    } finally {
      stopped.complete(null);
    }
  }

  /**
   * After a write that could wait, the thread sleeps as long again unasked. A stream of such syncs
   * then costs one wake-up each, and not a second to set the timer.
   *
   * @return false once the log is closed
   */
  private boolean awaitWork(boolean hasWritten, long tidyNanos) {
    long sleepNanos;
    synchronized (this) {
      long now = System.nanoTime();
      if (isAsked) {
        wakesNanos = dueNanos;
      } else {
        wakesNanos = hasWritten && patienceNanos > 0 ? now + patienceNanos : tidyNanos;
      }
      sleepNanos = isClosed ? 0 : wakesNanos - now;
      isAsleep = sleepNanos > 0;
    }
    if (sleepNanos > 0) {
      LockSupport.parkNanos(sleepNanos);
    }
    synchronized (this) {
      isAsleep = false;
      return !isClosed;
    }
  }

  private boolean writeIfDue() {
    List<Runnable> dueChanges;
    List<Runnable> dueActions;
    synchronized (this) {
      long now = System.nanoTime();
      if (!isAsked || (now - dueNanos < 0 && now - wakesNanos < 0)) {
        return false;
      }
      isAsked = false;
      queuedBytes = 0;
      dueChanges = changes;
      dueActions = actions;
      changes = new ArrayList<>();
      actions = new ArrayList<>();
    }
    dueChanges.forEach(Runnable::run);
    syncs.afterAll(
        () -> {
          if (!latch.isBlown()) {
            dueActions.forEach(Runnable::run);
          }
        });
    return true;
  }

  @Override
  public List<Entry> read(long firstIndex, long lastIndex, int mostBytes) throws IOException {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = firstIndex; index <= lastIndex; index++) {
      if (!entries.isEmpty()
          && bytes + files.recordBytesAt(index) - LogRecord.OVERHEAD_BYTES > mostBytes) {
        break;
      }
      Entry entry = files.read(index);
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
    return files.isStuck();
  }

  /** Changes that are still queued are lost, as in a crash. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    LockSupport.unpark(writer);
    stopped.join();
    files.close();
  }
}
