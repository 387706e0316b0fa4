package io.tenure.host.alarms;

import io.tenure.runtime.Arguments;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.alarms.AlarmTable;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * One turn for whichever of an object's alarms is due first when that turn starts.
 *
 * <p>The turn removes the alarm, so the alarm and its effect commit together or not at all. That is
 * all there is to taking effect exactly once: a wake-up that is repeated, or that a later owner
 * gets, finds nothing due.
 */
public final class AlarmAttempt {
  private final LongSupplier nowMillis;
  private final IntConsumer chosen;
  private final Predicate<AlarmTable.Entry> mayRing;

  /** Not null if only the alarm with this key for its calls is to ring, whenever it is due. */
  private String onlyCallKey;

  private AlarmTable table;
  private AlarmTable.Entry alarm;
  private int pretendedNumber;

  /** Once an alarm is chosen, {@code chosen} hears how many others are due as well. */
  AlarmAttempt(LongSupplier nowMillis, IntConsumer chosen) {
    this(nowMillis, chosen, _ -> true);
  }

  /** The turn does nothing unless the first alarm that is due may ring. */
  AlarmAttempt(LongSupplier nowMillis, IntConsumer chosen, Predicate<AlarmTable.Entry> mayRing) {
    this.nowMillis = nowMillis;
    this.chosen = chosen;
    this.mayRing = mayRing;
  }

  /** An extra attempt at an alarm that has rung. If it fails, the next one is due as before. */
  public static AlarmAttempt aheadOfItsRetry(String callKey) {
    var attempt = new AlarmAttempt(() -> Long.MAX_VALUE, _ -> {}, it -> !it.callKey().isEmpty());
    attempt.onlyCallKey = callKey;
    return attempt;
  }

  /**
   * Chooses the alarm, and returns false if none is due.
   *
   * @throws TurnState.NotLoaded if the object's alarms have to be fetched first
   */
  public boolean choose(TurnState state) {
    table = AlarmTable.readFrom(state);
    List<AlarmTable.Entry> due = table.dueAt(nowMillis.getAsLong());
    if (onlyCallKey != null) {
      due = due.stream().filter(it -> it.callKey().equals(onlyCallKey)).toList();
    }
    if (due.isEmpty() || !mayRing.test(due.getFirst())) {
      return false;
    }
    if (alarm == null) {
      chosen.accept(due.size() - 1);
    }
    alarm = due.getFirst();
    return true;
  }

  /** The time of the first alarm that is due by another clock, if this turn has found one. */
  OptionalLong firstDueAt(long otherMillis) {
    return table == null
        ? OptionalLong.empty()
        : table.dueAt(otherMillis).stream().mapToLong(AlarmTable.Entry::nextMillis).findFirst();
  }

  public Arguments arguments() {
    return pretendedNumber != 0 ? alarm.arguments(pretendedNumber) : alarm.arguments();
  }

  /** It is 1 at first, and one more after each attempt that has failed. */
  public int number() {
    return alarm.failures() + 1;
  }

  /** Gives the code this number in place of the true one, or the true one again if it is 0. */
  public void pretendToBe(int number) {
    pretendedNumber = number;
  }

  public String name() {
    return alarm.name();
  }

  /** Empty if the alarm's turn has never called another object. */
  public String callKey() {
    return alarm.callKey();
  }

  /** Gives the alarm a key, and leaves it due. */
  public void keyIn(TurnState turn, String callKey) {
    table.withFirstReplacedBy(alarm.withCallKey(callKey)).writeTo(turn);
  }

  /** Comes before the object's code, which may set the same alarm again. */
  public void removeIn(TurnState turn) {
    table.without(alarm.name()).writeTo(turn);
  }

  /**
   * Takes the place of a turn that the host would not run. The other alarms that are due would fare
   * alike, except one that has begun its calls, since the refusal may be for its sake.
   */
  public void holdBackIn(TurnState turn) {
    if (onlyCallKey == null) {
      long now = nowMillis.getAsLong();
      table
          .withHeldBack(
              it -> it.equals(alarm) || (it.nextMillis() <= now && it.callKey().isEmpty()), now)
          .writeTo(turn);
    }
  }

  /** Takes the place of the writes of a turn that failed. */
  public void postponeIn(TurnState turn, double jitter) {
    if (onlyCallKey == null) {
      table.with(alarm.retried(nowMillis.getAsLong(), jitter)).writeTo(turn);
    }
  }
}
