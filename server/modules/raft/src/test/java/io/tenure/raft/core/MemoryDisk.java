package io.tenure.raft.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** A disk that does what it is asked one step at a time. A crash drops the steps that are left. */
public final class MemoryDisk implements Disk {
  Vote vote = Vote.NONE;
  Checkpoint checkpoint = Checkpoint.NONE;
  final List<Entry> entries = new ArrayList<>();

  final Queue<Consumer<Raft>> logSteps = new ArrayDeque<>();
  final Queue<Consumer<Raft>> voteSteps = new ArrayDeque<>();
  final Queue<Read> reads = new ArrayDeque<>();
  private final Consumer<String> notes;

  public MemoryDisk() {
    this(_ -> {});
  }

  MemoryDisk(Consumer<String> notes) {
    this.notes = notes;
  }

  public Raft.Saved reopen() {
    logSteps.clear();
    voteSteps.clear();
    reads.clear();
    var outline = new Outline();
    entries.forEach(outline::add);
    return new Raft.Saved(vote, checkpoint, outline);
  }

  public boolean hasWork() {
    return !voteSteps.isEmpty() || !logSteps.isEmpty() || !reads.isEmpty();
  }

  public void finish(Raft raft, long nowNanos) {
    while (!voteSteps.isEmpty()) {
      voteSteps.remove().accept(raft);
    }
    while (!logSteps.isEmpty()) {
      logSteps.remove().accept(raft);
    }
    while (!reads.isEmpty()) {
      endRead(raft, nowNanos);
    }
  }

  void endRead(Raft raft, long nowNanos) {
    Read read = reads.remove();
    raft.entriesRead(read, entriesFor(read), nowNanos);
  }

  boolean has(Entry entry) {
    return entry.index() <= checkpoint.index()
        || between(entry.index(), entry.index()).contains(entry);
  }

  public List<Entry> between(long first, long last) {
    long offset = entries.isEmpty() ? Long.MAX_VALUE : entries.getFirst().index();
    return first < offset || last < first || first - offset >= entries.size()
        ? List.of()
        : List.copyOf(
            entries.subList(
                (int) (first - offset), (int) Math.min(last - offset + 1, entries.size())));
  }

  private List<Entry> entriesFor(Read read) {
    List<Entry> found = new ArrayList<>();
    long bytes = 0;
    for (Entry entry : between(read.firstIndex(), read.lastIndex())) {
      bytes += entry.data().size();
      if (found.isEmpty() || bytes <= read.mostBytes()) {
        found.add(entry);
      }
    }
    return found;
  }

  @Override
  public void save(Vote next) {
    notes.accept(
        "saves term "
            + next.term()
            + next.candidate().map(it -> " and a vote for " + it).orElse(""));
    voteSteps.add(
        raft -> {
          vote = next;
          raft.voteSaved(next);
        });
  }

  @Override
  public void append(long precedingTerm, List<Entry> added) {
    notes.accept("writes " + Words.of(added));
    added.forEach(entry -> logSteps.add(_ -> add(entry)));
  }

  private void add(Entry entry) {
    if (!entries.isEmpty() && entries.getLast().index() + 1 != entry.index()) {
      throw new AssertionError("entry " + entry.index() + " does not continue the log");
    }
    entries.add(entry);
  }

  @Override
  public void truncateFrom(long index) {
    notes.accept("drops its log from " + index);
    logSteps.add(_ -> entries.removeIf(entry -> entry.index() >= index));
  }

  @Override
  public void restartAt(long index) {
    notes.accept("begins a new log at " + index);
    logSteps.add(_ -> entries.clear());
  }

  @Override
  public void dropBefore(long index) {
    notes.accept("drops its log before " + index);
    logSteps.add(_ -> entries.removeIf(entry -> entry.index() < index));
  }

  @Override
  public void sync(Sync sync, long withinNanos) {
    if (withinNanos > 0) {
      notes.accept("lets the sync wait " + withinNanos / 1_000_000 + " ms");
    }
    logSteps.add(raft -> raft.synced(sync));
  }

  @Override
  public void read(Read read) {
    notes.accept("reads from " + read.firstIndex() + " for " + read.peer());
    reads.add(read);
  }
}
