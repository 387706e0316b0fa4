package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.idempotency.KeyCheck;
import io.tenure.host.state.StateCache;
import io.tenure.host.turn.StagedWrites;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Forecast;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.telemetry.ObjectLog;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * An object in memory under one epoch: the user's instance, its state, and its count of commits.
 */
public final class LiveObject {
  private static final int LEAST_CACHE_LIMIT_BYTES = 16 << 10;
  private static final int MOST_CACHE_LIMIT_BYTES = 32 << 20;

  /** A cache of this size is not worth taking from an object that is being called. */
  private static final int SMALL_CACHE_BYTES = 64 << 10;

  final long epoch;
  final KeyCheck keys;

  /** Whether it is known what earlier owners have left of their transactions. */
  boolean isRecovered;

  /** Whether a restore has to be finished before any turn. See {@link RestoreRows}. */
  boolean isBeingRestored;

  /** Null while it has no strikes. */
  private Quarantine quarantine;

  private boolean isKnownToBeListed;

  private StateCache cache;
  private int cacheLimitBytes = LEAST_CACHE_LIMIT_BYTES;
  private ObjectType.Instance instance;
  private long sequence;
  private long lastEvent;
  private long lastDeletedEvent;
  private long lastBatch;

  /** The grade of its last turn's cost, or -1, and when that was. */
  private byte lastCostGrade = -1;

  private long lastTurnEndedNanos;

  public LiveObject(ClaimResult grant, long claimBatch, long nowNanos) {
    lastBatch = claimBatch;
    isRecovered = !grant.getLease().getHasLastingRows();
    epoch = grant.getLease().getEpoch();
    keys = new KeyCheck(grant.getLease());
    keep(Quarantine.of(grant.getLease().getStrikes(), nowNanos));
    isKnownToBeListed = grant.getLease().getIsListed();
    sequence = grant.getLease().getSequence();
    lastEvent = grant.getLease().getLastEvent();
    lastDeletedEvent = grant.getLease().getLastDeletedEvent();
    cache = sequence == 0 ? StateCache.knownToBeEmpty() : new StateCache();
    cache.fill(grant.getState());
  }

  private LiveObject(LiveObject original) {
    epoch = original.epoch;
    keys = original.keys;
    lastEvent = original.lastEvent;
    isKnownToBeListed = original.isKnownToBeListed;
    use(original.cache.copy());
  }

  /** For the {@link SavedState}. It shares the cached rows, and has no instance. */
  LiveObject copyForReading() {
    return new LiveObject(this);
  }

  /** Whether a listing is sure to have the object, once all its commits so far are applied. */
  boolean isKnownToBeListed() {
    return isKnownToBeListed;
  }

  /**
   * Whether anything has been written or emitted since the object was last deleted.
   *
   * @throws TurnState.NotLoaded if a row has to be fetched first
   */
  boolean exists(Turn turn) {
    return isKnownToBeListed
        || !turn.range(ByteString.EMPTY, StateKeys.LASTING, 1, /* downwards= */ false).isEmpty();
  }

  public int bytes() {
    return cache.bytes();
  }

  /** See {@link Activation#touch}. */
  int touch(int depth) {
    if (depth == 0) {
      return cacheLimitBytes + (int) (epoch + lastTurnEndedNanos) + (instance == null ? 0 : 1);
    }
    int sum =
        cache.touch(depth - 1) + (instance == null || depth > 2 ? 0 : instance.touch(depth - 1));
    return depth == 1 ? sum + keys.touch() : sum;
  }

  Quarantine quarantine() {
    return quarantine == null ? Quarantine.NONE : quarantine;
  }

  boolean hasStrikes() {
    return quarantine != null;
  }

  private void keep(Quarantine changed) {
    quarantine = changed.equals(Quarantine.NONE) ? null : changed;
  }

  /** The turn saves the change. */
  void setQuarantine(Quarantine changed, Turn turn) {
    keep(changed);
    turn.setStrikes(changed.strikes());
  }

  long lastEvent() {
    return lastEvent;
  }

  long lastDeletedEvent() {
    return lastDeletedEvent;
  }

  /** The batch with the latest commit. Whatever a turn has seen is durable once that one is. */
  long lastBatch() {
    return lastBatch;
  }

  void hadTurn(long codeNanos, long nowNanos) {
    lastCostGrade = Habits.costGradeOf(codeNanos);
    lastTurnEndedNanos = nowNanos;
  }

  /** How long ago its code last ran to its end. */
  long restedNanos(long nowNanos) {
    return lastCostGrade < 0 ? Long.MAX_VALUE : nowNanos - lastTurnEndedNanos;
  }

  int habit(long nowNanos) {
    return lastCostGrade < 0
        ? Habits.UNKNOWN
        : Habits.of(lastCostGrade, nowNanos - lastTurnEndedNanos);
  }

  public Turn newTurn() {
    cache.startTurn();
    return new Turn(cache, lastEvent, isKnownToBeListed);
  }

  /** The user's code for this call, to be run on whichever thread. */
  Supplier<Outcome> code(ObjectType type, Request request, TurnState turn) {
    if (instance == null) {
      instance = type.newInstance(request.call.getObject());
    }
    ObjectType.Instance target = instance;
    Forecast forecast = request.forecast;
    request.forecast = null;
    return () -> {
      try (var _ = ObjectLog.enter(request.call.getObject(), request.call.getMethod())) {
        return forecast != null && forecast.suits(target)
            ? forecast.run(target, turn)
            : target.run(request.call.getMethod(), request.work.arguments(request), turn);
      }
    };
  }

  /** Null unless a turn has made one, and it has not been discarded since. */
  ObjectType.Instance instance() {
    return instance;
  }

  /** Its plain fields may hold something that was rolled back. */
  void discardInstance() {
    ObjectType.Instance old = instance;
    instance = null;
    if (old != null) {
      old.discard();
    }
  }

  void setInstance(ObjectType.Instance kept) {
    instance = kept;
  }

  /** A kept instance may have ended by itself, as with its process. */
  void discardInstanceIfLost() {
    if (instance != null && instance.isLost()) {
      discardInstance();
    }
  }

  /** Returns false if there was nothing to free. */
  boolean hibernate(long lastAppliedBatch) {
    boolean wasAwake = instance != null || cache.bytes() > 0;
    if (wasAwake) {
      discardInstance();
      emptyCache(lastAppliedBatch);
    }
    return wasAwake;
  }

  /** The number of its latest commit. */
  long sequence() {
    return sequence;
  }

  boolean isNext(Commit commit) {
    return commit.epoch() == epoch && commit.sequence() == sequence + 1;
  }

  /** Makes it the object's next commit. */
  public Commit.Builder begin(Commit.Builder commit) {
    if (keys.oldKeys() != null && keys.oldKeys().areRuledOut()) {
      commit.rare().setHasNoOldKeys(true);
    }
    return commit.setEpoch(epoch).setSequence(sequence + 1);
  }

  public StagedWrites stage(Turn turn) {
    return turn.stage(sequence + 1, cache.copy());
  }

  public void committed(Commit commit, long batch) {
    committed(commit, batch, null);
  }

  /** The turn is the one that has made the commit, or null if that is gone. */
  public void committed(Commit commit, long batch, Turn turn) {
    assert batch >= lastBatch : "an object's commits travel in the order of their batches";
    sequence = commit.sequence();
    if (commit.rare().getHasNoOldKeys()) {
      keys.forgetOldKeys();
    }
    lastEvent = Math.max(lastEvent, commit.rare().getSkipsEventsThrough());
    if (commit.deletesObject()) {
      lastDeletedEvent = lastEvent;
      discardInstance();
    } else if (commit.rare().getDropsEvents()) {
      lastDeletedEvent = lastEvent;
    }
    lastEvent += commit.eventCount();
    lastBatch = batch;
    isKnownToBeListed = !commit.deletesObject() && (isKnownToBeListed || plainlyCreates(commit));
    StagedWrites staged = turn == null ? null : turn.staged();
    StateCache prepared = staged == null ? null : staged.cacheAfter(commit, batch);
    if (prepared != null) {
      cache = prepared;
      return;
    }
    if (commit.deletesObject()) {
      cache.clear(Turn.DELETABLE_KEYS, batch);
    }
    for (KeyRange keys : commit.rare().getClearsList()) {
      cache.clear(keys, batch);
    }
    if (turn != null) {
      turn.writeTo(cache, batch);
      return;
    }
    for (Commit.Parts write = commit.parts(); write.nextWrite(); ) {
      cache.write(write, batch);
    }
  }

  private static boolean plainlyCreates(Commit commit) {
    Commit.Parts first = commit.parts();
    return commit.eventCount() > 0 || (first.nextWrite() && first.hasValue() && !first.isLasting());
  }

  boolean isCached(ByteString key) {
    return cache.stretchAt(key.toByteArray()) != null;
  }

  /**
   * Ends a count before the first write that storage may still lack. Other loads stay as they are.
   */
  Load withinSaved(Load load, long lastAppliedBatch) {
    if (!load.getOnlyCounts()) {
      return load;
    }
    return load.toBuilder()
        .setTo(cache.endOfSaved(load.getFrom(), load.getTo(), lastAppliedBatch))
        .build();
  }

  public void loaded(Page page) {
    int bytesBefore = cache.bytes();
    cache.fill(page);
    // A call that reads much is likely to come again, so what it loaded raises the limit.
    cacheLimitBytes +=
        Math.min(2 * (cache.bytes() - bytesBefore), MOST_CACHE_LIMIT_BYTES - cacheLimitBytes);
  }

  /** One call has loaded so much that it endangers the host's other objects. */
  boolean isOverfull() {
    return cache.bytes() > Turn.MOST_HELD_BYTES;
  }

  boolean holdsTooMuch(BooleanSupplier hostHasRoom) {
    return cache.bytes() > MOST_CACHE_LIMIT_BYTES
        || (cache.bytes() > SMALL_CACHE_BYTES && !hostHasRoom.getAsBoolean());
  }

  void dropEntries(long lastAppliedBatch) {
    cache.dropEntries(lastAppliedBatch);
  }

  /** Only between calls: a call that is waiting for a load relies on what is there. */
  public void trimCache(long lastAppliedBatch, BooleanSupplier hostHasRoom) {
    if (holdsTooMuch(hostHasRoom)) {
      emptyCache(lastAppliedBatch);
    } else if (cache.bytes() > cacheLimitBytes) {
      use(cache.trimmed(lastAppliedBatch));
    }
  }

  /** Keeps only what storage could not give back, and leaves the old cache as it is. */
  public void emptyCache(long lastAppliedBatch) {
    use(cache.emptied(lastAppliedBatch));
  }

  private void use(StateCache smaller) {
    cache = smaller;
    cacheLimitBytes =
        Math.clamp(cache.bytes() * 3L / 2, LEAST_CACHE_LIMIT_BYTES, MOST_CACHE_LIMIT_BYTES);
  }
}
