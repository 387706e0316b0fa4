package io.tenure.runtime.scheduling;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that runs any number of {@link HostLoop}s, one task of each in turn, and sleeps when
 * none has anything to do. A loop is carried by one such thread at a time, which hands it to the
 * next between two tasks. The Java thread behind it is replaced whenever a slow turn keeps the old
 * one.
 */
final class LoopThread {
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);

  private final String name;
  private final List<HostLoop> loops = new ArrayList<>();

  /** Changes to the list of loops, which only this thread may make. */
  private final Queue<Runnable> changes = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean parked = new AtomicBoolean();
  private final AtomicLong busyNanos = new AtomicLong();
  private volatile TurnThread thread;
  volatile boolean naps;
  private volatile boolean closed;
  private long passBeganNanos = System.nanoTime();

  LoopThread(String name) {
    this.name = name;
  }

  void start(HostLoop first) {
    moveToNewThread(() -> loops.add(first));
  }

  /** Only for a caller that has taken the loops from the present Java thread. */
  void moveToNewThread(Runnable firstTask) {
    var next = new TurnThread(name, () -> carryOn(firstTask));
    thread = next;
    next.start();
  }

  /** Hands the loop to another thread, unless it has left this one. Any thread may ask. */
  void handOver(HostLoop loop, LoopThread next) {
    change(
        () -> {
          if (loops.remove(loop)) {
            loop.carrier = next;
            next.change(() -> next.loops.add(loop));
          }
        });
  }

  /** How long it has not slept, in all. Any thread may ask. */
  long busyNanos() {
    return busyNanos.getOpaque();
  }

  void wake() {
    if (parked.get() && parked.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  /** Waits briefly for the last task. */
  void close() {
    closed = true;
    TurnThread last = thread;
    LockSupport.unpark(last);
    if (!Thread.currentThread().equals(last)) {
      try {
        last.join(CLOSE_PATIENCE);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void change(Runnable change) {
    changes.add(change);
    wake();
  }

  private void carryOn(Runnable firstTask) {
    HostLoop.runTask(firstTask);
    TurnThread self = TurnThread.current();
    while (!closed) {
      long nowNanos = System.nanoTime();
      busyNanos.setOpaque(busyNanos.getPlain() + nowNanos - passBeganNanos);
      passBeganNanos = nowNanos;
      for (Runnable change = changes.poll(); change != null; change = changes.poll()) {
        change.run();
      }
      boolean hasRun = false;
      for (int i = 0; i < loops.size(); i++) {
        hasRun |= loops.get(i).runSome(nowNanos);
        if (self.hasLostLoop()) {
          return;
        }
      }
      if (!hasRun) {
        park(nowNanos);
      }
    }
  }

  private void park(long nowNanos) {
    naps = io.tenure.loop.Trial.isOn(1) && !loops.isEmpty();
    parked.set(true);
    // Whoever adds work from here on sees the flag; what was added before is seen here.
    long idleNanos = changes.isEmpty() && !closed ? Long.MAX_VALUE : 0;
    for (int i = 0; i < loops.size(); i++) {
      idleNanos = Math.min(idleNanos, loops.get(i).idleNanos(nowNanos));
    }
    if (naps) {
      idleNanos = Math.min(idleNanos, io.tenure.loop.Beat.atMost(1 << 20).firstAfter(nowNanos) - nowNanos);
    }
    if (idleNanos > 0) {
      Thread.interrupted();
      LockSupport.parkNanos(this, idleNanos);
      passBeganNanos = System.nanoTime();
    }
    parked.set(false);
  }
}
