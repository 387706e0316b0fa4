package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import java.util.List;

/**
 * What Raft asks of a replica's disk. No method waits for it, or calls Raft before it returns.
 * Changes to the log must reach the disk in the order given.
 */
public interface Disk {
  /**
   * Stands for all changes to the log so far.
   *
   * @param cuts how often the log had lost entries by then
   */
  record Sync(long cuts, long lastIndex) {}

  /** Synced entries that a peer needs. The first is wanted whatever its size. */
  record Read(ReplicaId peer, long firstIndex, long lastIndex, int mostBytes) {}

  /** {@link Raft#voteSaved} follows. Until then, nothing else comes out of Raft. */
  void save(Vote vote);

  void append(long precedingTerm, List<Entry> entries);

  void truncateFrom(long index);

  /** Drops every entry. The next one will have this index. */
  void restartAt(long index);

  /** A checkpoint has the entries before this one. */
  void dropBefore(long index);

  /** {@link Raft#synced} follows. The sync may wait so long for further changes. */
  void sync(Sync sync, long withinNanos);

  /** {@link Raft#entriesRead} follows. */
  void read(Read read);
}
