package io.tenure.schedules.jvm;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.Executor;

/**
 * A virtual thread that only the {@link Scheduler} runs. The JDK has no public way to give a
 * virtual thread a scheduler, so this reaches into it. Look at each use when upgrading the JDK.
 */
final class SimulatedThread implements Executor {
  private static final Constructor<?> NEW_THREAD;
  private static final Field MAY_ENTER_MONITOR;
  private static final Method UNBLOCK;
  private static final Field STATE;
  private static final int BLOCKED;
  private static final int WAIT;
  private static final int TIMED_WAIT;

  static {
    try {
      Class<?> type = Class.forName("java.lang.VirtualThread");
      NEW_THREAD =
          type.getDeclaredConstructor(Executor.class, String.class, int.class, Runnable.class);
      NEW_THREAD.setAccessible(true);
      UNBLOCK = type.getDeclaredMethod("unblock");
      UNBLOCK.setAccessible(true);
      MAY_ENTER_MONITOR = field(type, "onWaitingList");
      STATE = field(type, "state");
      BLOCKED = field(type, "BLOCKED").getInt(null);
      WAIT = field(type, "WAIT").getInt(null);
      TIMED_WAIT = field(type, "TIMED_WAIT").getInt(null);
    } catch (ReflectiveOperationException e) {
      throw changed(e);
    }
  }

  final SimulatedProcess process;
  final Thread thread;
  private Runnable continuation;

  SimulatedThread(SimulatedProcess process, String name, Runnable task) {
    this.process = process;
    try {
      this.thread = (Thread) NEW_THREAD.newInstance(this, name, 0, task);
    } catch (ReflectiveOperationException e) {
      throw changed(e);
    }
  }

  /** The JDK calls this whenever the thread is ready to go on. */
  @Override
  public void execute(Runnable ready) {
    continuation = ready;
    Scheduler.makeRunnable(this);
  }

  void runUntilBlocked() {
    continuation.run();
  }

  /** Whether it waits to enter a {@code synchronized} block, or in {@link Object#wait}. */
  boolean isAtMonitor() {
    try {
      int state = STATE.getInt(thread);
      return state == BLOCKED || state == WAIT || state == TIMED_WAIT;
    } catch (IllegalAccessException e) {
      throw changed(e);
    }
  }

  /** The JDK leaves this to a real thread, whose timing would differ from run to run. */
  void wakeIfMonitorIsFree() {
    try {
      if (MAY_ENTER_MONITOR.getBoolean(thread)) {
        MAY_ENTER_MONITOR.setBoolean(thread, false);
        UNBLOCK.invoke(thread);
      }
    } catch (ReflectiveOperationException e) {
      throw changed(e);
    }
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static LinkageError changed(ReflectiveOperationException cause) {
    return new LinkageError("this JDK's virtual threads are not those of JDK 25", cause);
  }
}
