package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.calls.legacy.SavedReadings;
import io.tenure.host.idempotency.KeyedRequest;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.Turn;
import io.tenure.host.usage.CallTrace;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.wire.Call;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.IdSecret;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.TurnKeys;
import java.util.function.Supplier;

/** The part of a request that its turn needs in order to call other objects. */
public abstract class CallingRequest extends KeyedRequest implements Turn.IdSource {
  private CallingTurn calls;
  private String spareKey;

  /** Null until it matters. All runs of the turn then go by the map of that moment. */
  private volatile Boolean foundNewHalf;

  protected CallingRequest(Call call) {
    super(call);
  }

  public abstract boolean isReadOnly();

  public abstract long leftNanos(long nowNanos);

  /** Its type and method. */
  public abstract String kind();

  /** Null unless the call is traced. */
  public abstract CallTrace trace();

  /** Null unless the turn rings an alarm. */
  protected abstract AlarmAttempt alarm();

  /** Whether it is tried until it takes effect, or was called by such work. */
  protected abstract boolean isSavedWork();

  /** Whether an independent call that has failed must not run again under its key. */
  protected abstract boolean keepsIndependentFailures();

  /** Whether saved work that has ended so is never tried again. */
  protected abstract boolean isOverAfter(Outcome outcome);

  /** The keys that are the same in every attempt at this turn, on any host. They may be empty. */
  protected abstract TurnKeys keys();

  /** The keys from which those of its independent calls follow. */
  protected abstract TurnKeys independentKeys();

  /**
   * Whether its calls get {@linkplain CallKeys chained keys}. Every attempt must choose alike.
   *
   * @param ifUndecided the answer if no earlier attempt can have used a key
   */
  protected abstract boolean hasChainedKeys(boolean ifUndecided);

  /** How much its turn may send and start. */
  protected abstract OutboxAllowance outboxAllowance();

  /** Null unless the turn calls other objects. */
  public CallingTurn calls() {
    return calls;
  }

  public void setCalls(CallingTurn calls) {
    this.calls = calls;
  }

  /** Stands in for the key of a turn that has none. It is drawn when it is first needed. */
  public String spareKey(Supplier<String> draw) {
    if (spareKey == null) {
      spareKey =
          call.getOrigin().getSpareKey().isEmpty() ? draw.get() : call.getOrigin().getSpareKey();
    }
    return spareKey;
  }

  /** What runs next is another turn than before, and shares no call and no key with that. */
  public void beginAnotherTurn() {
    abandonAttempt();
    calls = null;
    spareKey = null;
  }

  /** Whether its turn has begun its calls, and has neither ended nor been aborted. */
  public boolean isInMidTurn() {
    return calls != null && calls.isOpen();
  }

  public void abandonAttempt() {
    if (calls != null) {
      calls.abandon();
    }
  }

  @Override
  public boolean involvesOthers() {
    return calls != null || hasEarlierAttempt() || call.hasOrigin();
  }

  /** Whether an alarm, a hook or a message has led to it, and it is an independent call. */
  public boolean isCalleeOfSavedWork() {
    return call.getOrigin().getIsIndependent() && isSavedWork();
  }

  /** Whether {@link CallingTurn#resumed} may find anything. */
  public boolean mayHaveEarlierCalls() {
    return hasEarlierAttempt() || isSavedWork();
  }

  @Override
  public boolean mayHaveChangedOthers() {
    return earlierAttempt().getMayHaveChangedOthers()
        || (calls != null && calls.mayHaveChangedOthers());
  }

  @Override
  public boolean hasUsedChainedKeys() {
    return calls != null ? calls.hasChainedKeys() : earlierAttempt().getHasChainedKeys();
  }

  @Override
  public boolean hasNamedKeys() {
    if (alarm() != null) {
      return alarm().hasNamedKeys();
    } else if (call.hasOrigin()) {
      return call.getOrigin().getHasNamedKeys() || call.getOrigin().getEnvelope().getHasNamedKeys();
    }
    return !earlierAttempt().getMayHaveChangedOthers() || earlierAttempt().getHasNamedKeys();
  }

  /** Whether its random ids follow from the new half of the {@link IdSecret}. */
  public final boolean hasNewIds(Layout layout) {
    if (foundNewHalf == null) {
      foundNewHalf = IdSecret.hasNewHalf(layout.map());
    }
    return hasNewIds(foundNewHalf);
  }

  /** The same, given the answer for a turn of which no earlier attempt's ids can have been kept. */
  protected boolean hasNewIds(boolean ifUndecided) {
    if (alarm() != null) {
      // Its key is random, so nobody can work its ids out.
      return false;
    } else if (call.hasOrigin()) {
      return call.getOrigin().getHasNewIds() || call.getOrigin().getEnvelope().getHasNewIds();
    }
    return hasEarlierAttempt() ? earlierAttempt().getHasNewIds() : ifUndecided;
  }

  @Override
  public boolean hasUsedNewIds() {
    return hasNewIds(Boolean.TRUE.equals(foundNewHalf));
  }

  /** The journal with which the turn for a call in a transaction begins. */
  public CallJournal firstJournal() {
    return SavedReadings.journalOfCallee(call.getOrigin().getTransaction());
  }

  /**
   * Whether the run with this journal may hold a reading of the clock that a retry would not get
   * again. It may have taken that itself, or have it from its caller, from a callee, or from what
   * an earlier call of the transaction has written here.
   */
  public boolean knowsTime(CallJournal journal) {
    ObjectOrigin origin = call.getOrigin();
    return journal.hasReadClock()
        || origin.getKnowsTime()
        || (calls != null && calls.hasTimeFromCallee())
        || origin.getTransaction().getProgress().getStepsList().stream()
            .anyMatch(it -> it.getKnowsTime() && it.getObject().equals(call.getObject()));
  }

  @Override
  public String idAt(int position, Layout layout) {
    noteRandomId();
    ClusterMap map = layout.map();
    ByteString secret = hasNewIds(layout) ? IdSecret.newHalf(map) : IdSecret.oldHalf(map);
    return TurnIds.idOf(this, Integer.toString(position), secret);
  }

  @Override
  public String effectKeyAt(int position, Layout layout) {
    // It need not be secret, but has to be the same after a restore of any backup.
    return TurnIds.idOf(this, "effect " + position, IdSecret.oldHalf(layout.map()));
  }
}
