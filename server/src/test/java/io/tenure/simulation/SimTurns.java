package io.tenure.simulation;

import io.tenure.loop.Loop;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs a simulated host's turns. One that may wait gets a thread of its own, but that thread runs
 * only while the simulation's stands still, so a seed still decides everything.
 */
record SimTurns(Loop loop, LongSupplier delayNanos, LongSupplier turnNanos) implements Turns {
  @Override
  public void run(TurnTask task) {
    Supplier<Outcome> code = () -> task.run(loop.nanoTime());
    if (task.mode() == Ticket.Mode.ORDINARY) {
      loop.after(delayNanos.getAsLong(), () -> finish(code.get(), task));
    } else {
      var thread = new SideThread(code, outcome -> finish(outcome, task));
      loop.after(delayNanos.getAsLong(), () -> thread.letRun(thread::start));
    }
  }

  private void finish(Outcome outcome, TurnTask task) {
    long ranNanos = turnNanos.getAsLong();
    loop.after(ranNanos, () -> task.finished(outcome, ranNanos, loop.nanoTime()));
  }

  @Override
  public boolean canWait() {
    return true;
  }

  @Override
  public void await(Runnable task, CompletableFuture<?> answer) {
    var thread = (SideThread) Thread.currentThread();
    thread.pause(
        () -> {
          var _ = answer.thenRun(() -> loop.execute(() -> thread.letRun(thread.resumed::release)));
          loop.after(turnNanos.getAsLong(), task);
        });
  }

  private static final class SideThread extends Thread {
    /** In real time. Nothing wakes the threads of a host that has been killed. */
    private static final long PATIENCE_SECONDS = 60;

    private final Semaphore resumed = new Semaphore(0);
    private final Semaphore paused = new Semaphore(0);
    private final Supplier<Outcome> code;
    private final Consumer<Outcome> ended;
    private Runnable forSimulation;

    SideThread(Supplier<Outcome> code, Consumer<Outcome> ended) {
      super(null, null, "simulated-side", 4 << 20);
      this.code = code;
      this.ended = ended;
      setDaemon(true);
    }

    void letRun(Runnable wake) {
      wake.run();
      paused.acquireUninterruptibly();
      forSimulation.run();
    }

    @Override
    public void run() {
      try {
        Outcome outcome = code.get();
        forSimulation = () -> ended.accept(outcome);
      } catch (RuntimeException | Error e) {
        forSimulation =
            () -> {
              throw e;
            };
      }
      paused.release();
    }

    void pause(Runnable meanwhile) {
      forSimulation = meanwhile;
      paused.release();
      try {
        if (resumed.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
          return;
        }
      } catch (InterruptedException _) {
        interrupt();
      }
      throw new TurnState.NotLoaded();
    }
  }
}
