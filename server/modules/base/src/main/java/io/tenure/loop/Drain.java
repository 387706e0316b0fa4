package io.tenure.loop;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Has a loop empty a queue that other threads fill: with one wake-up for all that is waiting, and a
 * part at a time, so that the loop's other tasks get their turns.
 */
public final class Drain {
  private final Executor loop;
  private final BooleanSupplier takeSome;
  private final AtomicBoolean scheduled = new AtomicBoolean();

  /** {@code takeSome} runs on the loop, and returns whether more is waiting. */
  public Drain(Executor loop, BooleanSupplier takeSome) {
    this.loop = loop;
    this.takeSome = takeSome;
  }

  /** Any thread may call this, after it has added to the queue. */
  public void schedule() {
    if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
      loop.execute(this::run);
    }
  }

  private void run() {
    scheduled.set(false);
    if (takeSome.getAsBoolean()) {
      schedule();
    }
  }
}
