package io.tenure.runtime.scheduling;

import io.tenure.loop.SystemLoop;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Ticket;
import io.tenure.runtime.Turns;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * One of a host's loops, which runs turns as well as the host's own tasks.
 *
 * <p>Nearly every turn takes microseconds, so it runs right here. When one does not come back, the
 * {@link Watchdog} leaves it the thread and the loop moves to a new one. Under a light load the
 * loop also shares a {@link LoopThread} with the host's other loops. Tasks therefore run one at a
 * time and each sees what the earlier ones did, but they must not rely on <em>which</em> thread
 * they are on, and must never wait for another loop. All threads are daemons.
 *
 * <p>What a task throws is a bug in the host, and goes to the uncaught exception handler.
 */
public final class HostLoop implements SystemLoop, Turns, AutoCloseable {
  public static final Duration DEFAULT_TURN_LIMIT = Duration.ofSeconds(5);

  private static final int TURNS_UNTIL_WARM = 10_000;

  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(1_024);
  private final Timers timers = new Timers();
  private final Slices slices = new Slices(this);
  private final Watchdog watchdog;
  private final SideLanes lanes;
  private final CostlyMethods costly =
      new CostlyMethods(this, task -> nextTask = task, this::runDeferred);

  /** The turn on the loop's thread. Whoever takes it out of here carries the loop on. */
  private final AtomicReference<TurnExecution> inline = new AtomicReference<>();

  /** The thread that the loop has when the host is busy. */
  final LoopThread home;

  /** The thread that runs the loop now. Only that thread changes it, between two tasks. */
  volatile LoopThread carrier;

  private volatile boolean closed;

  /** Set while a turn is being finished. One that it asks for then is its object's next. */
  private Thread finisher;

  private TurnExecution sequel;

  /** If not null, it goes before the waiting tasks. */
  private Runnable nextTask;

  private long finishedTurns;

  public HostLoop(String threadName) {
    this(threadName, DEFAULT_TURN_LIMIT);
  }

  /** Starts the loop. */
  public HostLoop(String threadName, Duration turnLimit) {
    this(threadName, turnLimit, SideLimits.LARGEST, new WatchdogThread(threadName + "-watchdog"));
  }

  HostLoop(String name, Duration turnLimit, SideLimits limits, WatchdogThread watchdogThread) {
    watchdog = new Watchdog(watchdogThread, turnLimit, new Watched());
    var sideThreads = new SideThreads(name + "-side", watchdog, this::endedAside);
    lanes = new SideLanes(this, limits, sideThreads::run, turn -> execute(() -> runSlice(turn)));
    watchdog.start();
    home = new LoopThread(name);
    carrier = home;
    home.start(this);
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
    run(kind, Ticket.PLAIN, code, finished, abandoned);
  }

  @Override
  public void run(
      String kind,
      Ticket ticket,
      Supplier<Outcome> code,
      Consumer<Outcome> finished,
      Runnable abandoned) {
    var turn = new TurnExecution(kind, ticket, code, finished, abandoned);
    if (Thread.currentThread().equals(finisher) && sequel == null) {
      sequel = turn;
    } else {
      execute(() -> runSlice(turn));
    }
  }

  @Override
  public boolean isCold() {
    return finishedTurns < TURNS_UNTIL_WARM;
  }

  @Override
  public boolean canWait() {
    return true;
  }

  @Override
  public void await(Runnable task, CompletableFuture<?> answer) {
    // Behind the waiting tasks, each of a thousand loads would take a whole pass of a busy loop.
    TurnThread.current().awaitHost(() -> executeFirst(task), answer);
  }

  /** Whether so many turns would not stop that their methods are refused. Any thread may ask. */
  public boolean isExhausted() {
    return lanes.isExhausted();
  }

  /**
   * Drops whatever is waiting, tells running turns to stop, and waits briefly for the last task.
   */
  @Override
  public void close() {
    closed = true;
    watchdog.close();
    home.close();
  }

  /** Runs the timers that are due and one task, on the carrier. Returns whether there were any. */
  boolean runSome(long nowNanos) {
    boolean hasRun = false;
    for (Runnable due = timers.pollDue(nowNanos); due != null; due = timers.pollDue(nowNanos)) {
      runTask(due);
      hasRun = true;
    }
    Runnable task = nextTask != null ? nextTask : tasks.poll();
    nextTask = null;
    if (task != null) {
      runTask(task);
    }
    return hasRun || task != null;
  }

  /** How long the carrier may sleep, as far as this loop goes. */
  long idleNanos(long nowNanos) {
    return tasks.isEmpty() && nextTask == null ? timers.nanosUntilNext(nowNanos) : 0;
  }

  static void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable bug) {
      Thread current = Thread.currentThread();
      current.getUncaughtExceptionHandler().uncaughtException(current, bug);
    }
  }

  private void wake() {
    carrier.wake();
  }

  private void runSlice(TurnExecution first) {
    runSlice(first, Slices.SHORTEST_NANOS);
  }

  private void runSlice(TurnExecution first, long lengthNanos) {
    long beganNanos = nanoTime();
    TurnExecution next = start(first, beganNanos);
    while (next != null) {
      long nowNanos = nanoTime();
      if (nowNanos - beganNanos >= lengthNanos) {
        break;
      }
      next = start(next, nowNanos);
    }
    TurnExecution later = next;
    if (later != null) {
      slices.askForAnother(nanos -> runSlice(later, nanos));
    }
  }

  /** Returns the turn that its end has asked for, or null. */
  private TurnExecution start(TurnExecution turn, long nowNanos) {
    return lanes.divert(turn) || costly.defer(turn) ? null : runHere(turn, nowNanos);
  }

  /** Returns whether this thread still has the loop. */
  private boolean runDeferred(TurnExecution turn) {
    queue(lanes.divert(turn) ? null : runHere(turn, nanoTime()));
    return !TurnThread.current().hasLostLoop();
  }

  /** A turn that has a queue of its own to wait in need not wait for the loop's tasks first. */
  private void queue(TurnExecution turn) {
    if (turn != null && !lanes.divert(turn) && !costly.defer(turn)) {
      execute(() -> runSlice(turn));
    }
  }

  private TurnExecution runHere(TurnExecution turn, long startedNanos) {
    turn.assignToThisThread();
    inline.set(turn);
    watchdog.wake();
    Outcome outcome = turn.runCode();
    if (inline.compareAndSet(turn, null)) {
      costly.ran(turn, nanoTime() - startedNanos);
      return sequelOf(outcome, () -> turn.finish(outcome));
    }
    TurnThread.current().loseLoop();
    endedAside(turn, turn.end(outcome));
    return null;
  }

  private TurnExecution sequelOf(Outcome outcome, Runnable finish) {
    finishedTurns++;
    finisher = Thread.currentThread();
    runTask(finish);
    finisher = null;
    TurnExecution next = sequel;
    sequel = null;
    if (next != null) {
      next.keepsPlace = CALLED_OFF.equals(outcome);
    }
    return next;
  }

  /** News of side threads goes first, or a late loop would start only two turns in each pass. */
  private void endedAside(TurnExecution turn, Outcome outcome) {
    executeFirst(() -> queue(sequelOf(outcome, () -> lanes.ended(turn, outcome))));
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
      turn.thread().setName(turn.thread().getName() + "-side");
      carrier.moveToNewThread(
          () -> {
            lanes.adopt(turn, stalled);
            costly.resume();
          });
      return true;
    }

    @Override
    public void foundSlow(TurnExecution turn) {
      executeFirst(() -> lanes.foundSlow(turn));
    }

    @Override
    public void abandon(TurnExecution turn) {
      executeFirst(() -> lanes.abandon(turn));
    }
  }
}
