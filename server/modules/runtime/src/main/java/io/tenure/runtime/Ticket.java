package io.tenure.runtime;

/**
 * What the scheduler needs to know of a turn, should it have to wait with others of its method.
 *
 * @param habit a small number that is equal for objects that have lately behaved alike
 * @param sinceNanos when its call reached the object
 * @param calls how many calls wait for the object, this one included
 * @param mayBeRefused whether a caller waits for it that can be told to try again
 */
public record Ticket(int habit, long sinceNanos, int calls, boolean mayBeRefused, Mode mode) {
  /** For a turn of which nothing is known. It is never refused. */
  public static final Ticket PLAIN = new Ticket(0, 0, 1, false);

  /** Where a turn runs, and under which limits. */
  public enum Mode {
    /** It runs on the loop, unless its method has been slow. */
    ORDINARY,
    /** It runs beside the loop, so that it may use {@link Turns#await}. */
    WAITING,
    /**
     * The same, for Tenure's own code, which may take an hour and bounds its own memory. If its
     * kind has no thread left, it is tried for a second elsewhere, and is {@link Turns#REFUSED} if
     * it needs more.
     */
    UPKEEP,
    /** Upkeep that was refused so. It waits for a thread of its kind. */
    LONG_UPKEEP
  }

  public Ticket(int habit, long sinceNanos, int calls, boolean mayBeRefused) {
    this(habit, sinceNanos, calls, mayBeRefused, Mode.ORDINARY);
  }

  public Ticket as(Mode other) {
    return new Ticket(habit, sinceNanos, calls, mayBeRefused, other);
  }
}
