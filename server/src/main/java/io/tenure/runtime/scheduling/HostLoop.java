package io.tenure.runtime.scheduling;

import io.tenure.loop.Loop;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Turns;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * The host's one thread, which runs turns as well as the host's own tasks.
 *
 * <p>Nearly every turn takes microseconds, so it runs right here. When one does not come back, the
 * {@link Watchdog} leaves it the thread and the loop moves to a new one. Tasks therefore run one at
 * a time and each sees what the earlier ones did, but they must not rely on <em>which</em> thread
 * they are on. All threads are daemons.
 *
 * <p>What a task throws is a bug in the host, and goes to the uncaught exception handler.
 */
public final class HostLoop implements Loop, Turns, AutoCloseable {
  public static final Duration DEFAULT_TURN_LIMIT = Duration.ofSeconds(5);

  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);

  /**
   * Objects take turns by time, not by the call. One that got a single quick turn for each round of
   * the loop would starve whenever the rounds are long, however little it needs.
   */
  private static final long SLICE_NANOS = 250_000;

  private final String name;
  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(1_024);
  private final Timers timers = new Timers();
  private final Watchdog watchdog;
  private final SideLanes lanes;

  /** The turn on the loop's thread. Whoever takes it out of here carries the loop on. */
  private final AtomicReference<TurnExecution> inline = new AtomicReference<>();

  private final AtomicBoolean parked = new AtomicBoolean();
  private volatile TurnThread thread;
  private volatile boolean closed;

  /** Set while a turn is being finished. One that it asks for then is its object's next. */
  private Thread finisher;

  private TurnExecution sequel;

  public HostLoop(String threadName) {
    this(threadName, DEFAULT_TURN_LIMIT);
  }

  /** Starts the loop. */
  public HostLoop(String threadName, Duration turnLimit) {
    name = threadName;
    watchdog = new Watchdog(name + "-watchdog", turnLimit, new Watched());
    var sideThreads = new SideThreads(name + "-side", watchdog, this::endedAside);
    lanes = new SideLanes(this, sideThreads::run, turn -> execute(() -> runSlice(turn)));
    watchdog.start();
    startThread(() -> {});
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    if (!closed) {
      tasks.add(task);
      wake();
    }
  }

  @Override
  public void executeFirst(Runnable task) {
    after(0, task);
  }

  /** Any thread may call this. A timer that is due goes ahead of the waiting tasks. */
  @Override
  public void after(long delayNanos, Runnable task) {
    if (!closed) {
      timers.add(nanoTime(), delayNanos, task);
      wake();
    }
  }

  @Override
  public void run(
      String kind, Supplier<Outcome> code, Consumer<Outcome> finished, Runnable abandoned) {
    var turn = new TurnExecution(kind, code, finished, abandoned);
    if (Thread.currentThread().equals(finisher) && sequel == null) {
      sequel = turn;
    } else {
      execute(() -> runSlice(turn));
    }
  }

  /**
   * Drops whatever is waiting, tells running turns to stop, and waits briefly for the last task.
   */
  @Override
  public void close() {
    closed = true;
    watchdog.close();
    TurnThread last = thread;
    LockSupport.unpark(last);
    if (!Thread.currentThread().equals(last)) {
      try {
        last.join(CLOSE_PATIENCE);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void startThread(Runnable first) {
    var next = new TurnThread(name, () -> carryOn(first));
    thread = next;
    next.start();
  }

  private void carryOn(Runnable first) {
    runTask(first);
    while (!closed) {
      long now = nanoTime();
      for (Runnable due = timers.pollDue(now); due != null; due = timers.pollDue(now)) {
        runTask(due);
      }
      Runnable task = tasks.poll();
      if (task == null) {
        park();
      } else {
        runTask(task);
        if (TurnThread.current().hasLostLoop()) {
          return;
        }
      }
    }
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable bug) {
      Thread current = Thread.currentThread();
      current.getUncaughtExceptionHandler().uncaughtException(current, bug);
    }
  }

  private void park() {
    parked.set(true);
    // Whoever adds work from here on sees the flag; what was added before is seen here.
    if (tasks.isEmpty() && !closed) {
      Thread.interrupted();
      LockSupport.parkNanos(this, timers.nanosUntilNext(nanoTime()));
    }
    parked.set(false);
  }

  private void wake() {
    if (parked.get() && parked.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  private void runSlice(TurnExecution first) {
    long endNanos = nanoTime() + SLICE_NANOS;
    TurnExecution next = start(first);
    while (next != null && nanoTime() - endNanos < 0) {
      next = start(next);
    }
    TurnExecution later = next;
    if (later != null) {
      execute(() -> runSlice(later));
    }
  }

  /** Returns the turn that its end has asked for, or null. */
  private TurnExecution start(TurnExecution turn) {
    if (lanes.divert(turn)) {
      return null;
    }
    turn.assignToThisThread();
    inline.set(turn);
    watchdog.wake();
    Outcome outcome = turn.runCode();
    if (inline.compareAndSet(turn, null)) {
      return finish(turn, outcome);
    }
    TurnThread.current().loseLoop();
    endedAside(turn, turn.end(outcome));
    return null;
  }

  private TurnExecution finish(TurnExecution turn, Outcome outcome) {
    finisher = Thread.currentThread();
    runTask(() -> turn.finish(outcome));
    finisher = null;
    TurnExecution next = sequel;
    sequel = null;
    return next;
  }

  private void endedAside(TurnExecution turn, Outcome outcome) {
    execute(() -> lanes.ended(turn, outcome));
  }

  private final class Watched implements Watchdog.Watched {
    @Override
    public TurnExecution turnOnLoop() {
      return inline.get();
    }

    @Override
    public boolean leave(TurnExecution turn, boolean stalled) {
      if (!inline.compareAndSet(turn, null)) {
        return false;
      }
      turn.thread().setName(name + "-side");
      startThread(() -> lanes.adopt(turn, stalled));
      return true;
    }

    @Override
    public void foundSlow(TurnExecution turn) {
      execute(() -> lanes.foundSlow(turn));
    }

    @Override
    public void abandon(TurnExecution turn) {
      execute(() -> lanes.abandon(turn));
    }
  }
}
