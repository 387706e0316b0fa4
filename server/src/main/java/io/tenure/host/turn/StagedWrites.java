package io.tenure.host.turn;

import io.tenure.host.state.StateCache;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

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
  private final Iterator<Entry> remaining;
  private final List<Entry> inOrder = new ArrayList<>();
  private boolean hasLaterWrites;

  StagedWrites(long sequence, StateCache copy, Iterator<Entry> writes) {
    this.sequence = sequence;
    this.cache = copy;
    this.remaining = writes;
  }

  /** Returns whether that was the last slice. The turn must not be used until then. */
  public boolean stageSlice() {
    for (int i = 0; i < WRITES_PER_SLICE && remaining.hasNext(); i++) {
      Entry write = remaining.next();
      inOrder.add(write);
      cache.write(write, StateCache.NO_BATCH_YET);
    }
    return !remaining.hasNext();
  }

  /** For a row that the host adds to the turn after the last slice. */
  void addLater(Entry write) {
    hasLaterWrites = true;
    cache.write(write, StateCache.NO_BATCH_YET);
  }

  /** All of the turn's writes in the order of their keys, or null if some came later. */
  List<Entry> allWrites() {
    return hasLaterWrites ? null : inOrder;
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
