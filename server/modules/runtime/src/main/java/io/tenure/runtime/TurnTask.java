package io.tenure.runtime;

import io.tenure.loop.Loop;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One run of an object's code, as {@link Turns} sees it. After {@link #run}, exactly one of {@link
 * #finished} and {@link #abandoned} is called, on the loop. A task that is {@link Turns#REFUSED} is
 * finished without having run.
 */
public abstract class TurnTask {
  /** For turns that are too rare to deserve a class. */
  public static TurnTask of(
      String kind,
      Ticket ticket,
      Supplier<Outcome> code,
      Consumer<Outcome> finished,
      Runnable abandoned) {
    return new TurnTask() {
      @Override
      public String kind() {
        return kind;
      }

      @Override
      public Ticket.Mode mode() {
        return ticket.mode();
      }

      @Override
      public Ticket ticket() {
        return ticket;
      }

      @Override
      public Outcome run(long nowNanos) {
        return code.get();
      }

      @Override
      public void finished(Outcome outcome, long ranNanos, long nowNanos) {
        finished.accept(outcome);
      }

      @Override
      public void abandoned() {
        abandoned.run();
      }
    };
  }

  /** Both steps at once, for a task of the loop. */
  public final void runAndFinish(Loop loop) {
    long startedNanos = loop.nanoTime();
    Outcome outcome = run(startedNanos);
    long endedNanos = loop.nanoTime();
    finished(outcome, endedNanos - startedNanos, endedNanos);
  }

  /** The type and method, so that code which is known to be slow can be kept apart. */
  public abstract String kind();

  public abstract Ticket.Mode mode();

  /** It may make an object, so only a turn that has to wait should be asked, and on the loop. */
  public abstract Ticket ticket();

  /**
   * Runs the code, on any thread.
   *
   * @param nowNanos a reading of the loop's clock, taken on this thread just before
   */
  public abstract Outcome run(long nowNanos);

  /**
   * The code is no longer running.
   *
   * @param ranNanos how long {@link #run} took, or 0 if it was not called
   * @param nowNanos a reading of the loop's clock, taken after that
   */
  public abstract void finished(Outcome outcome, long ranNanos, long nowNanos);

  /**
   * The code ran past its time limit and could not be stopped, so whatever it can reach must be
   * given up.
   */
  public abstract void abandoned();
}
