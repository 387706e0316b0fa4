package io.tenure.store.shard.history;

/** A shard's archive, as the shard sees it. None of these methods may wait. */
public interface HistorySink {
  /**
   * Nanoseconds since 1970. A loop's milliseconds would not do: a client that reads its clock
   * between two writes must get a moment that lies between them.
   */
  long wallNanos();

  /** As {@link System#nanoTime}. */
  long steadyNanos();

  /** How much may wait for the archive, before further changes are no longer kept. */
  long mostBytes();

  /** Whether the shard is to keep its history, whether or not this node can deliver it. */
  boolean keeps(int shard);

  /** Is called ten times a second, for as long as the replica leads. */
  void leads(HistorySource source);

  /** The last round of purges of which the archive has nothing left, as far as this node knows. */
  long purgedRound(int shard);
}
