package io.tenure.loop;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in the order given. State that only its tasks touch needs no lock.
 *
 * <p>A loop works in passes. A pass takes in what has arrived, runs it, and then runs what was left
 * for its {@linkplain #atEndOfPass end}.
 */
public interface Loop extends Executor {
  /** Monotonic time. Only differences mean anything, and only within one process. */
  long nanoTime();

  /**
   * {@link #nanoTime} as it was when this pass began, at the price of reading a field. It is never
   * ahead, but a process can be frozen within a pass. So it may start a lease, and must never show
   * that one still lasts. Only the loop's own tasks may ask.
   */
  default long passNanos() {
    return nanoTime();
  }

  /** Wall-clock time, which may be wrong and may jump. No promise rests on it. */
  long wallMillis();

  /** Only the choice between waiting for company and spending CPU may depend on this. */
  default CpuLoad cpuLoad() {
    return CpuLoad.MODERATE;
  }

  /** Runs the task after those already waiting. Any thread may call this. */
  @Override
  void execute(Runnable task);

  /** Runs the task ahead of those that are waiting, if this loop can. Any thread may call this. */
  default void executeFirst(Runnable task) {
    execute(task);
  }

  /**
   * Runs the next slice of a long piece of work, after the tasks that are waiting, and in a later
   * pass. A loop whose timers go ahead of waiting tasks has to override this. Only the loop's own
   * tasks may call it.
   */
  default void executeAfterOthers(Runnable slice) {
    after(0, slice);
  }

  /**
   * Runs the task once the work that is waiting has been done, and before the loop sleeps. Only the
   * loop's own tasks may call this. Most use an {@link EndOfPass}, which asks once for each pass.
   */
  default void atEndOfPass(Runnable task) {
    execute(task);
  }

  /** Runs the task no sooner than the delay. There is no cancelling: a task checks for itself. */
  void after(long delayNanos, Runnable task);

  /** The same for a timer of an object's code. In a user's test, only the test moves its time. */
  default void afterTimersDelay(long delayNanos, Runnable task) {
    after(Math.max(0, delayNanos), task);
  }

  /**
   * Runs periodic work again after about its period. A real loop may run it up to a tenth early, so
   * that it coincides with other such work: see {@link TimerCoalescing}.
   */
  default void nextTick(long periodNanos, Runnable task) {
    after(periodNanos, task);
  }

  /** Runs the task for as long as the loop lives, with about this pause between runs. */
  default void every(Duration pause, Runnable task) {
    nextTick(
        pause.toNanos(),
        () -> {
          every(pause, task);
          task.run();
        });
  }
}
