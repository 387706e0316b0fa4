package io.tenure.runtime;

import io.tenure.runtime.binding.UserMethod;
import java.lang.reflect.Method;
import java.util.concurrent.ScheduledExecutorService;

/** An object of a class that {@linkplain io.tenure.api.KeepsInstance keeps its instance}. */
final class KeptJavaObject extends JavaObject {
  private final TurnScheduler scheduler;

  KeptJavaObject(UserType type, String object) {
    super(type, object);
    this.scheduler = new TurnScheduler(this, type.environment().elapsedNanos());
  }

  /** What a {@link ObjectType#TIMER} turn runs, in place of a method of the user's class. */
  static UserMethod timerMethod(String typeName) {
    try {
      Method timer = KeptJavaObject.class.getDeclaredMethod("timer");
      return new UserMethod(typeName, KeptJavaObject.class, timer, ObjectType.TIMER);
    } catch (NoSuchMethodException e) {
      throw new AssertionError(e);
    }
  }

  void timer() throws Throwable {
    scheduler.runFirstDue();
  }

  @Override
  public Outcome run(String methodName, Arguments arguments, TurnState turnState) {
    scheduler.timers.beginTurn(methodName, arguments, type().method(methodName).readOnly());
    Outcome outcome = super.run(methodName, arguments, turnState);
    if (outcome instanceof Outcome.Returned) {
      scheduler.timers.endTurn();
    }
    return outcome;
  }

  @Override
  Object receiverOf(String methodName) {
    return methodName.equals(ObjectType.TIMER) ? this : super.receiverOf(methodName);
  }

  @Override
  public long nextTimerNanos() {
    return scheduler.timers.nextNanos();
  }

  @Override
  public long timerClockNanos() {
    return scheduler.timers.nowNanos();
  }

  @Override
  public ScheduledExecutorService turnScheduler() {
    return scheduler;
  }
}
