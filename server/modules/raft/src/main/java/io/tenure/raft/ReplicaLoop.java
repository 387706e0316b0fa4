package io.tenure.raft;

import io.tenure.loop.CpuLoad;
import io.tenure.loop.Drain;
import io.tenure.loop.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * One replica's part of the Raft loop, which all of a node's replicas share. No task may wait for a
 * disk there. So a replica takes such work {@linkplain #aside aside}, and only it waits.
 */
public final class ReplicaLoop implements Loop {
  private static final int TASKS_PER_TURN = 16;

  private final Loop shared;
  private final Executor background;
  private final Drain drain;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** The background thread has this to itself while the replica is away. */
  private final Queue<Runnable> workAside = new ArrayDeque<>();

  private boolean isAway;
  private volatile boolean isClosed;

  ReplicaLoop(Loop shared, Executor background) {
    this.shared = shared;
    this.background = background;
    this.drain = new Drain(shared, this::runSome);
  }

  /**
   * Has another thread do the work as soon as the present task ends. None of this replica's tasks
   * runs meanwhile, so the work may use all that they may. Only they and such work call this.
   */
  void aside(Runnable work) {
    workAside.add(work);
  }

  /** Any thread may call this. */
  void executeAside(Runnable work) {
    execute(() -> aside(work));
  }

  /** If so, a task that could go on should end. */
  boolean hasWorkAside() {
    return !workAside.isEmpty();
  }

  void close() {
    isClosed = true;
    tasks.clear();
    workAside.clear();
  }

  @Override
  public void execute(Runnable task) {
    if (!isClosed) {
      tasks.add(task);
      drain.schedule();
    }
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    shared.after(delayNanos, () -> execute(task));
  }

  @Override
  public void nextTick(long periodNanos, Runnable task) {
    shared.nextTick(periodNanos, () -> execute(task));
  }

  @Override
  public long nanoTime() {
    return shared.nanoTime();
  }

  @Override
  public long wallMillis() {
    return shared.wallMillis();
  }

  @Override
  public CpuLoad cpuLoad() {
    return shared.cpuLoad();
  }

  private boolean runSome() {
    Runnable task;
    for (int i = 0;
        i < TASKS_PER_TURN && !isAway && !isClosed && (task = tasks.poll()) != null;
        i++) {
      perform(task);
      if (hasWorkAside()) {
        isAway = true;
        background.execute(this::runAside);
      }
    }
    return !isAway && !isClosed && !tasks.isEmpty();
  }

  private void runAside() {
    for (Runnable work = workAside.poll(); work != null; work = workAside.poll()) {
      perform(work);
    }
    shared.execute(
        () -> {
          isAway = false;
          drain.schedule();
        });
  }

  private static void perform(Runnable task) {
    try {
      task.run();
    } catch (Throwable thrown) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, thrown);
    }
  }
}
