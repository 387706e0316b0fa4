package io.tenure.runtime.script;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The processes in which one bundle's kept instances live. They come from {@link Workers} of their
 * own, so no other type's turn can hold them up or end them. Any thread may use this.
 */
final class Keepers {
  /** Up to so many instances get a process each. */
  private static final int FEW = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  /** Beyond that, a further process starts when each has so many. */
  private static final int USUAL_INSTANCES = 64;

  /** A process that holds this much gets no new instances, so that its own have room to grow. */
  private static final long FULL_BYTES = 256 << 20;

  private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);

  private static final Duration FREEING_DELAY = Duration.ofMillis(100);

  /** Longer than a neighbour's turn may compute. It does not count towards a turn's time limit. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(6);

  final class Keeper {
    final Worker worker;
    private final ReentrantLock turn = new ReentrantLock(/* fair= */ true);
    private final AtomicInteger instances = new AtomicInteger();

    /** The numbers of instances that have ended, of which the process has yet to be told. */
    private final Queue<Long> dropped = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean isCheckDue = new AtomicBoolean();
    private final AtomicBoolean isFreeingDue = new AtomicBoolean();

    /** As of the latest choice of a process. */
    private long bytes;

    private Keeper(Worker worker) {
      this.worker = worker;
      worker.dedicateToKeptInstances();
      KeptMemory.OF_THIS_HOST.watch(worker);
    }

    private boolean isFull() {
      return bytes >= FULL_BYTES;
    }

    /** Takes the process for this thread's turn. Returns false if it is not to be had. */
    boolean take() {
      Workers.setAwaitingHost(true);
      try {
        if (!turn.tryLock(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
          return false;
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return false;
      } finally {
        Workers.setAwaitingHost(false);
      }
      if (!worker.isUsable()) {
        turn.unlock();
        return false;
      }
      worker.beginTurn();
      return true;
    }

    void giveBack() {
      worker.endTurn();
      if (!worker.isUsable()) {
        worker.close();
      }
      turn.unlock();
    }

    void sendDrops() throws IOException {
      if (!dropped.isEmpty()) {
        var frame = new Frame.Builder("drop");
        for (Long number; (number = dropped.poll()) != null; ) {
          frame.add(number);
        }
        worker.send(frame);
      }
    }

    /** It waits for nothing, since a host's loop calls it. */
    void drop(long number) {
      dropped.add(number);
      if (instances.decrementAndGet() == 0 && isCheckDue.compareAndSet(false, true)) {
        CompletableFuture.delayedExecutor(
                IDLE_LIMIT.toMillis(), TimeUnit.MILLISECONDS, Workers.STARTER)
            .execute(() -> closeIfUnused(this));
      }
      if (isFreeingDue.compareAndSet(false, true)) {
        CompletableFuture.delayedExecutor(
                FREEING_DELAY.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
            .execute(this::freeEnded);
      }
    }

    /** A full process gets no new instance, so it may have no next turn to bring it the drops. */
    private void freeEnded() {
      turn.lock();
      try {
        isFreeingDue.set(false);
        if (worker.residentBytes() >= FULL_BYTES && !tryToClose(this)) {
          sendDrops();
        }
      } catch (IOException _) {
        worker.close();
      } finally {
        turn.unlock();
      }
    }
  }

  private final Workers workers;
  private final List<Keeper> all = new ArrayList<>();

  /** Those for which a process is being fetched. */
  private int coming;

  Keepers(Workers workers) {
    this.workers = workers;
  }

  /** Chooses the process for a new instance, and counts it there. Null if there is none. */
  Keeper assign() {
    Keeper chosen = chooseOrAskForAnother();
    return chosen != null ? chosen : add(workers.takeForGood());
  }

  private synchronized Keeper chooseOrAskForAnother() {
    Keeper emptiest = emptiest();
    int count = all.size() + coming;
    int enough = count < FEW ? 1 : USUAL_INSTANCES;
    if (emptiest == null
        || ((emptiest.isFull() || emptiest.instances.get() >= enough)
            && coming == 0
            && count < Workers.MOST_FOR_A_METHOD)) {
      coming++;
      return null;
    }
    emptiest.instances.incrementAndGet();
    return emptiest;
  }

  /** The worker is null if none was to be had. */
  private synchronized Keeper add(Worker worker) {
    coming--;
    if (worker != null) {
      all.add(new Keeper(worker));
    }
    Keeper emptiest = emptiest();
    if (emptiest != null) {
      emptiest.instances.incrementAndGet();
    }
    return emptiest;
  }

  private Keeper emptiest() {
    all.removeIf(keeper -> !keeper.worker.isUsable());
    all.forEach(keeper -> keeper.bytes = keeper.worker.residentBytes());
    return all.stream()
        .min(
            Comparator.<Keeper>comparingLong(it -> it.isFull() ? it.bytes : 0)
                .thenComparingInt(it -> it.instances.get()))
        .orElse(null);
  }

  private void closeIfUnused(Keeper keeper) {
    keeper.isCheckDue.set(false);
    var _ = tryToClose(keeper);
  }

  /** Returns false instead if it has an instance. */
  private synchronized boolean tryToClose(Keeper keeper) {
    if (keeper.instances.get() > 0) {
      return false;
    }
    all.remove(keeper);
    keeper.worker.close();
    return true;
  }
}
