package io.tenure.loop;

/** The sockets of one loop. Only the thread that carries the loop uses this, unless stated. */
public interface Poller {
  /** What a thread that waits for sockets needs to know. */
  interface Sleep {
    /** Asked again after the last moment at which {@link #wake} could have had no effect. */
    boolean mayGoOn();

    long deadlineNanos();
  }

  /** Serves the sockets that are ready, and returns their number. */
  int pollNow();

  /** The same, but first waits until one is ready, here or in a poller that this one watches. */
  int poll(Sleep sleep);

  /** Ends the wait in {@link #poll}. Any thread may call this. */
  void wake();

  /** For how long the last poll served sockets, without its wait. */
  long servedNanos();

  /** How long these sockets may be left unread, for the sake of reading several at once. */
  long patienceNanos();

  /**
   * Whether these are clients' sockets. They set the pace of their thread, whose timers and tasks
   * may then wait for a poll that is about to happen anyway.
   */
  boolean servesClients();

  /** Whether it can watch, and be watched by, other pollers. If not, it needs its own thread. */
  boolean canShareThread();

  /** From now on the other's ready sockets end this one's wait too. */
  void watch(Poller other);

  /** Undoes {@link #watch} for all others. */
  void watchNone();

  /** For a poller that is watched: whether its watcher has found it ready since the last call. */
  boolean takeReadiness();

  /** When its own next timer is due, or else {@code latestNanos}. */
  long deadlineNanos(long latestNanos);

  /** Gives its loop a task for each of its own timers that is due. */
  void queueDueTimers();
}
