package io.tenure.loop;

/**
 * Where a pool's resting thread waits for the sockets of all its loops. One thread at a time may
 * {@link #await} or {@link #look}.
 */
public interface Watch extends AutoCloseable {
  /** What a thread that waits needs to know. */
  interface Sleep {
    /** Asked again after the last moment at which {@link #wake} could have had no effect. */
    boolean mayGoOn();

    long deadlineNanos();
  }

  /** Waits until some watched socket is ready, at most. */
  void await(Sleep sleep);

  /** Tells each loop whose sockets have become ready, including those that ended the last wait. */
  void announce();

  /** Finds ready sockets, as {@link #await} does, but without waiting. */
  void look();

  /** Ends the wait. Any thread may call this. */
  void wake();

  @Override
  void close();
}
