package io.tenure.loop;

import io.tenure.loop.Occupancy.Load;
import io.tenure.loop.Occupancy.Moves;
import io.tenure.loop.Occupancy.Neighbour;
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
 * <p>It widens quickly and narrows slowly, since only the first mistake makes anybody wait. Each
 * thread judges its own {@link Occupancy} between two passes, so an idle pool does not wake for
 * this. All threads are daemons.
 */
public final class LoopPool {
  private static final long BLOCKED_NANOS = Duration.ofMillis(5).toNanos();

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
          long nowNanos = System.nanoTime();
          sharersBeside(null).stream()
              .filter(_ -> canShare(loop))
              .min(Comparator.comparingDouble(it -> asNeighbour(it, nowNanos).share()))
              .ifPresentOrElse(calmest -> join(calmest, loop), () -> startCarrier(List.of(loop)));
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

  boolean hasSeveralThreads() {
    return carriers.size() > 1;
  }

  void startThread(String threadName, Runnable work) {
    threads.accept(threadName, work);
  }

  /** For the carrier's thread, between two passes. */
  void review(Carrier carrier, long nowNanos) {
    if (carrier.occupancy.isReviewDue(nowNanos)) {
      locked(() -> moveLoopsOf(carrier, nowNanos));
    }
  }

  private void moveLoopsOf(Carrier carrier, long nowNanos) {
    List<CarriedLoop> loops = carrier.assigned();
    List<Carrier> others = canShare(carrier) ? sharersBeside(carrier) : List.of();
    List<Neighbour> neighbours = others.stream().map(it -> asNeighbour(it, nowNanos)).toList();
    boolean mayWiden = carriers.size() < mostThreads;
    Moves moves = carrier.occupancy.review(loadsOf(loops), neighbours, mayWiden, nowNanos);
    List<CarriedLoop> parting = new ArrayList<>();
    for (CarriedLoop loop : loops) {
      Integer other = moves.toOthers().get(loop.load);
      if (other != null) {
        takeFrom(carrier, List.of(loop));
        join(others.get(other), loop);
      } else if (moves.toNewThread().contains(loop.load)) {
        parting.add(loop);
      }
    }
    if (!parting.isEmpty()) {
      takeFrom(carrier, parting);
      startCarrier(parting);
    }
  }

  private static Neighbour asNeighbour(Carrier carrier, long nowNanos) {
    var reviewed = Neighbour.of(loadsOf(carrier.assigned()));
    return carrier.occupancy.isReviewOverdue(nowNanos)
        ? new Neighbour(carrier.isAwake() ? 1 : 0, reviewed.hasSockets())
        : reviewed;
  }

  private static List<Load> loadsOf(List<CarriedLoop> loops) {
    return loops.stream().map(loop -> loop.load).toList();
  }

  private static boolean canShare(CarriedLoop loop) {
    return loop.poller == null || loop.poller.canShareThread();
  }

  private static boolean canShare(Carrier carrier) {
    return carrier.assigned().stream().allMatch(LoopPool::canShare);
  }

  private List<Carrier> sharersBeside(Carrier except) {
    return carriers.stream().filter(it -> !it.equals(except) && canShare(it)).toList();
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

  private static void join(Carrier carrier, CarriedLoop arriving) {
    carrier.assign(Stream.concat(carrier.assigned().stream(), Stream.of(arriving)).toList());
  }

  private void startCarrier(List<CarriedLoop> loops) {
    var carrier = new Carrier(this, unusedName());
    carriers.add(carrier);
    carrier.assign(loops);
    carrier.replaceThread(() -> {});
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
