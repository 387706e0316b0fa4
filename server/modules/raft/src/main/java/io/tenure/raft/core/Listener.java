package io.tenure.raft.core;

import java.util.List;

/** What Raft has decided, in the order in which a group's machine must hear it. */
public interface Listener {
  /**
   * The log is committed up to this index, and synced that far on this replica's own disk.
   *
   * @param inMemory the last of the entries that are news. The others are only in the log.
   */
  void committed(long lastIndex, List<Entry> inMemory);

  /**
   * A replica is named here itself only once its term's first entry is committed, and only while it
   * takes proposals.
   *
   * @param leader a node, or empty
   */
  void leaderChanged(String leader, long term);
}
