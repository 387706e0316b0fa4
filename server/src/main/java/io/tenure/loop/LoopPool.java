package io.tenure.loop;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Runs loops on as few threads as keep up with them. A thread that serves a request now and then
 * wakes for each, with cold caches, so a moderate load is much cheaper on few.
 *
 * <p>There is one rule. A thread that is well over half busy gives half of its load to another, and
 * two threads that together have long been under half busy become one. It widens quickly and
 * narrows slowly, since only the first mistake makes anybody wait. Each thread judges itself
 * between two passes, so an idle pool does not wake for this. All threads are daemons.
 */
public final class LoopPool {
  private static final long REVIEW_NANOS = Duration.ofMillis(100).toNanos();
  private static final double SPLIT_AT_ONCE_ABOVE = 0.85;
  private static final double SPLIT_ABOVE = 0.6;
  private static final int BUSY_REVIEWS = 3;
  private static final double MERGE_BELOW = 0.5;
  private static final long CALM_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long BLOCKED_NANOS = Duration.ofMillis(5).toNanos();

  /** How busy one thread has been. The thread writes it, under the pool's lock. */
  static final class Account {
    private long reviewedNanos;
    private long calmSinceNanos;
    private int busyReviews;
    private double load;

    Account(long nowNanos) {
      reviewedNanos = nowNanos;
      calmSinceNanos = nowNanos;
    }

    /** A thread that has stopped reviewing is asleep, or else is stuck in a task. */
    private double loadAt(long nowNanos, Carrier carrier) {
      boolean isStale = nowNanos - reviewedNanos > 2 * REVIEW_NANOS;
      return !isStale ? load : carrier.isAwake() ? 1 : 0;
    }
  }

  private final String name;
  private final int mostThreads;
  private final BiConsumer<String, Runnable> threads;
  private final List<Carrier> carriers = new CopyOnWriteArrayList<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition dropped = lock.newCondition();

  /** Its threads have this name, and a number if there may be several. */
  public LoopPool(String name, int mostThreads) {
    this(name, mostThreads, (it, work) -> Thread.ofPlatform().name(it).daemon().start(work));
  }

  /** {@code threads} starts a thread of the given name. */
  public LoopPool(String name, int mostThreads, BiConsumer<String, Runnable> threads) {
    this.name = name;
    this.mostThreads = mostThreads;
    this.threads = threads;
  }

  public CarriedLoop newLoop() {
    var loop = new CarriedLoop(this);
    loop.start(/* sockets= */ null);
    return loop;
  }

  /**
   * For a pool whose tasks may block, and whose loops have no sockets. A thread that has been in
   * one task for some milliseconds is left to that task's loop, and its other loops get a new
   * thread, however many there are. Any thread may call this, and some thread should do so often.
   */
  public void freeBlockedLoops() {
    for (Carrier carrier : carriers) {
      if (carrier.isHeldUpFor(BLOCKED_NANOS)) {
        locked(() -> freeOthersOf(carrier));
      }
    }
  }

  private void freeOthersOf(Carrier carrier) {
    CarriedLoop blocker = carrier.takeBlocker(BLOCKED_NANOS);
    if (blocker != null) {
      List<CarriedLoop> others = new ArrayList<>(carrier.assigned());
      others.remove(blocker);
      carrier.assign(List.of(blocker));
      startCarrier(others);
    }
  }

  void add(CarriedLoop loop) {
    locked(
        () -> {
          Carrier calmest = canShare(loop) ? calmestBeside(null, System.nanoTime()) : null;
          if (calmest == null) {
            startCarrier(List.of(loop));
          } else {
            join(calmest, List.of(loop));
          }
        });
  }

  /** For a loop that has been closed. Returns once its thread has let it go. */
  void remove(CarriedLoop loop, long patienceNanos) {
    lock.lock();
    try {
      loop.carrier.wakeAtOnce();
      long leftNanos = Math.min(patienceNanos, TimeUnit.DAYS.toNanos(365));
      while (leftNanos > 0
          && !loop.isOn(Thread.currentThread())
          && loop.carrier.assigned().contains(loop)) {
        leftNanos = dropped.awaitNanos(leftNanos);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      lock.unlock();
    }
  }

  /** For the carrier's thread, which has found the loop closed. */
  void drop(Carrier carrier, CarriedLoop loop) {
    locked(
        () -> {
          takeFrom(carrier, List.of(loop));
          loop.dropAll();
          dropped.signalAll();
        });
  }

  /** Returns once whoever is moving loops has finished. */
  void awaitChange() {
    locked(() -> {});
  }

  void startThread(String threadName, Runnable work) {
    threads.accept(threadName, work);
  }

  /** For the carrier's thread, between two passes. */
  void review(Carrier carrier, long nowNanos) {
    if (nowNanos - carrier.account.reviewedNanos >= REVIEW_NANOS) {
      locked(() -> splitOrMerge(carrier, nowNanos));
    }
  }

  private void splitOrMerge(Carrier carrier, long nowNanos) {
    Account account = carrier.account;
    List<CarriedLoop> loops = carrier.assigned();
    double passedNanos = (double) (nowNanos - account.reviewedNanos);
    account.reviewedNanos = nowNanos;
    account.load = usedNanos(loops) / passedNanos;
    account.busyReviews = account.load > SPLIT_ABOVE ? account.busyReviews + 1 : 0;
    Carrier other =
        loops.stream().allMatch(LoopPool::canShare) ? calmestBeside(carrier, nowNanos) : null;
    double otherLoad = other == null ? Double.MAX_VALUE : other.account.loadAt(nowNanos, other);
    List<CarriedLoop> leaving = List.of();
    if (account.load + otherLoad >= MERGE_BELOW) {
      account.calmSinceNanos = nowNanos;
    } else if (nowNanos - account.calmSinceNanos >= CALM_NANOS) {
      leaving = loops;
    }
    if (account.load > SPLIT_AT_ONCE_ABOVE || account.busyReviews >= BUSY_REVIEWS) {
      leaving = lighterHalfOf(loops);
    }
    double leavingLoad = usedNanos(leaving) / passedNanos;
    loops.forEach(loop -> loop.usedNanos = 0);
    boolean isFull = carriers.size() >= mostThreads;
    boolean fits = leavingLoad + otherLoad < (isFull ? account.load - leavingLoad : 0);
    if (leaving.isEmpty()) {
      return;
    } else if (fits || leavingLoad + otherLoad < MERGE_BELOW) {
      takeFrom(carrier, leaving);
      join(other, leaving);
      other.account.load = otherLoad + leavingLoad;
      other.account.calmSinceNanos = nowNanos;
    } else if (!isFull) {
      takeFrom(carrier, leaving);
      startCarrier(leaving).account.load = leavingLoad;
    } else {
      return;
    }
    account.load -= leavingLoad;
    account.busyReviews = 0;
  }

  /** The busiest loop stays, and each further one goes where there is less so far. */
  private static List<CarriedLoop> lighterHalfOf(List<CarriedLoop> loops) {
    List<CarriedLoop> staying = new ArrayList<>();
    List<CarriedLoop> leaving = new ArrayList<>();
    loops.stream()
        .sorted(Comparator.comparingLong(loop -> -loop.usedNanos))
        .forEachOrdered(
            loop -> (usedNanos(leaving) < usedNanos(staying) ? leaving : staying).add(loop));
    return leaving;
  }

  private static long usedNanos(List<CarriedLoop> loops) {
    return loops.stream().mapToLong(loop -> loop.usedNanos).sum();
  }

  private static boolean canShare(CarriedLoop loop) {
    return loop.poller == null || loop.poller.canShareThread();
  }

  /** Null if there is none that could take further loops. */
  private Carrier calmestBeside(Carrier except, long nowNanos) {
    return carriers.stream()
        .filter(it -> !it.equals(except) && it.assigned().stream().allMatch(LoopPool::canShare))
        .min(Comparator.comparingDouble(it -> it.account.loadAt(nowNanos, it)))
        .orElse(null);
  }

  private void takeFrom(Carrier carrier, List<CarriedLoop> leaving) {
    carrier.stopWatching();
    List<CarriedLoop> staying = new ArrayList<>(carrier.assigned());
    staying.removeAll(leaving);
    carrier.assign(staying);
    if (staying.isEmpty()) {
      carriers.remove(carrier);
    }
  }

  private static void join(Carrier carrier, List<CarriedLoop> arriving) {
    carrier.assign(Stream.concat(carrier.assigned().stream(), arriving.stream()).toList());
  }

  private Carrier startCarrier(List<CarriedLoop> loops) {
    var carrier = new Carrier(this, unusedName());
    carriers.add(carrier);
    carrier.assign(loops);
    carrier.replaceThread(() -> {});
    return carrier;
  }

  private String unusedName() {
    return Stream.iterate(0, number -> number + 1)
        .map(number -> mostThreads == 1 && number == 0 ? name : name + "-" + number)
        .filter(it -> carriers.stream().noneMatch(carrier -> carrier.name().equals(it)))
        .findFirst()
        .orElseThrow();
  }

  private void locked(Runnable change) {
    lock.lock();
    try {
      change.run();
    } finally {
      lock.unlock();
    }
  }
}
