package io.tenure.host.calls;

import com.google.protobuf.ByteString;
import io.tenure.host.alarms.AlarmAttempt;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.Call;
import io.tenure.wire.CallOfAlarm;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sees to it that callees hear when their {@link KeptAnswers} are spent. An answer that stayed
 * would keep the callee's deleted data past its deadline.
 *
 * <p>The news goes through the caller's outbox, with the commit that ends the work. An alarm can
 * also end without a turn of its own, by being cleared or deleted. So an attempt that leaves one
 * half done notes its calls in rows, and those are swept whenever such an alarm may have gone.
 */
public record SpentAnswers(CallingObject caller) {
  /** No object has this name, so such an item takes no room from messages or effects. */
  private static final String RECEIVER = "(callees)/";

  private static final int ROWS_PER_TURN = 500;
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final ByteString END_OF_ROWS =
      StateKeys.CALL_OF_ALARM.concat(ByteString.copyFrom(new byte[] {(byte) 0xff}));

  public static boolean areIn(OutboxItem item) {
    return item.getSpentCallsCount() > 0;
  }

  /**
   * Adds the news to the outbox, without reading. Returns false instead if an earlier release may
   * still run, or if the object needs that room for its own messages.
   *
   * @param head as the turn has found it
   */
  boolean tryToPost(Turn turn, OutboxHead head, List<KeyedCall> calls) {
    if (!isUnderstood() || head.getItems() >= Limits.OUTBOX_ITEMS / 2) {
      return false;
    }
    new OutboxRows(turn).putHeadUnlessWritten(head);
    post(turn, calls);
    return true;
  }

  /** For a callee whose own answer is spent. It may have to load a row. */
  void passOn(Turn turn, List<KeyedCall> calls) {
    if (!calls.isEmpty() && isUnderstood()) {
      var _ = new OutboxRows(turn).head();
      post(turn, calls);
    }
  }

  private void post(Turn turn, List<KeyedCall> calls) {
    OutboxItem.Builder item = OutboxItem.newBuilder().setReceiver(RECEIVER);
    calls.forEach(call -> item.addSpentCalls(brief(call)));
    caller.appendToOutbox(turn, item);
  }

  /** For an attempt that leaves the alarm half done. It reads nothing. */
  void noteCallsOfAlarm(Turn turn, String alarmKey, List<KeyedCall> calls) {
    for (KeyedCall call : calls) {
      turn.put(
          StateKeys.CALL_OF_ALARM.concat(call.getKeyBytes()),
          CallOfAlarm.newBuilder()
              .setAlarmKey(alarmKey)
              .setCall(brief(call))
              .build()
              .toByteString());
    }
  }

  static KeyedCall brief(KeyedCall call) {
    return KeyedCall.newBuilder()
        .setCallee(call.getCallee())
        .setKey(call.getKey())
        .setAnswerBytes(call.getAnswerBytes())
        .build();
  }

  private boolean isUnderstood() {
    return caller.tenancy().context().layout().map().getFormat() >= Formats.SIXTH;
  }

  /** Whether the commit may end an alarm. It is asked of every commit, and so reads no state. */
  public static boolean changesAlarms(Commit commit) {
    List<Entry> writes = commit.systemWrites();
    for (int i = 0; i < writes.size(); i++) {
      if (writes.get(i).getKey().equals(StateKeys.ALARMS)) {
        return true;
      }
    }
    return commit.deletesObject();
  }

  /** A commit is about to change the alarms that this state has. */
  public void alarmsChange(TurnState before) {
    if (isUnderstood() && mayHaveHalfDoneAlarm(before)) {
      caller.tenancy().context().loop().execute(() -> new Sweep(StateKeys.CALL_OF_ALARM).enqueue());
    }
  }

  private static boolean mayHaveHalfDoneAlarm(TurnState state) {
    try {
      return !AlarmAttempt.independentCallKeysIn(AlarmTable.readFrom(state)).isEmpty();
    } catch (TurnState.NotLoaded | AlarmTable.Damaged _) {
      return true;
    }
  }

  /** A turn that moves the calls of alarms that have gone from their rows into the outbox. */
  private final class Sweep implements TurnPlan {
    private final ByteString from;

    /** Null unless further rows may follow from here. */
    private ByteString next;

    private boolean hasRun;

    Sweep(ByteString from) {
      this.from = from;
    }

    void enqueue() {
      if (!caller.isClosed()) {
        Call call = Call.newBuilder().setObject(caller.object()).setMethod("outbox()").build();
        caller.enqueue(call, this, _ -> ended());
      }
    }

    @Override
    public Reply.Builder prepare(Turn turn) {
      var rows = turn.range(from, END_OF_ROWS, ROWS_PER_TURN, /* downwards= */ false);
      if (!rows.isEmpty()) {
        try {
          sweep(turn, rows, AlarmAttempt.independentCallKeysIn(AlarmTable.readFrom(turn)));
        } catch (AlarmTable.Damaged _) {
          // Whatever mends the alarms changes them, and so begins another sweep.
        }
      }
      next = rows.size() < ROWS_PER_TURN ? null : rows.getLast().getKey();
      hasRun = true;
      return Reply.newBuilder().setStatus(Status.OK);
    }

    private void sweep(Turn turn, List<Map.Entry<ByteString, ByteString>> rows, Set<String> alive) {
      var _ = new OutboxRows(turn).head();
      List<KeyedCall> spent = new ArrayList<>();
      for (Map.Entry<ByteString, ByteString> row : rows) {
        CallOfAlarm noted = OutboxRows.parse(CallOfAlarm.parser(), row.getValue());
        if (!alive.contains(noted.getAlarmKey())) {
          spent.add(noted.getCall());
          turn.delete(row.getKey());
        }
      }
      if (!spent.isEmpty()) {
        post(turn, spent);
      }
    }

    private void ended() {
      var loop = caller.tenancy().context().loop();
      if (!hasRun) {
        loop.after(PAUSE.toNanos(), this::enqueue);
      } else if (next != null) {
        loop.execute(() -> new Sweep(next).enqueue());
      }
    }
  }
}
