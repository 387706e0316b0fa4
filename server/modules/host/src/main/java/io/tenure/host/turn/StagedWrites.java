package io.tenure.host.turn;

import io.tenure.host.state.StateCache;
import io.tenure.host.turn.TurnWrites.Write;
import io.tenure.wire.Commit;

/**
 * Prepares the commit of a turn with very many writes, a slice at a time. Done in one task, that
 * would keep the loop from its renewals for most of a second, and a few such turns would cost the
 * host its tenancy.
 *
 * <p>The writes go into a copy of the object's cache, which the commit then puts in the place of
 * the original. So nothing shows before the commit, and all this can be dropped at any moment.
 */
public final class StagedWrites {
  public static final int WRITES_PER_SLICE = 4096;

  /** The copy is right only for the commit with this number. */
  private final long sequence;

  private final StateCache cache;
  private Write remaining;

  StagedWrites(long sequence, StateCache copy, Write first) {
    this.sequence = sequence;
    this.cache = copy;
    this.remaining = first;
  }

  /** Returns whether that was the last slice. The turn must not be used until then. */
  public boolean stageSlice() {
    for (int i = 0; i < WRITES_PER_SLICE && remaining != null; i++) {
      add(remaining);
      remaining = remaining.next;
    }
    return remaining == null;
  }

  /** Also for a row that the host adds to the turn after the last slice. */
  void add(Write write) {
    cache.write(write.key, write.value, StateCache.NO_BATCH_YET);
  }

  /** The object's cache after this commit, or null if another commit has come between. */
  public StateCache cacheAfter(Commit commit, long batch) {
    if (commit.sequence() != sequence) {
      return null;
    }
    cache.assignBatch(batch);
    return cache;
  }
}
