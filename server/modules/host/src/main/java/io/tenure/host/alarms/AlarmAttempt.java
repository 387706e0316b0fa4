package io.tenure.host.alarms;

import io.tenure.runtime.Arguments;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.alarms.AlarmTable;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One turn for whichever of an object's alarms is due first when that turn starts.
 *
 * <p>The turn removes the alarm, so the alarm and its effect commit together or not at all. That is
 * all there is to taking effect exactly once: a wake-up that is repeated, or that a later owner
 * gets, finds nothing due.
 */
public final class AlarmAttempt {
  /** In a stored key, this is followed by a number that rises with each attempt that throws. */
  private static final String AFTER_THROW = "#";

  private static final Pattern THROW_NUMBER = Pattern.compile(AFTER_THROW + "(\\d{1,18})$");

  /** A stored key begins with this if the calls of the alarm's turn get chained keys. */
  private static final String CHAINED = "+";

  /** Or with this, if the keys of its named calls also follow from their names. */
  private static final String NAMED = "*";

  /** An alarm rings only if it is due by the first. Retries count from the second. */
  private final LongSupplier reachedMillis;

  private final LongSupplier nowMillis;
  private final IntConsumer chosen;
  private final boolean isOnlyForInterrupted;

  private AlarmTable table;
  private AlarmTable.Entry alarm;
  private boolean isAnotherThanBefore;
  private boolean runsCode;

  /** Once an alarm is chosen, {@code chosen} hears how many others are due as well. */
  public AlarmAttempt(LeaderClock clock, IntConsumer chosen) {
    this(clock::reachedMillis, clock::estimatedMillis, chosen, /* isOnlyForInterrupted= */ false);
  }

  private AlarmAttempt(
      LongSupplier reachedMillis,
      LongSupplier nowMillis,
      IntConsumer chosen,
      boolean isOnlyForInterrupted) {
    this.reachedMillis = reachedMillis;
    this.nowMillis = nowMillis;
    this.chosen = chosen;
    this.isOnlyForInterrupted = isOnlyForInterrupted;
  }

  /** Its turn does nothing unless the first alarm that is due has a key for its calls. */
  public static AlarmAttempt onlyForInterrupted(LongSupplier nowMillis) {
    return new AlarmAttempt(nowMillis, nowMillis, _ -> {}, /* isOnlyForInterrupted= */ true);
  }

  public boolean isOnlyForInterrupted() {
    return isOnlyForInterrupted;
  }

  /**
   * Chooses the alarm, and returns false if none is due.
   *
   * @throws TurnState.NotLoaded if the object's alarms have to be fetched first
   */
  public boolean choose(TurnState state) {
    table = AlarmTable.readFrom(state);
    List<AlarmTable.Entry> due = table.dueAt(reachedMillis.getAsLong());

    if (due.isEmpty() || (isOnlyForInterrupted && due.getFirst().callKey().isEmpty())) {
      return false;
    }
    if (alarm == null) {
      chosen.accept(due.size() - 1);
    }
    isAnotherThanBefore = !due.getFirst().equals(alarm);
    alarm = due.getFirst();
    return true;
  }

  /** The time of the first alarm that is due by another clock, if this turn has found one. */
  public OptionalLong firstDueAt(long otherMillis) {
    return table == null
        ? OptionalLong.empty()
        : table.dueAt(otherMillis).stream().mapToLong(AlarmTable.Entry::nextMillis).findFirst();
  }

  /** Another turn may come between two attempts, and change which alarm is first. */
  public boolean isAnotherThanBefore() {
    return isAnotherThanBefore;
  }

  public Arguments arguments() {
    return alarm.arguments();
  }

  /** It is the same in every attempt, and empty until the alarm's turn makes a plain call. */
  public String callKey() {
    return independentCallKey().split(AFTER_THROW, -1)[0];
  }

  /** It changes with each attempt that throws, unless a named call may have been applied. */
  public String independentCallKey() {
    return independentCallKeyOf(alarm);
  }

  /** Those of the alarms whose turns have begun to call. */
  public static Set<String> independentCallKeysIn(AlarmTable table) {
    return table.dueAt(Long.MAX_VALUE).stream()
        .filter(it -> !it.callKey().isEmpty())
        .map(AlarmAttempt::independentCallKeyOf)
        .collect(Collectors.toSet());
  }

  private static String independentCallKeyOf(AlarmTable.Entry alarm) {
    return alarm.callKey().substring(hasChainedKeys(alarm) ? 1 : 0);
  }

  public boolean hasChainedKeys() {
    return hasChainedKeys(alarm);
  }

  private static boolean hasChainedKeys(AlarmTable.Entry alarm) {
    return alarm.callKey().startsWith(CHAINED) || alarm.callKey().startsWith(NAMED);
  }

  /** False if a release without named calls has given the alarm its key. */
  public boolean hasNamedKeys() {
    return alarm.callKey().isEmpty() || alarm.callKey().startsWith(NAMED);
  }

  public String name() {
    return alarm.name();
  }

  /** Gives the alarm a key, and leaves it due. */
  public void keyIn(TurnState turn, String callKey) {
    setKey(callKey);
    table.withFirstReplacedBy(alarm).writeTo(turn);
  }

  private void setKey(String key) {
    alarm = alarm.withCallKey(NAMED + key);
  }

  /**
   * An attempt that is refused, as in a quarantine, has not thrown, and so keeps the alarm's key.
   */
  public void setRunsCode(boolean runs) {
    runsCode = runs;
  }

  public boolean runsCode() {
    return runsCode;
  }

  /** Comes before the object's code, which may set the same alarm again. */
  public void removeIn(TurnState turn) {
    table.without(alarm.name()).writeTo(turn);
  }

  /**
   * Takes the place of a turn that the host would not run. The other alarms that are due would fare
   * alike.
   */
  public void holdBackIn(TurnState turn) {
    long now = nowMillis.getAsLong();
    table.withHeldBack(it -> it.equals(alarm) || it.nextMillis() <= now, now).writeTo(turn);
  }

  /** Takes the place of the writes of a turn whose call has timed out. */
  public void awaitCalleeIn(TurnState turn, double jitter) {
    alarm = alarm.retriedAfterTimeout(nowMillis.getAsLong(), jitter);
    table.with(alarm).writeTo(turn);
  }

  /** Takes the place of the writes of a turn that failed in any other way. */
  public void postponeIn(TurnState turn, double jitter, boolean renewsKey) {
    alarm = alarm.retried(nowMillis.getAsLong(), jitter);
    if (renewsKey && !callKey().isEmpty()) {
      // Setting the alarm again keeps its key, but counts its failures afresh.
      long number = Math.max(alarm.failures(), lastThrowNumber() + 1);
      setKey(callKey() + AFTER_THROW + number);
    }
    table.with(alarm).writeTo(turn);
  }

  private long lastThrowNumber() {
    Matcher number = THROW_NUMBER.matcher(alarm.callKey());
    return number.find() ? Long.parseLong(number.group(1)) : 0;
  }
}
