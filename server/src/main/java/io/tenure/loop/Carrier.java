package io.tenure.loop;

import io.tenure.loop.Stopwatch.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that runs some of a pool's loops, in passes, and sleeps when none has anything to do.
 *
 * <p>A pass polls the sockets and lets their loops pass on what they have read. Then the loops
 * without sockets have their turn, and then those with sockets, again and again until all are
 * quiet. So a call that is read by one loop and served by another is answered in one pass.
 *
 * <p>Waking a thread costs more than serving a request. So busy sockets are polled only on a beat
 * (see {@link PollPace}), as a network card does with its interrupts. Between two polls the thread
 * naps. Otherwise it waits in the poller of its first loop with sockets, which watches the others.
 */
final class Carrier {
  /** A loop's turn ends after this, and the sockets are looked at about as often. */
  private static final long TURN_NANOS = 1_000_000;

  /** Answering takes longer than reading, and a loop must not read more than it answers. */
  private static final int TURN_PER_POLL = 4;

  private static final long LONGEST_SLEEP_NANOS = 1L << 40;
  private static final CarriedLoop[] NONE = {};

  private static final int AWAKE = 0;
  private static final int PARKED = 1;
  private static final int POLLING = 2;

  private final LoopPool pool;
  private final String name;
  private final AtomicInteger state = new AtomicInteger();
  private final Sleep sleep = new Sleep();
  private final PollPace pace;

  /** It runs from when a pass is due, so it also shows a thread that gets no core. */
  private final Stopwatch working = new Stopwatch();

  /** The loop that is having its turn. Whoever takes it out of here may take the others away. */
  private final AtomicReference<CarriedLoop> running = new AtomicReference<>();

  /** The latest reading. Only the thread writes it. */
  private final AtomicLong clock = new AtomicLong(System.nanoTime());

  /**
   * Those without sockets come first. It changes under the pool's lock, and is empty at the end.
   */
  private volatile CarriedLoop[] assigned = NONE;

  private volatile Thread thread;

  /** Written before {@link #state}. Whoever comes from this time on does not end the sleep. */
  private volatile long undisturbedFromNanos;

  /** Null if none of the loops has sockets. */
  private volatile Poller watcher;

  /** What the thread has last seen of {@link #assigned}. */
  private CarriedLoop[] loops = NONE;

  private int firstWithSockets;
  private boolean isClockStale;
  private Worker worker;

  /** The thread changes it, under the pool's lock. */
  final Occupancy occupancy = new Occupancy(clock.get());

  Carrier(LoopPool pool, String name) {
    this.pool = pool;
    this.name = name;
    this.pace = new PollPace(this::patienceNanos, CpuLoad::current, clock.get());
  }

  String name() {
    return name;
  }

  List<CarriedLoop> assigned() {
    return List.of(assigned);
  }

  /** For the holder of the pool's lock. */
  void assign(List<CarriedLoop> next) {
    CarriedLoop[] ordered = next.toArray(new CarriedLoop[0]);
    Arrays.sort(ordered, (a, b) -> Boolean.compare(a.poller != null, b.poller != null));
    next.forEach(loop -> loop.carrier = this);
    assigned = ordered;
    wakeAtOnce();
  }

  /** Starts a thread, which is either the first or takes the place of one that is in a task. */
  void replaceThread(Runnable firstTask) {
    thread = null;
    pool.startThread(name, () -> carry(firstTask));
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isOn(Thread asked) {
    return thread == asked;
  }

  boolean isAwake() {
    return state.get() == AWAKE;
  }

  boolean isStuck() {
    return working.isStuck();
  }

  long passNanos() {
    return isClockStale ? readClock() : clock.getPlain();
  }

  long readClock() {
    long nowNanos = System.nanoTime();
    clock.setOpaque(nowNanos);
    if (isClockStale) {
      isClockStale = false;
      working.startUnlessDue(worker, nowNanos);
    }
    return nowNanos;
  }

  /** Any thread may call this, after it has given one of the loops something to do. */
  void wake() {
    int seen = state.get();
    if (seen == POLLING || (seen == PARKED && System.nanoTime() - undisturbedFromNanos < 0)) {
      wakeAtOnce();
    }
  }

  void wakeAtOnce() {
    int seen = state.getAndSet(AWAKE);
    Poller waiting = watcher;
    if (seen == PARKED) {
      LockSupport.unpark(thread);
    } else if (seen == POLLING && waiting != null) {
      waiting.wake();
    }
  }

  /**
   * For the holder of the pool's lock. Returns the loop whose present task has taken so long, if
   * there are others, and else null. The thread then waits for that lock before it touches them.
   */
  CarriedLoop takeBlocker(long nanos) {
    CarriedLoop loop = running.get();
    return loop != null && isHeldUpFor(nanos) && running.compareAndSet(loop, null) ? loop : null;
  }

  /** Any thread may ask. */
  boolean isHeldUpFor(long nanos) {
    return assigned.length > 1
        && watcher == null
        && running.get() != null
        && System.nanoTime() - clock.getOpaque() > nanos;
  }

  /** For the thread, before any loop with sockets leaves it. */
  void stopWatching() {
    if (watcher != null) {
      watcher.watchNone();
      watcher = null;
    }
  }

  private void carry(Runnable firstTask) {
    thread = Thread.currentThread();
    worker = Worker.current();
    running.set(null);
    working.startAt(worker, readClock());
    try {
      CarriedLoop.runTask(firstTask);
      while (takeAssignment()) {
        awaitWork();
        runTurns();
        pool.review(this, clock.getPlain());
      }
      working.stop();
    } catch (CarriedLoop.ThreadReplaced _) {
      // Another thread has all of this now.
    }
  }

  /** Returns false if there is no loop left to carry. */
  @SuppressWarnings("ReferenceEquality")
  private boolean takeAssignment() {
    for (CarriedLoop loop : assigned) {
      if (loop.isClosed()) {
        pool.drop(this, loop);
      }
    }
    CarriedLoop[] next = assigned;
    if (next != loops) {
      loops = next;
      firstWithSockets = (int) Arrays.stream(next).filter(loop -> loop.poller == null).count();
      arrangePollers();
    }
    return next.length > 0;
  }

  private void arrangePollers() {
    stopWatching();
    watcher = firstWithSockets < loops.length ? loops[firstWithSockets].poller : null;
    for (int i = firstWithSockets + 1; i < loops.length; i++) {
      watcher.watch(loops[i].poller);
    }
  }

  private boolean servesClients() {
    for (int i = firstWithSockets; i < loops.length; i++) {
      if (loops[i].poller.servesClients()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether timers and tasks wait for the next poll. Where a call passes several serving threads,
   * those waits add up, and its host's batches miss each other. So there only full cores justify
   * them. See journal/one-serving-loop.md.
   */
  private boolean mayKeepWorkWaiting() {
    return servesClients() && (!pool.hasSeveralThreads() || CpuLoad.current() == CpuLoad.FULL);
  }

  private long patienceNanos() {
    boolean servesClients = servesClients();
    long leastNanos = Long.MAX_VALUE;
    for (int i = firstWithSockets; i < loops.length; i++) {
      if (loops[i].poller.servesClients() == servesClients) {
        leastNanos = Math.min(leastNanos, loops[i].poller.patienceNanos());
      }
    }
    return leastNanos;
  }

  private void awaitWork() {
    long nowNanos = readClock();
    long napNanos = watcher == null ? LONGEST_SLEEP_NANOS : pace.waitNanos(nowNanos);
    if (napNanos > 0) {
      park(nowNanos, nowNanos + napNanos);
      nowNanos = clock.getPlain();
    }
    if (watcher != null && pace.waitNanos(nowNanos) <= 0) {
      poll(nowNanos);
    }
  }

  private void park(long nowNanos, long pollNanos) {
    long slackNanos = mayKeepWorkWaiting() ? pace.taskWaitNanos() : 0;
    undisturbedFromNanos = pollNanos - slackNanos;
    state.set(PARKED);
    // Whoever adds work from here on sees the state; what was added before is seen here.
    long deadlineNanos = deadlineNanos(nowNanos, pollNanos);
    if (deadlineNanos - nowNanos > 0) {
      if (pollNanos - deadlineNanos <= slackNanos) {
        deadlineNanos = pollNanos;
      }
      beginSleep(deadlineNanos);
      Thread.interrupted(); // An interrupt left over from a task would make parking spin.
      LockSupport.parkNanos(this, deadlineNanos - nowNanos);
    } else {
      working.restart(worker, nowNanos, nowNanos);
    }
    state.set(AWAKE);
    readClock();
  }

  private void poll(long begunNanos) {
    Poller first = watcher;
    state.set(POLLING);
    // A deadline that stays the same from pass to pass spares the poller a system call.
    sleep.deadlineNanos =
        deadlineNanos(begunNanos, (begunNanos & -LONGEST_SLEEP_NANOS) + LONGEST_SLEEP_NANOS);
    int events;
    if (sleep.deadlineNanos - begunNanos > 0) {
      beginSleep(sleep.deadlineNanos);
      events = first.poll(sleep);
      state.set(AWAKE);
    } else {
      state.set(AWAKE);
      working.restart(worker, begunNanos, begunNanos);
      events = first.pollNow();
    }
    long wokeNanos = readClock() - first.servedNanos();
    for (int i = firstWithSockets; i < loops.length; i++) {
      CarriedLoop loop = loops[i];
      boolean isGuest = i > firstWithSockets;
      if (!isGuest || loop.poller.takeReadiness()) {
        // To its watcher, a whole poller was one event.
        events += isGuest ? loop.poller.pollNow() - 1 : 0;
        loop.load.usedNanos += loop.poller.servedNanos();
        if (loop.hasTasks()) {
          long polledNanos = readClock();
          loop.endPass();
          loop.load.usedNanos += readClock() - polledNanos;
        }
      }
    }
    pace.polled(wokeNanos, events);
  }

  /** Until when the thread may sleep. That is now, if there is work. */
  @SuppressWarnings("ReferenceEquality")
  private long deadlineNanos(long nowNanos, long latestNanos) {
    if (assigned != loops) {
      return nowNanos;
    }
    long deadlineNanos = latestNanos;
    for (CarriedLoop loop : loops) {
      if (loop.hasTasks() || loop.isClosed()) {
        return nowNanos;
      }
      deadlineNanos = loop.deadlineNanos(deadlineNanos);
    }
    return deadlineNanos;
  }

  private void beginSleep(long deadlineNanos) {
    working.restart(worker, clock.getPlain(), deadlineNanos);
    isClockStale = true;
  }

  private void runTurns() {
    for (int i = firstWithSockets; i < loops.length; i++) {
      loops[i].poller.queueDueTimers();
    }
    long begunNanos = readClock();
    boolean hasRun;
    do {
      hasRun = false;
      for (CarriedLoop loop : loops) {
        if (loop.hasWork(clock.getPlain())) {
          hasRun = true;
          if (!giveTurn(loop)) {
            return;
          }
        }
      }
    } while (hasRun && clock.getPlain() - begunNanos < TURN_NANOS);
  }

  /** Returns false if the other loops have been taken away meanwhile. */
  private boolean giveTurn(CarriedLoop loop) {
    long begunNanos = clock.getPlain();
    long pollNanos = loop.poller == null ? 0 : loop.poller.servedNanos();
    running.setRelease(loop);
    loop.runSome(this, begunNanos + Math.max(TURN_NANOS, TURN_PER_POLL * pollNanos));
    long tookNanos = readClock() - begunNanos;
    loop.load.usedNanos += tookNanos;
    if (running.getAndSet(null) == null) {
      pool.awaitChange();
      return false;
    }
    return true;
  }

  private final class Sleep implements Poller.Sleep {
    long deadlineNanos;

    @Override
    public boolean mayGoOn() {
      return state.get() == POLLING;
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }
  }
}
