package io.tenure.loop;

/** The sockets of one loop. Only the thread that carries the loop uses this, unless stated. */
public interface Poller {
  /** Serves the sockets that are ready, and returns their number. */
  int pollNow();

  /** For how long the last poll served sockets. */
  long servedNanos();

  /** A watch that this poller can join. */
  Watch newWatch();

  /**
   * Whether a watch can serve several pollers of this kind. If not, the loop needs a pool to
   * itself, and its watch serves the sockets between its turns.
   */
  boolean canShareWatch();

  /** The watch runs {@code onReady} once a socket is ready, and then not until {@link #rearm}. */
  void join(Watch watch, Runnable onReady);

  void rearm();

  /** Any thread may call this. */
  void leaveWatch();

  /** When its own next timer is due, or else {@code latestNanos}. */
  long deadlineNanos(long latestNanos);

  /** Gives its loop a task for each of its own timers that is due. */
  void queueDueTimers();
}
