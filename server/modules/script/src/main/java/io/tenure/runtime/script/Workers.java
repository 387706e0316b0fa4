package io.tenure.runtime.script;

import io.tenure.loop.CpuLoad;
import io.tenure.loop.Loop;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.scheduling.TurnThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes that run one bundle's turns. A turn has one to itself, and a spare is kept ready,
 * so that a turn which never ends holds up no other. Any thread may use this.
 */
final class Workers {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  /** Each of a host's loops may be in a turn, and these many more may be slow. */
  static final int MOST_FOR_A_METHOD = Runtime.getRuntime().availableProcessors() + 12;

  private static final int MOST = 2 * MOST_FOR_A_METHOD;
  private static final int KEPT_IDLE = 2;
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);

  /** This wait does not count towards a turn's time limit. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /**
   * A process inherits the priority of the thread that starts it, as a thread does, and that of a
   * slow turn's thread has been lowered. So all starts descend from this thread.
   */
  static final Executor STARTER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("node-starter").daemon().factory());

  /** The turns of one method that have a worker or wait for one, and the workers that they have. */
  private static final class Users {
    final List<Worker> workers = new ArrayList<>();
    int turns;

    /** Its latest turn was slow, and cost the host a process. */
    boolean hasSpentWorker;
  }

  private final Map<Loop, UpcomingCalls> upcoming = new ConcurrentHashMap<>();
  private final NodeProgram program;
  private final Supplier<CpuLoad> cpuLoad;

  /** The first has run the latest turn, and so has the warmest caches. */
  private final ArrayDeque<Worker> idle = new ArrayDeque<>();

  private final Map<String, Users> usersByMethod = new HashMap<>();
  private int busy;
  private int starting;
  private int waiting;
  private boolean isRetired;
  private boolean isTrimDue;

  Workers(NodeProgram program) {
    this(program, CpuLoad::current);
  }

  Workers(NodeProgram program, Supplier<CpuLoad> cpuLoad) {
    this.program = program;
    this.cpuLoad = cpuLoad;
  }

  UpcomingCalls upcomingOn(Loop loop) {
    return upcoming.computeIfAbsent(loop, _ -> new UpcomingCalls());
  }

  void startFirst() {
    STARTER.execute(() -> {});
    addIdle(program.start("turns"));
  }

  /**
   * Takes a worker for this thread's turn, whose limits then apply to it. Returns null if none is
   * to be had just now.
   *
   * @param preferred is taken if it is idle. It may be null
   */
  Worker take(String method, Worker preferred) {
    Worker worker = reserve(method, preferred);
    if (worker != null) {
      worker.beginTurn();
    }
    return worker;
  }

  /** Takes a worker out of the pool. Returns null if none is to be had just now. */
  synchronized Worker takeForGood() {
    Worker worker = awaitIdle(new Users());
    startSpares(1);
    return worker;
  }

  void giveBack(String method, Worker worker) {
    worker.endTurn();
    release(method, worker, /* isToBlame= */ true);
  }

  /** Any call of a batch may have been the slow one, so the method that led it is not held back. */
  void giveBackFromBatch(String method, Worker worker) {
    worker.endTurn();
    release(method, worker, /* isToBlame= */ false);
  }

  private synchronized Worker reserve(String method, Worker preferred) {
    Users users = usersByMethod.computeIfAbsent(method, _ -> new Users());
    if (users.turns >= MOST_FOR_A_METHOD) {
      return null;
    }
    users.turns++;
    Worker worker =
        preferred != null && preferred.isUsable() && idle.remove(preferred)
            ? preferred
            : awaitIdle(users);
    if (worker == null) {
      users.turns--;
      return null;
    }
    users.workers.add(worker);
    busy++;
    startSpares(1);
    return worker;
  }

  private synchronized void release(String method, Worker worker, boolean isToBlame) {
    Users users = usersByMethod.get(method);
    users.turns--;
    users.workers.remove(worker);
    busy--;
    boolean isSpent = worker.isSlow() && !worker.isUsable();
    if (isToBlame) {
      users.hasSpentWorker = isSpent;
    }
    if (worker.isUsable()) {
      addIdle(worker);
    } else {
      worker.close();
      startSpares(isSpent ? KEPT_IDLE : 1);
    }
  }

  synchronized void retire() {
    isRetired = true;
    idle.forEach(Worker::close);
    idle.clear();
  }

  private Worker awaitIdle(Users users) {
    Worker worker = pollUsable(users);
    long endNanos = worker == null ? System.nanoTime() + LONGEST_WAIT.toNanos() : 0;
    waiting++;
    setAwaitingHost(true);
    try {
      while (worker == null && endNanos - System.nanoTime() > 0) {
        startSpares(1);
        TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
        worker = pollUsable(users);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      waiting--;
      setAwaitingHost(false);
    }
    return worker;
  }

  static void setAwaitingHost(boolean isAwaiting) {
    if (Thread.currentThread() instanceof TurnThread thread) {
      thread.setAwaitingHost(isAwaiting);
    }
  }

  /**
   * A method that has a slow turn, or has just spent a worker, leaves the last idle worker to the
   * others, and waits for a new one.
   */
  private Worker pollUsable(Users users) {
    while (!idle.isEmpty() && !idle.getFirst().isUsable()) {
      idle.removeFirst().close();
    }
    boolean mustLeaveIt =
        idle.size() == 1
            && (users.hasSpentWorker
                || (!users.workers.isEmpty() && users.workers.stream().anyMatch(Worker::isSlow)));
    return mustLeaveIt ? null : idle.pollFirst();
  }

  /**
   * A start takes about 300 ms of CPU. On full cores that makes further turns slow, and each of
   * those would ask for a process of its own. See journal/late-hosts.md.
   */
  private void startSpares(int spares) {
    int mostStarting = cpuLoad.get() == CpuLoad.FULL ? 1 : MOST;
    while (starting < mostStarting
        && idle.size() + starting < waiting + spares
        && busy + idle.size() + starting < MOST) {
      starting++;
      STARTER.execute(() -> Thread.ofPlatform().name("node-start").daemon().start(this::startOne));
    }
  }

  private void startOne() {
    Worker worker = null;
    try {
      worker = program.start("turns");
    } catch (ApplicationException e) {
      LOG.warn("Cannot start a further worker: {}", e.getMessage());
    } finally {
      started(worker);
    }
  }

  private synchronized void started(Worker worker) {
    starting--;
    if (worker != null) {
      // It goes last, since its code has not been compiled yet.
      idle.addLast(worker);
      becameIdle(worker);
    }
  }

  private synchronized void addIdle(Worker worker) {
    idle.addFirst(worker);
    becameIdle(worker);
  }

  private void becameIdle(Worker worker) {
    worker.idleSinceNanos = System.nanoTime();
    if (waiting > 0) {
      notifyAll();
    }
    scheduleTrim();
  }

  private boolean hasSurplus() {
    return idle.size() > (isRetired ? 0 : KEPT_IDLE);
  }

  private void scheduleTrim() {
    if (!isTrimDue && hasSurplus()) {
      isTrimDue = true;
      CompletableFuture.delayedExecutor(IDLE_LIMIT.toMillis(), TimeUnit.MILLISECONDS, STARTER)
          .execute(this::trim);
    }
  }

  private synchronized void trim() {
    isTrimDue = false;
    while (hasSurplus()
        && System.nanoTime() - idle.getLast().idleSinceNanos >= IDLE_LIMIT.toNanos()) {
      idle.removeLast().close();
    }
    scheduleTrim();
  }
}
