package io.tenure.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.tenure.loop.Drain;
import io.tenure.loop.ThreadLoop;
import io.tenure.raft.core.Entry;
import io.tenure.raft.log.EntryLog;
import io.tenure.raft.log.GroupCommit;
import io.tenure.raft.log.PrecedingTerms;
import io.tenure.raft.log.RaftLog;
import io.tenure.raft.log.UnreadEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A {@link RaftLog} behind a thread, which wakes only for a sync and joins the appends before it.
 */
final class ThreadedLog implements EntryLog {
  private static final Duration SLOW_SYNC = Duration.ofMillis(2);
  private static final int WRITE_BYTES = 1 << 20;

  private final FailureLatch latch;
  private final GroupCommit syncs;
  private final RaftLog files;
  private final long firstIndexAtOpen;
  private final ThreadLoop writer;
  private final Drain drain;
  private final Queue<Runnable> changes = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isAlarmSet = new AtomicBoolean();

  // Only the writer uses these.
  private final List<LogEntry> unwritten = new ArrayList<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private long unwrittenBytes;

  ThreadedLog(ReplicaContext context, long segmentBytes, FailureLatch latch) {
    this.latch = latch;
    var background = context.shared().background();
    syncs = new GroupCommit(latch, background, () -> 0, () -> true, SLOW_SYNC);
    files =
        new RaftLog(
            context.folder().resolve("log"),
            new PrecedingTerms(context.folder().resolve("meta")),
            segmentBytes,
            CommitMarkFile.indexIn(context.folder()),
            latch,
            background,
            syncs);
    firstIndexAtOpen = files.getFirstLogIndex();
    writer = new ThreadLoop(context.shared().node() + "-raft-log-" + context.group());
    drain = new Drain(writer, this::makeChanges);
  }

  /** Shows every entry, oldest first. Call it before any change. */
  void forEach(Consumer<Entry> each) throws IOException {
    for (long index = firstIndexAtOpen; index <= files.getLastLogIndex(); index++) {
      List<Entry> one = read(index, index, 0);
      if (one.isEmpty()) {
        throw new IOException("entry " + index + " cannot be read");
      }
      each.accept(one.getFirst());
    }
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
  public void append(long precedingTerm, List<Entry> entries) {
    changes.add(() -> gather(precedingTerm, entries));
  }

  private void gather(long precedingTerm, List<Entry> entries) {
    if (unwritten.isEmpty()) {
      files.checkpointLoaded(entries.getFirst().index() - 1, precedingTerm);
    }
    for (Entry entry : entries) {
      unwritten.add(StoredEntries.toStored(entry));
      unwrittenBytes += entry.data().size();
      if (unwrittenBytes >= WRITE_BYTES) {
        write();
      }
    }
  }

  @Override
  public void truncateFrom(long index) {
    afterAppends(() -> files.truncateSuffix(index - 1));
  }

  @Override
  public void restartAt(long index) {
    afterAppends(() -> files.reset(index));
  }

  @Override
  public void dropBefore(long index) {
    afterAppends(() -> files.truncatePrefix(index));
    drain.schedule();
  }

  private void afterAppends(Runnable change) {
    changes.add(
        () -> {
          write();
          change.run();
        });
  }

  @Override
  public void sync(long withinNanos, Runnable onSynced) {
    changes.add(() -> waiting.add(onSynced));
    if (withinNanos == 0) {
      drain.schedule();
    } else if (!isAlarmSet.getAndSet(true)) {
      writer.after(
          withinNanos,
          () -> {
            isAlarmSet.set(false);
            drain.schedule();
          });
    }
  }

  private boolean makeChanges() {
    latch.guard(
        () -> {
          for (int left = changes.size(); left > 0; left--) {
            changes.remove().run();
          }
          write();
        });
    return false;
  }

  private void write() {
    files.appendEntries(List.copyOf(unwritten));
    unwritten.clear();
    unwrittenBytes = 0;
    List<Runnable> synced = List.copyOf(waiting);
    waiting.clear();
    syncs.afterAll(() -> latch.guard(() -> synced.forEach(Runnable::run)));
  }

  @Override
  public List<Entry> read(long firstIndex, long lastIndex, int mostBytes) {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = firstIndex; index <= lastIndex && bytes <= mostBytes; index++) {
      LogEntry stored = files.getEntry(index);
      if (stored instanceof UnreadEntry large) {
        stored = entries.isEmpty() ? large.read() : null;
      }
      if (stored == null) {
        break;
      }
      Entry entry = StoredEntries.fromStored(stored);
      bytes += entry.data().size();
      if (entries.isEmpty() || bytes <= mostBytes) {
        entries.add(entry);
      }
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

  @Override
  public void close() {
    writer.close();
    files.close();
  }
}
