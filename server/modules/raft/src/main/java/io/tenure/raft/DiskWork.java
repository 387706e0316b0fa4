package io.tenure.raft;

import io.tenure.kv.DiskException;
import io.tenure.raft.core.Disk;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Vote;
import io.tenure.raft.log.EntryLog;
import java.io.IOException;
import java.util.List;

/** Does what Raft asks of a replica's disk, on other threads, and tells it when that is done. */
final class DiskWork implements Disk {
  private final Engine engine;
  private final VoteFile votes;
  private final EntryLog log;

  /** Runs once a vote is on disk, and is about to be sent. */
  Runnable onVoted = () -> {};

  DiskWork(Engine engine, VoteFile votes, EntryLog log) {
    this.engine = engine;
    this.votes = votes;
    this.log = log;
  }

  /** The whole replica waits, since Raft could put nothing out meanwhile. */
  @Override
  public void save(Vote vote) {
    engine.aside(
        () -> {
          votes.save(vote);
          engine.raft.voteSaved(vote);
          vote.candidate().ifPresent(_ -> onVoted.run());
        });
  }

  @Override
  public void append(long precedingTerm, List<Entry> entries) {
    log.append(precedingTerm, entries);
  }

  @Override
  public void truncateFrom(long index) {
    log.truncateFrom(index);
  }

  @Override
  public void restartAt(long index) {
    log.restartAt(index);
  }

  @Override
  public void dropBefore(long index) {
    log.dropBefore(index);
  }

  @Override
  public void sync(Sync sync, long withinNanos) {
    log.sync(withinNanos, () -> engine.execute(() -> engine.raft.synced(sync)));
  }

  @Override
  public void read(Read read) {
    engine.context.shared().background().execute(() -> engine.latch.guard(() -> readNow(read)));
  }

  private void readNow(Read read) {
    try {
      List<Entry> entries = log.read(read.firstIndex(), read.lastIndex(), read.mostBytes());
      engine.execute(() -> engine.raft.entriesRead(read, entries, engine.nanoTime()));
    } catch (IOException e) {
      throw DiskException.of(e);
    }
  }
}
