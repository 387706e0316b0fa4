package io.tenure.runtime;

import io.tenure.loop.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the user's code for the host's loop, so that slow or endless code holds up nobody else. */
public interface Turns {
  /** What a turn returns if it has found that it may no longer run. */
  Outcome CALLED_OFF = new Outcome.Failed("the turn was called off");

  /** The outcome of a turn that did not run, because its method is overloaded. */
  Outcome REFUSED = Outcome.notRun("its method has too many calls waiting");

  /** Runs each turn as a task of the loop, with no limit on its time. */
  static Turns unwatchedOn(Loop loop) {
    return task -> loop.execute(() -> task.runAndFinish(loop));
  }

  /**
   * Runs the task soon, but not within this call and not necessarily on the loop's thread. It may
   * be put behind others, or {@link #REFUSED}, by its ticket.
   */
  void run(TurnTask task);

  /** The same for a turn that is never refused. See {@link TurnTask} for the parameters. */
  default void run(
      String kind, Supplier<Outcome> code, Consumer<Outcome> finished, Runnable abandoned) {
    run(kind, Ticket.PLAIN, code, finished, abandoned);
  }

  default void run(
      String kind,
      Ticket ticket,
      Supplier<Outcome> code,
      Consumer<Outcome> finished,
      Runnable abandoned) {
    run(TurnTask.of(kind, ticket, code, finished, abandoned));
  }

  /** Whether so few turns have run that the JVM is probably still compiling their path. */
  default boolean isCold() {
    return false;
  }

  /** How many turns have run here, which says how cold it is. */
  default long finishedTurns() {
    return 0;
  }

  /** Whether there are threads beside the loop, on which a turn can {@link #await}. */
  default boolean canWait() {
    return false;
  }

  /**
   * Has the loop run the task, and returns once the answer is complete. It is for running code
   * whose ticket is not {@link Ticket.Mode#ORDINARY}. The wait does not count towards its time
   * limit.
   *
   * @throws TurnState.NotLoaded if the turn is stopped meanwhile
   */
  default void await(Runnable task, CompletableFuture<?> answer) {
    throw new UnsupportedOperationException("turns cannot wait here");
  }
}
