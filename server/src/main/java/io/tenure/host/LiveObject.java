package io.tenure.host;

import io.tenure.app.ObjectType;
import io.tenure.app.Outcome;
import io.tenure.app.TurnState;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Page;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * An object in memory under one epoch: the user's instance, its state, and its count of commits.
 */
final class LiveObject {
  private static final long LEAST_CACHE_LIMIT_BYTES = 64 << 10;
  private static final long MOST_CACHE_LIMIT_BYTES = 32 << 20;

  private record Unapplied(Commit commit, long batch) {}

  final long epoch;

  private final ArrayDeque<Unapplied> unapplied = new ArrayDeque<>(0);
  private StateCache cache;
  private long cacheLimitBytes = LEAST_CACHE_LIMIT_BYTES;
  private ObjectType.Instance instance;
  private long sequence;
  private long lastEvent;
  private long lastBatch;

  LiveObject(ClaimResult grant) {
    epoch = grant.getLease().getEpoch();
    sequence = grant.getLease().getSequence();
    lastEvent = grant.getLease().getLastEvent();
    cache = sequence == 0 ? StateCache.knownToBeEmpty() : new StateCache();
    cache.fill(grant.getState());
  }

  long bytes() {
    return cache.bytes();
  }

  long lastEvent() {
    return lastEvent;
  }

  /** The batch with the latest commit. Whatever a turn has seen is durable once that one is. */
  long lastBatch() {
    return lastBatch;
  }

  Turn newTurn() {
    return new Turn(cache, lastEvent);
  }

  /** The user's code for this call, to be run on whichever thread. */
  Supplier<Outcome> code(Request request, TurnState turn) {
    if (instance == null) {
      instance = request.type.newInstance(request.name());
    }
    ObjectType.Instance target = instance;
    return () -> target.run(request.call.getMethod(), request.arguments(), turn);
  }

  /** Its plain fields may hold something that was rolled back. */
  void discardInstance() {
    instance = null;
  }

  /** Returns false if there was nothing to free. */
  boolean hibernate() {
    boolean wasAwake = instance != null || cache.bytes() > 0;
    if (wasAwake) {
      discardInstance();
      emptyCache();
    }
    return wasAwake;
  }

  Commit.Builder nextCommit() {
    return Commit.newBuilder().setEpoch(epoch).setSequence(sequence + 1);
  }

  void committed(Commit commit, long batch) {
    sequence = commit.getSequence();
    lastEvent += commit.getEventsCount();
    lastBatch = batch;
    unapplied.add(new Unapplied(commit, batch));
    commit.getWritesList().forEach(cache::write);
  }

  /** Returns whether that was the last of its commits, so that all of its state can be let go. */
  boolean appliedUpTo(long batch) {
    boolean hadSome = !unapplied.isEmpty();
    while (!unapplied.isEmpty() && unapplied.element().batch() <= batch) {
      unapplied.remove();
    }
    return hadSome && unapplied.isEmpty();
  }

  void loaded(Page page) {
    long bytesBefore = cache.bytes();
    cache.fill(page);
    // A call that reads much is likely to come again, so what it loaded raises the limit.
    cacheLimitBytes +=
        Math.min(2 * (cache.bytes() - bytesBefore), MOST_CACHE_LIMIT_BYTES - cacheLimitBytes);
  }

  /** One call has loaded so much that it endangers the host's other objects. */
  boolean isOverfull() {
    return cache.bytes() > 2 * MOST_CACHE_LIMIT_BYTES;
  }

  /** Only between calls: a call that is waiting for a load relies on what is there. */
  void trimCache(BooleanSupplier hostHasRoom) {
    if (cache.bytes() > cacheLimitBytes
        || (cache.bytes() > LEAST_CACHE_LIMIT_BYTES && !hostHasRoom.getAsBoolean())) {
      emptyCache();
    }
  }

  /** Keeps only what storage could not give back. */
  void emptyCache() {
    cache = new StateCache();
    for (Unapplied recent : unapplied) {
      for (Entry write : recent.commit().getWritesList()) {
        cache.write(write);
      }
    }
    cacheLimitBytes = Math.min(LEAST_CACHE_LIMIT_BYTES + 4 * cache.bytes(), MOST_CACHE_LIMIT_BYTES);
  }
}
