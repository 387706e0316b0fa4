package io.tenure.host.object;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.host.turn.Turn;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Call;
import io.tenure.wire.ClockRates;
import io.tenure.wire.Commit;
import io.tenure.wire.ReadLag;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * An object's state as of the last commit that its host knows to be durable.
 *
 * <p>A read that sees an unsaved write has to wait for it, and on a busy object nearly every read
 * does. A read that runs here is answered at once instead. It takes its place in the object's order
 * just before the unsaved writes, which is right as long as nobody can have learnt of those:
 *
 * <ul>
 *   <li>Replies, events, messages and effects wait in the output gate until the host knows.
 *   <li>Some commits show elsewhere: those of a transaction, and those that change a listing or a
 *       quarantine. So a read passes over only a client's plain write.
 *   <li>An operator reads state straight from the shard. See {@link ReadLag}.
 *   <li>A socket knows of its own earlier calls, so its edge says whether it has any open.
 * </ul>
 *
 * <p>This is a copy of the object's cache, to which each commit is applied again once it is
 * durable. It never loads anything. A read that it cannot answer simply runs again in the ordinary
 * way. An object has one only from when a read had to wait until no read has for a few seconds, so
 * other objects' writes pay nothing.
 */
final class SavedState {
  private static final long CHECK_NANOS = SECONDS.toNanos(1);
  private static final int CHECKS_UNTIL_UNWANTED = 5;
  private static final long PASSED_OVER_NANOS = ClockRates.leastOwnNanos(ReadLag.LONGEST_NANOS);

  /** Copying a cache takes time on the loop, and the copy counts toward the host's memory. */
  private static final int MOST_BYTES = 1 << 20;

  /** A new copy shares its rows. Up to this size, that is cheaper than a write to the old one. */
  private static final int RECOPIED_BYTES = 32 << 10;

  /**
   * A socket's reset tells of the oldest event that the shard keeps, and the read that follows must
   * reach that one. A shard keeps at least 1,000.
   */
  private static final int MOST_UNSAVED_EVENTS = 1000;

  private record Unsaved(Commit commit, long batch, long madeNanos, long madeWallMillis) {}

  private final Activation activation;
  private final Tenancy tenancy;
  private final LiveObject live;
  private final Runnable whenUnwanted;
  private final Queue<Unsaved> unsaved = new ArrayDeque<>();

  /** Null if there is none just now. */
  private LiveObject copy;

  /** The copy is of no use until this batch has been applied. */
  private long awaitedBatch;

  /** A copy that keeps being spoiled is made only once between two checks. */
  private boolean mayCopy = true;

  private int unwantedChecks;

  /** The call that is running on the copy, or has and is yet to be answered. Otherwise null. */
  private Request reader;

  /** The last call that could not be answered here. */
  private Request declined;

  SavedState(Activation activation, Runnable whenUnwanted) {
    this.activation = activation;
    this.tenancy = activation.tenancy;
    this.live = activation.live();
    this.whenUnwanted = whenUnwanted;
    checkLater();
  }

  /** Whether the call would wait for an unsaved write that it need not see. */
  static boolean wouldHelp(Request request, Activation activation) {
    Call call = request.call;
    return request.isReadOnly()
        && activation.live().lastBatch() > activation.tenancy.lastAppliedBatch()
        && isPlainCallOfClient(request)
        && !request.isKeyed()
        && !call.getQuorum()
        && (call.hasOrder() ? call.getOrder().getIsAlone() : call.getSocket() == 0)
        && !activation.type().mayHavePlainFields();
  }

  private static boolean isPlainCallOfClient(Request request) {
    return request.work instanceof Work.Invoke
        && request.edge != null
        && !request.call.hasOrigin()
        && request.calls() == null;
  }

  /** To be told of every commit, before the live object takes it. */
  void committing(Request request, Commit commit, long batch) {
    catchUp();
    if (commit.size() > MOST_BYTES && !isReading()) {
      dropCopy();
    }
    if (copy == null) {
      return;
    }
    boolean isPlain =
        isPlainCallOfClient(request)
            && live.isKnownToBeListed()
            && !commit.deletesObject()
            && !commit.rare().hasStrikes();
    awaitedBatch = isPlain ? awaitedBatch : batch;
    unsaved.add(new Unsaved(commit.copy(), batch, tenancy.nanoTime(), activation.wallMillis()));
  }

  /** To be asked before each run of the object's code. Returns the turn that it is to run on. */
  Turn chooseTurn(Request request, Turn ordinary) {
    reader = null;
    if (request.equals(declined) || !wouldHelp(request, activation)) {
      return ordinary;
    }
    unwantedChecks = 0;
    catchUp();
    if (copy == null && mayCopy && live.bytes() <= MOST_BYTES) {
      mayCopy = false;
      copy = live.copyForReading();
      awaitedBatch = live.lastBatch();
    }
    if (copy == null
        || awaitedBatch > tenancy.lastAppliedBatch()
        || live.lastEvent() - copy.lastEvent() > MOST_UNSAVED_EVENTS
        || !isRecent(unsaved.element())) {
      return ordinary;
    }
    reader = request;
    return copy.newTurn();
  }

  /** By both clocks, since the monotonic one stands still while a machine is suspended. */
  private boolean isRecent(Unsaved oldest) {
    long wallMillis = activation.wallMillis() - oldest.madeWallMillis();
    return tenancy.nanoTime() - oldest.madeNanos() < PASSED_OVER_NANOS
        && wallMillis >= 0
        && wallMillis < NANOSECONDS.toMillis(PASSED_OVER_NANOS);
  }

  boolean isReading() {
    return reader != null;
  }

  /** The object is constructed afresh for the read, and after it, so it never has two instances. */
  Supplier<Outcome> code(Turn turn) {
    live.discardInstance();
    Supplier<Outcome> code = copy.code(activation.type(), reader, turn);
    copy.discardInstance();
    return code;
  }

  /** Returns whether the outcome is to be ignored, and the call run again in the ordinary way. */
  boolean rejects(Turn turn, Outcome outcome) {
    // A socket's result must not be older than an event that it has been sent.
    boolean isBehindEvents =
        reader.call.hasOrder() && unsaved.element().batch() <= tenancy.lastAppliedBatch();
    boolean isWhole =
        turn.missing() == null
            && turn.failure() == null
            && turn.demandedUpkeep() == null
            && turn.wantedCall() == null
            && !turn.needsCommit();
    if (outcome instanceof Outcome.Returned && isWhole && !isBehindEvents) {
      return false;
    }
    declined = reader;
    reader = null;
    if (turn.missing() != null) {
      dropCopy();
    }
    return !(outcome instanceof Outcome.Harmed);
  }

  /** Ends the call's turn. Returns whether its answer comes from here, and so need not wait. */
  boolean end(Request request) {
    boolean isFromHere = request.equals(reader);
    reader = null;
    declined = null;
    return isFromHere;
  }

  /** The reader's code cannot be stopped, so the copy must never change again. */
  void abandon() {
    reader = null;
    dropCopy();
  }

  int bytes() {
    return copy == null ? 0 : copy.bytes();
  }

  private void catchUp() {
    if (copy == null || isReading()) {
      return;
    }
    if (!unsaved.isEmpty()
        && live.lastBatch() <= tenancy.lastAppliedBatch()
        && live.bytes() <= RECOPIED_BYTES) {
      copy = live.copyForReading();
      unsaved.clear();
    }
    while (!unsaved.isEmpty() && unsaved.element().batch() <= tenancy.lastAppliedBatch()) {
      Unsaved saved = unsaved.remove();
      copy.committed(saved.commit(), saved.batch());
    }
    copy.trimCache(tenancy.lastAppliedBatch(), () -> true);
    if (copy.bytes() > MOST_BYTES) {
      dropCopy();
    }
  }

  private void dropCopy() {
    copy = null;
    unsaved.clear();
  }

  private void checkLater() {
    tenancy.shared.context().loop().after(CHECK_NANOS, this::check);
  }

  private void check() {
    if (activation.isClosed()) {
      return;
    }
    if (++unwantedChecks > CHECKS_UNTIL_UNWANTED && !isReading()) {
      whenUnwanted.run();
      activation.advance();
    } else {
      mayCopy = true;
      catchUp();
      checkLater();
    }
  }
}
