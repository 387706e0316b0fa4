package io.tenure.loop;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Runs loops on as few threads as keep up with them. Any thread that is awake gives a turn to any
 * loop that is ready, so work that passes from loop to loop wakes nobody. A further thread is
 * called only when a loop has had to wait. See journal/sharing-threads.md.
 *
 * <p>Threads that are awake see to timers and sockets between their turns. Of those that rest, one
 * waits in the {@link Watch}, and the last one to have come to rest wakes for the next deadline.
 * The {@link Lookout} notices when all that are awake are held up. So a task that blocks keeps its
 * own loop waiting, and the others for some milliseconds at most. All threads are daemons.
 */
public final class LoopPool {
  /** A loop that has been ready for so long is worth the waking of another thread. */
  private static final long HELP_AFTER_NANOS = 600_000;

  /** While help is rarely needed, it costs little to call it sooner. */
  private static final long RARE_HELP_AFTER_NANOS = 150_000;

  private static final long RARE_NANOS = Duration.ofMillis(10).toNanos();

  /** Busy threads look at the quiet loops' sockets about this often. */
  private static final long LOOK_NANOS = 250_000;

  /** No turn takes so long unless something holds it up. */
  private static final long HELD_UP_NANOS = Duration.ofMillis(2).toNanos();

  private final String name;
  private final int cores;
  private final BiConsumer<String, Runnable> threads;

  private final Queue<CarriedLoop> ready = new ConcurrentLinkedQueue<>();
  private final Queue<CarriedLoop> hurried = new ConcurrentLinkedQueue<>();
  private final AtomicInteger awake = new AtomicInteger();
  private final Deque<Carrier> spares = new ConcurrentLinkedDeque<>();

  /** The thread that may use the watch. It is asleep there, or else just looking. */
  private final AtomicReference<Carrier> watcher = new AtomicReference<>();

  private final Carrier looker = new Carrier(this);
  private volatile long watcherDueNanos;
  private volatile long lookedNanos;
  private volatile long calledNanos = System.nanoTime();

  /** Those with sockets come first. This and the next three change under the pool's monitor. */
  private volatile CarriedLoop[] loops = {};

  /** Null if no loop has sockets. */
  private volatile Watch watch;

  /** Null while there has been only one loop. */
  private volatile Lookout lookout;

  private int carriers;

  final Deadlines deadlines = new Deadlines();

  /** Unless some are held up, no more threads work at once than it is given cores. */
  public LoopPool(String name, int cores) {
    this(name, cores, (it, work) -> Thread.ofPlatform().name(it).daemon().start(work));
  }

  /** {@code threads} starts a thread of the given name. */
  public LoopPool(String name, int cores, BiConsumer<String, Runnable> threads) {
    this.name = name;
    this.cores = cores;
    this.threads = threads;
  }

  public CarriedLoop newLoop() {
    var loop = new CarriedLoop(this);
    loop.start(/* sockets= */ null);
    return loop;
  }

  synchronized void add(CarriedLoop loop, Poller sockets) {
    loops =
        Stream.concat(Arrays.stream(loops), Stream.of(loop))
            .sorted(Comparator.comparing(it -> !it.hasSockets()))
            .toArray(CarriedLoop[]::new);
    if (sockets != null) {
      watch = watch != null ? watch : sockets.newWatch();
      sockets.join(watch, loop::announceSockets);
      callWatcher();
    }
    if (lookout == null && loops.length > 1) {
      lookout = new Lookout(this, name + "-lookout");
      lookout.start();
    }
    if (carriers == 0) {
      startCarrier();
    }
  }

  synchronized void remove(CarriedLoop loop) {
    loops = Arrays.stream(loops).filter(it -> !it.equals(loop)).toArray(CarriedLoop[]::new);
  }

  /** The loop is ready, and nobody else has it. Any thread may call this. */
  void offer(CarriedLoop loop, long nowNanos) {
    loop.readySinceNanos = nowNanos;
    if (Knobs.on(0) && loop.isHost()) {
      hosts.add(loop);
      if (gang.isTaken.compareAndSet(false, true)) {
        gang.readySinceNanos = nowNanos;
        loop = gang;
      } else {
        return;
      }
    } else if (false && gangThread == Thread.currentThread()) {
      deferred.add(loop);
      return;
    }
    (loop.mayGoFirst ? hurried : ready).add(loop);
    // A thread that is coming to rest looks at the queue once it no longer counts as awake.
    if (awake.get() == 0 && !deadlines.isBeatJustAfter(nowNanos)) {
      callWatcher();
    }
  }

  private final Queue<CarriedLoop> hosts = new ConcurrentLinkedQueue<>();
  final CarriedLoop gang = new CarriedLoop(this);
  private volatile Thread gangThread;
  private final java.util.ArrayDeque<CarriedLoop> deferred = new java.util.ArrayDeque<>();

  void runGang(java.util.function.Consumer<CarriedLoop> turn) {
    gangThread = Thread.currentThread();
    for (int n = hosts.size(); n > 0; n--) {
      turn.accept(hosts.poll());
    }
    gangThread = null;
    long now = System.nanoTime();
    while (!deferred.isEmpty()) {
      offer(deferred.poll(), now);
    }
    gang.isTaken.set(false);
    if (!hosts.isEmpty() && gang.isTaken.compareAndSet(false, true)) {
      gang.readySinceNanos = now;
      ready.add(gang);
    }
  }

  /** For a thread between two turns. Returns null if no loop is ready. */
  CarriedLoop next(long nowNanos, CarriedLoop last) {
    if (deadlines.takeIfDue(nowNanos)) {
      for (CarriedLoop loop : loops) {
        loop.offerIfDue(nowNanos);
      }
    }
    CarriedLoop loop = hurried.poll();
    if (loop == null && Knobs.on(3) && last != null && !hasWaited(ready.peek(), 700_000, nowNanos)) {
      for (CarriedLoop it : ready) {
        if (it != last && it.hasSockets() == last.hasSockets() && ready.remove(it)) {
          loop = it;
          break;
        }
      }
    }
    loop = loop != null ? loop : ready.poll();
    if (loop != null) {
      lookIfDue(nowNanos);
      boolean isRare = nowNanos - calledNanos > RARE_NANOS;
      if (hasWaited(isRare ? RARE_HELP_AFTER_NANOS : Knobs.on(2) ? 1_000_000 : HELP_AFTER_NANOS, nowNanos)
          && awake.get() < cores
          && (!Knobs.on(4) || ready.size() > awake.get() || hasWaited(1_600_000, nowNanos))) {
        callHelp(nowNanos);
      }
    }
    return loop;
  }

  void noteTurn(long tookNanos) {
    Lookout present = lookout;
    if (tookNanos > HELD_UP_NANOS && present != null) {
      present.alert();
    }
  }

  /** For the lookout. Returns whether work has been left waiting. */
  boolean relieve(long nowNanos) {
    boolean isUnwatched = watch != null && watcher.get() == null;
    boolean isNeglected =
        hasWaited(HELD_UP_NANOS, nowNanos)
            || nowNanos - deadlines.nextNanos() > HELD_UP_NANOS
            || (isUnwatched && nowNanos - lookedNanos > HELD_UP_NANOS);
    if (isNeglected) {
      callHelp(nowNanos);
    }
    return isNeglected;
  }

  /** For a thread that has found no loop ready. Returns false if it is to end. */
  boolean rest(Carrier carrier) {
    if (loops.length == 0 && end()) {
      return false;
    }
    carrier.prepareToRest();
    if (watcher.compareAndSet(null, carrier)) {
      restInWatch(carrier);
    } else {
      restAsSpare(carrier);
    }
    return true;
  }

  /** For any thread. The carrier is in a task from which it will not come back. */
  synchronized void replace(Carrier carrier) {
    carrier.forget();
    carriers--;
    // Its successor counts as awake first, so that the pool is never left without a thread.
    startCarrier();
    awake.decrementAndGet();
  }

  private void restInWatch(Carrier carrier) {
    long farNanos = Deadlines.far(carrier.passNanos());
    watcherDueNanos = farNanos;
    long dueNanos = awake.decrementAndGet() == 0 ? deadlines.nextNanos() : farNanos;
    watcherDueNanos = dueNanos;
    Watch sockets = watch;
    if (mayRest()) {
      carrier.sleep(sockets, dueNanos);
    }
    awake.incrementAndGet();
    leaveWatch(sockets, carrier.readClock());
  }

  private void restAsSpare(Carrier carrier) {
    spares.push(carrier);
    boolean isLast = awake.decrementAndGet() == 0;
    long dueNanos = deadlines.nextNanos();
    boolean mustWake = isLast && dueNanos - watcherDueNanos < 0;
    if (mayRest()) {
      carrier.sleep(null, mustWake ? dueNanos : Deadlines.far(carrier.passNanos()));
    }
    awake.incrementAndGet();
    spares.remove(carrier);
  }

  private boolean mayRest() {
    return ready.isEmpty() && hurried.isEmpty() && loops.length > 0;
  }

  private void lookIfDue(long nowNanos) {
    Watch sockets = watch;
    if (sockets != null
        && nowNanos - lookedNanos > LOOK_NANOS
        && watcher.get() == null
        && watcher.compareAndSet(null, looker)) {
      sockets.look();
      leaveWatch(sockets, nowNanos);
    }
  }

  private void leaveWatch(Watch sockets, long nowNanos) {
    if (sockets != null) {
      sockets.announce();
    }
    lookedNanos = nowNanos;
    watcher.set(null);
  }

  private boolean hasWaited(long nanos, long nowNanos) {
    return hasWaited(ready.peek(), nanos, nowNanos) || hasWaited(hurried.peek(), nanos, nowNanos);
  }

  private static boolean hasWaited(CarriedLoop loop, long nanos, long nowNanos) {
    return loop != null && nowNanos - loop.readySinceNanos > nanos;
  }

  /** One thread at a time, since the last one that was called may still be on its way. */
  private void callHelp(long nowNanos) {
    if (nowNanos - calledNanos > HELP_AFTER_NANOS) {
      calledNanos = nowNanos;
      if (!callWatcher() && !callSpare()) {
        startCarrierIfOfUse();
      }
    }
  }

  private boolean callWatcher() {
    Carrier resting = watcher.get();
    return resting != null && !resting.equals(looker) && resting.call();
  }

  private boolean callSpare() {
    Carrier resting = spares.poll();
    return resting != null && resting.call();
  }

  private synchronized void startCarrierIfOfUse() {
    if (carriers < loops.length) {
      startCarrier();
    }
  }

  private void startCarrier() {
    awake.incrementAndGet();
    String threadName = carriers++ == 0 ? name : name + "-" + carriers;
    threads.accept(threadName, new Carrier(this)::carry);
  }

  /** Returns false if a loop has been added meanwhile. */
  private synchronized boolean end() {
    if (loops.length > 0) {
      return false;
    }
    awake.decrementAndGet();
    callWatcher();
    spares.forEach(Carrier::call);
    if (--carriers == 0) {
      if (watch != null) {
        watch.close();
      }
      if (lookout != null) {
        lookout.close();
      }
      watch = null;
      lookout = null;
    }
    return true;
  }
}
