package io.tenure.runtime;

import io.tenure.runtime.binding.UserMethod;
import java.lang.reflect.Method;
import java.util.concurrent.ScheduledExecutorService;

/** An object of a class that {@linkplain io.tenure.api.KeepsInstance keeps its instance}. */
final class KeptJavaObject extends JavaObject {
  private final TurnScheduler scheduler;

  KeptJavaObject(UserType type, String object) {
    super(type, object);
    this.scheduler = new TurnScheduler(this, type.environment().clock());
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
  Object receiverOf(String methodName) {
    return methodName.equals(ObjectType.TIMER) ? this : super.receiverOf(methodName);
  }

  @Override
  public long nextTimerMillis() {
    return scheduler.nextMillis();
  }

  @Override
  public ScheduledExecutorService turnScheduler() {
    return scheduler;
  }
}
