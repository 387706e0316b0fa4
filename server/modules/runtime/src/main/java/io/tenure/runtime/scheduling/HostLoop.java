package io.tenure.runtime.scheduling;

import io.tenure.loop.CarriedLoop;
import io.tenure.loop.LoopPool;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnTask;
import io.tenure.runtime.Turns;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One of a host's loops, which runs turns as well as the host's own tasks.
 *
 * <p>Nearly every turn takes microseconds, so those that are waiting run right here, in a row. When
 * one is slow, the pool gives its other loops another thread. When one does not come back, the
 * {@link Watchdog} leaves it the thread, and this loop goes on without it.
 *
 * <p>What a task throws is a bug in the host, and goes to the uncaught exception handler.
 */
public final class HostLoop extends CarriedLoop implements Turns {
  public static final Duration DEFAULT_TURN_LIMIT = Duration.ofSeconds(5);

  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);
  private static final int TURNS_UNTIL_WARM = 10_000;

  private final Rows rows = new Rows(this, this::executeNext, new RowRunner());
  private final Watchdog watchdog;
  private final SideLanes lanes;
  private final CostlyMethods costly =
      new CostlyMethods(this, this::executeNext, this::runDeferred);

  /** The turn on the loop's thread. Whoever takes it out of here carries the loop on. */
  private final AtomicReference<TurnExecution> inline = new AtomicReference<>();

  /** Tells the watchdog once for many turns that it must not sleep. */
  private volatile boolean isRunningTurns;

  /** Set while a turn is being finished. One that it asks for then is its object's next. */
  private boolean isFinishing;

  private TurnExecution sequel;
  private long finishedTurns;

  public HostLoop(String threadName) {
    this(threadName, DEFAULT_TURN_LIMIT);
  }

  /** Starts the loop, on a thread of its own. */
  public HostLoop(String threadName, Duration turnLimit) {
    this(
        HostLoops.newPool(threadName, 1, Runnable::run),
        threadName,
        turnLimit,
        SideLimits.LARGEST,
        new WatchdogThread(threadName + "-watchdog"));
  }

  HostLoop(
      LoopPool pool,
      String name,
      Duration turnLimit,
      SideLimits limits,
      WatchdogThread watchdogThread) {
    super(pool);
    watchdog = new Watchdog(watchdogThread, turnLimit, new Watched());
    var sideThreads = new SideThreads(name + "-side", watchdog, this::endedAside);
    lanes = new SideLanes(this, limits, sideThreads::run, rows::add);
    watchdog.start();
    joinTeam();
    start(/* sockets= */ null);
  }

  /** Any thread may call this. */
  @Override
  public void run(TurnTask task) {
    if (!isOn(Thread.currentThread())) {
      execute(() -> run(task));
    } else if (isFinishing && sequel == null) {
      sequel = new TurnExecution(task);
    } else {
      rows.add(new TurnExecution(task));
    }
  }

  @Override
  public boolean isCold() {
    return finishedTurns < TURNS_UNTIL_WARM;
  }

  @Override
  public long finishedTurns() {
    return finishedTurns;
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
    watchdog.close();
    closeWithin(CLOSE_PATIENCE.toNanos());
  }

  private void beginTurns() {
    isRunningTurns = true;
    watchdog.wake();
  }

  private void runDeferred(TurnExecution turn) {
    beginTurns();
    queue(lanes.divert(turn) ? null : runHere(turn, nanoTime()));
    isRunningTurns = false;
  }

  /** A turn that has a queue of its own to wait in need not wait for the loop's tasks first. */
  private void queue(TurnExecution turn) {
    if (turn != null && !lanes.divert(turn) && !costly.defer(turn)) {
      rows.add(turn);
    }
  }

  /** Returns the turn that its end has asked for, or null. */
  private TurnExecution runHere(TurnExecution turn, long startedNanos) {
    turn.assignToThisThread();
    inline.setRelease(turn);
    Outcome outcome = turn.runCode(startedNanos);
    if (!inline.compareAndSet(turn, null)) {
      endedAside(turn, turn.end(outcome));
      throw new ThreadReplaced();
    }
    long endedNanos = nanoTime();
    long ranNanos = endedNanos - startedNanos;
    isFinishing = true;
    try {
      costly.ran(turn, ranNanos);
      turn.finish(outcome, ranNanos, endedNanos);
    } catch (Throwable bug) {
      report(bug);
    }
    return takeSequel(outcome);
  }

  private TurnExecution takeSequel(Outcome outcome) {
    isFinishing = false;
    finishedTurns++;
    TurnExecution next = sequel;
    if (next != null) {
      sequel = null;
      next.keepsPlace = CALLED_OFF.equals(outcome);
    }
    return next;
  }

  /** News of side threads goes first, or a late loop would start only two turns in each pass. */
  private void endedAside(TurnExecution turn, Outcome outcome) {
    executeFirst(
        () -> {
          isFinishing = true;
          runTask(() -> lanes.ended(turn, outcome));
          queue(takeSequel(outcome));
        });
  }

  /** The first task of a thread that has taken the place of one that a turn has kept. */
  private void carryOnWithout(TurnExecution turn, boolean stalled) {
    isRunningTurns = false;
    lanes.adopt(turn, stalled);
    costly.resume();
    rows.resume();
  }

  private final class RowRunner implements Rows.Runner {
    @Override
    public void setRunning(boolean isRunning) {
      if (isRunning) {
        beginTurns();
      } else {
        isRunningTurns = false;
      }
    }

    @Override
    public long runSlice(TurnExecution first, long beganNanos) {
      TurnExecution next = first;
      long nowNanos = beganNanos;
      do {
        next = lanes.divert(next) || costly.defer(next) ? null : runHere(next, nowNanos);
        nowNanos = nanoTime();
      } while (next != null && nowNanos - beganNanos < Rows.SLICE_NANOS);
      if (next != null) {
        rows.addLeftOver(next);
      }
      return nowNanos;
    }
  }

  private final class Watched implements Watchdog.Watched {
    @Override
    public boolean isRunningTurns() {
      return isRunningTurns;
    }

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
      replaceThread(() -> carryOnWithout(turn, stalled));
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
