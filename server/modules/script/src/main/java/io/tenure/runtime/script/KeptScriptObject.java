package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Timers;
import io.tenure.runtime.TurnState;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * An object whose instance stays in one worker, with its plain fields and its timers' callbacks.
 */
final class KeptScriptObject extends ScriptObject {
  private static final Outcome NO_TIMER = new Outcome.Returned(ByteString.copyFromUtf8("null"));

  /** It comes as one more input, which the worker in an earlier release's bundle passes over. */
  private static final String WATCH_FIELDS = "!";

  /** Likewise. */
  private static final String FROM_READER = "?";

  /** By the numbers that the worker has given them. */
  final Timers<Long> timers;

  private final long number = INSTANCE_NUMBERS.incrementAndGet();

  /** Null until its first turn. */
  private volatile Keepers.Keeper keeper;

  private boolean isDiscarded;

  KeptScriptObject(ScriptType type, String object) {
    super(type, object);
    this.timers = new Timers<>(type.environment().elapsedNanos(), this::noteChangeOfTimers);
  }

  @Override
  public Outcome run(String methodName, Arguments arguments, TurnState turnState) {
    if (methodName.equals(ObjectType.TIMER) && timers.firstDue() == null) {
      return NO_TIMER;
    }
    timers.beginTurn(methodName, arguments, type().method(methodName).isReadOnly());
    Outcome outcome = super.run(methodName, arguments, turnState);
    if (outcome instanceof Outcome.Returned) {
      timers.endTurn();
    }
    return outcome;
  }

  /** What a constructor has started may set a timer after the constructor has returned. */
  void setTimer(long timer, long delayMillis, boolean followsConstructor) {
    boolean isConstructors = followsConstructor || state().isConstructing();
    if (!isConstructors) {
      state().admitTimer();
    }
    timers.set(timer, TimeUnit.MILLISECONDS.toNanos(delayMillis), isConstructors);
  }

  @Override
  Outcome runOnWorker(ScriptRun run, ScriptType.Method method, Arguments arguments) {
    Frame.Builder start = startOf(method, arguments);
    Long timer = method.key().equals(ObjectType.TIMER) ? timers.firstDue() : null;
    if (timer == null) {
      ScriptArguments.addTo(start, method, arguments);
    } else {
      start.add("strict").add(timer);
    }
    start.add(name()).add(number).add(fields().inputs());
    if (state().watchesFields()) {
      start.add(WATCH_FIELDS).add("");
    }
    if (arguments.reading() == Arguments.Reading.RAW_FROM_READER) {
      start.add(FROM_READER).add("");
    }
    Keepers.Keeper own = keeper != null ? keeper : settle(type().keepers.assign());
    if (own == null || !own.take()) {
      return withoutWorker(method);
    }
    try {
      if (timer != null && !timers.fire(timer)) {
        state().limitToReadersTimer();
      }
      own.sendDrops();
      return run.runOn(own.worker, start);
    } catch (IOException _) {
      return outcomeOfDeath(own.worker, method);
    } finally {
      own.giveBack();
    }
  }

  /** Returns null if there is no keeper, or the instance is not wanted any more. */
  private synchronized Keepers.Keeper settle(Keepers.Keeper assigned) {
    if (assigned != null && isDiscarded) {
      assigned.drop(number);
      return null;
    }
    keeper = assigned;
    return assigned;
  }

  @Override
  public synchronized void discard() {
    if (!isDiscarded && keeper != null) {
      keeper.drop(number);
    }
    isDiscarded = true;
  }

  @Override
  public boolean isLost() {
    Keepers.Keeper own = keeper;
    return own != null && !own.worker.isUsable();
  }

  @Override
  public long nextTimerNanos() {
    return timers.nextNanos();
  }

  @Override
  public long timerClockNanos() {
    return timers.nowNanos();
  }
}
