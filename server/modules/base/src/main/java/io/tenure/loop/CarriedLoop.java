package io.tenure.loop;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * A real loop. It has no thread of its own: whichever {@link Carrier} of its {@link LoopPool} is
 * free gives it a turn. Tasks run one at a time and each sees what the earlier ones did, but they
 * must not rely on <em>which</em> thread they are on, and must never wait for another loop of the
 * pool.
 *
 * <p>What a task throws goes to the thread's uncaught exception handler, and the loop carries on.
 * The queue has no bound: whoever feeds it keeps count.
 */
public class CarriedLoop implements SystemLoop, AutoCloseable {
  /** Ends a thread that has lost its loop to another, without touching any of its state. */
  public static final class ThreadReplaced extends Error {
    public ThreadReplaced() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** A turn ends after this. */
  private static final long TURN_NANOS = 1_000_000;

  /** Answering takes longer than reading, and a loop must not read more than it answers. */
  private static final int TURN_PER_POLL = 4;

  private final LoopPool pool;
  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(256);
  private final Queue<Runnable> lastTasks = new ArrayDeque<>();
  private final Timers timers = new Timers();
  private volatile boolean isClosed;

  /** If not null, it goes before the waiting tasks. */
  private Runnable nextTask;

  /** Not null if a thread has been lost in a task. It goes before everything else. */
  private Runnable rescue;

  /** Null for a loop without sockets. */
  private Polling polling;

  /** Set while the loop waits for a turn, or has one. Whoever sets it offers it to the pool. */
  private final AtomicBoolean isTaken = new AtomicBoolean();

  private final CountDownLatch dropped = new CountDownLatch(1);

  /** Null between turns. */
  private volatile Carrier carrier;

  /** When it next needs a turn. This is known only while it is not taken. */
  private volatile long dueNanos = Deadlines.far(System.nanoTime());

  volatile long readySinceNanos;

  volatile boolean isPassedByCommits;
  volatile boolean isInTeam;

  /** A loop whose last turn was long neither goes first nor waits with its team. */
  volatile boolean wasBrief;

  private boolean givesWay;

  /** The subclass must call {@link #start} once it is built. */
  protected CarriedLoop(LoopPool pool) {
    this.pool = pool;
  }

  /** The poller is null for a loop without sockets. */
  protected final void start(Poller sockets) {
    polling = sockets == null ? null : new Polling(sockets, nanoTime());
    pool.add(this, sockets);
    offerUnlessTaken();
  }

  @Override
  public final long passNanos() {
    Carrier present = carrier;
    return present == null ? nanoTime() : present.passNanos();
  }

  @Override
  public final void execute(Runnable task) {
    if (!isClosed) {
      tasks.add(task);
      offerUnlessTaken();
    }
  }

  @Override
  public final void executeFirst(Runnable task) {
    after(0, task);
  }

  /**
   * A timer would go ahead of each waiting task, and a plain task would keep the sockets unread.
   */
  @Override
  public final void executeAfterOthers(Runnable slice) {
    atEndOfPass(() -> execute(slice));
  }

  /** Any thread may call this. A timer that is due goes ahead of the waiting tasks. */
  @Override
  public final void after(long delayNanos, Runnable task) {
    if (!isClosed) {
      timers.add(nanoTime(), delayNanos, task);
      offerUnlessTaken();
    }
  }

  @Override
  public final void atEndOfPass(Runnable task) {
    assert isOn(Thread.currentThread()) : "only the loop's own tasks may ask";
    lastTasks.add(task);
  }

  /** Whether this thread may touch what belongs to the loop. */
  public final boolean isOn(Thread thread) {
    Carrier present = carrier;
    return present != null && present.isOn(thread);
  }

  /**
   * For a loop that has little to do each time, but that a write passes several times. It gets its
   * turns ahead of the others, for as long as they are brief. Any thread may call this.
   */
  public final void goFirst() {
    isPassedByCommits = true;
  }

  /** For a task of a loop that goes first. Its next turn waits in line, as after a long one. */
  public final void giveWay() {
    givesWay = true;
  }

  /** For the loops of a pool that all run the same code. See {@link Team}. */
  public final void joinTeam() {
    isInTeam = true;
  }

  /** Drops what is waiting, and waits for the task that is running, unless that is the caller. */
  @Override
  public void close() {
    closeWithin(Long.MAX_VALUE);
  }

  protected final void closeWithin(long patienceNanos) {
    isClosed = true;
    if (polling != null) {
      polling.poller.leaveWatch();
    }
    offerUnlessTaken();
    try {
      if (!isOn(Thread.currentThread())) {
        boolean _ = dropped.await(patienceNanos, TimeUnit.NANOSECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** For a task of the loop. Runs one more before those that wait, but after the due timers. */
  protected final void executeNext(Runnable task) {
    assert nextTask == null : "only a task's own sequel goes next";
    nextTask = task;
  }

  /**
   * For a task of a loop with sockets. Says how long it may leave them unread when it is busy.
   *
   * @param sharers how many loops share its kind of traffic evenly
   */
  protected final void pace(LongSupplier patienceNanos, int sharers, Supplier<Senders> senders) {
    polling.allowPauses(patienceNanos, sharers, senders, nanoTime());
  }

  /** For a task of a loop with sockets. Whose pace it keeps just now. */
  public final Senders senders() {
    return polling.pace().senders();
  }

  /** For a task of a loop with sockets. How long it may leave them unread just now. */
  public final long patienceNanos() {
    return polling.pace().patienceNanos();
  }

  /**
   * Takes this loop from its thread. The caller must have made sure that the thread is in a task of
   * this loop, which it will leave by {@link ThreadReplaced}.
   */
  protected final void replaceThread(Runnable firstTask) {
    Carrier lost = carrier;
    carrier = null;
    rescue = firstTask;
    pool.offer(this, nanoTime());
    pool.replace(lost);
  }

  protected static void runTask(Runnable task) {
    try {
      task.run();
    } catch (ThreadReplaced replaced) {
      throw replaced;
    } catch (Throwable bug) {
      report(bug);
    }
  }

  protected static void report(Throwable bug) {
    Thread current = Thread.currentThread();
    current.getUncaughtExceptionHandler().uncaughtException(current, bug);
  }

  final boolean hasSockets() {
    return polling != null;
  }

  /** For the pool's watch. */
  final void announceSockets() {
    polling.isAnnounced = true;
    offerUnlessTaken();
  }

  /** For the thread that has taken the pool's deadlines. A loop that is taken renews its own. */
  final void offerIfDue(long nowNanos) {
    if (isTaken.get()) {
      return;
    }
    long due = dueNanos;
    if (due - nowNanos > 0) {
      pool.deadlines.add(due);
    } else if (isTaken.compareAndSet(false, true)) {
      pool.offer(this, nowNanos);
    }
  }

  /** Reads the sockets if that is due, runs timers and tasks for a while, and ends the pass. */
  final void takeTurn(Carrier next) {
    carrier = next;
    long begunNanos = next.passNanos();
    if (rescue != null) {
      Runnable first = rescue;
      rescue = null;
      runTask(first);
    }
    long lengthNanos = TURN_NANOS;
    if (polling != null && !isClosed) {
      if (polling.pollIfDue(next.passNanos(), pool.deadlines)) {
        lengthNanos = Math.max(lengthNanos, TURN_PER_POLL * polling.poller.servedNanos());
        next.readClock();
        // What was read goes on its way first, so that other threads can begin with it.
        endPass();
      }
      polling.poller.queueDueTimers();
    }
    runSome(next, next.passNanos() + lengthNanos);
    endPass();
    if (isClosed) {
      drop();
    } else {
      long endedNanos = next.readClock();
      wasBrief = !givesWay && endedNanos - begunNanos < TURN_NANOS / 2;
      givesWay = false;
      release(endedNanos);
    }
  }

  private void offerUnlessTaken() {
    if (!isTaken.get() && isTaken.compareAndSet(false, true)) {
      pool.offer(this, nanoTime());
    }
  }

  private void runSome(Carrier clock, long untilNanos) {
    long nowNanos = clock.passNanos();
    while (!isClosed && nowNanos - untilNanos <= 0) {
      timers.admit();
      Runnable due;
      while (!isClosed && (due = timers.pollDue(nowNanos)) != null) {
        runTask(due);
      }
      Runnable task = nextTask != null ? nextTask : tasks.poll();
      nextTask = null;
      if (task == null || isClosed) {
        break;
      }
      runTask(task);
      nowNanos = clock.readClock();
    }
  }

  /** What these tasks leave for the end of the pass waits until the loop has had another turn. */
  private void endPass() {
    for (int left = lastTasks.size(); left > 0 && !isClosed; left--) {
      runTask(lastTasks.remove());
    }
  }

  private void release(long nowNanos) {
    long latestNanos = Deadlines.far(nowNanos);
    long due =
        timers.deadlineNanos(polling == null ? latestNanos : polling.deadlineNanos(latestNanos));
    if (polling == null || polling.poller.canShareWatch()) {
      carrier = null;
    }
    if (nextTask != null || !lastTasks.isEmpty() || due - nowNanos <= 0) {
      pool.offer(this, nowNanos);
      return;
    }
    dueNanos = due;
    isTaken.set(false);
    // Whoever adds work from here on finds the loop free; what was added before is seen here.
    pool.deadlines.add(due);
    boolean hasInput = polling != null && polling.isAnnounced;
    if (!tasks.isEmpty() || timers.hasUnadmitted() || hasInput || isClosed) {
      offerUnlessTaken();
    }
  }

  /** It stays taken for good. */
  private void drop() {
    tasks.clear();
    lastTasks.clear();
    timers.clear();
    nextTask = null;
    carrier = null;
    pool.remove(this);
    dropped.countDown();
  }
}
