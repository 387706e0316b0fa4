package io.tenure.runtime.scheduling;

import io.tenure.runtime.Outcome;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Threads for turns that are kept off the loop. {@link SideLanes} bounds how many are needed. */
final class SideThreads {
  private static final long LINGER_SECONDS = 2;

  private final String name;
  private final Watchdog watchdog;
  private final BiConsumer<TurnExecution, Outcome> ended;
  private final SynchronousQueue<TurnExecution> idle = new SynchronousQueue<>();

  SideThreads(String name, Watchdog watchdog, BiConsumer<TurnExecution, Outcome> ended) {
    this.name = name;
    this.watchdog = watchdog;
    this.ended = ended;
  }

  /** Only the loop calls this: a new thread inherits the priority of the one that starts it. */
  void run(TurnExecution turn) {
    if (!idle.offer(turn)) {
      new TurnThread(name, () -> work(turn)).start();
    }
  }

  private void work(TurnExecution first) {
    for (TurnExecution turn = first; turn != null; turn = next()) {
      turn.assignToThisThread();
      watchdog.watch(turn);
      long startedNanos = System.nanoTime();
      Outcome outcome = turn.runCode(startedNanos);
      turn.ranAsideFor(System.nanoTime() - startedNanos);
      ended.accept(turn, turn.end(outcome));
    }
  }

  private TurnExecution next() {
    try {
      return TurnThread.current().isSpent() ? null : idle.poll(LINGER_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      return null;
    }
  }
}
