package io.tenure.raft.log;

import io.tenure.loop.Stopwatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * Runs the synced writes of a node's log. On a slow disk an entry would wait for the write before
 * its own, and so pay up to twice. There they overlap instead, and {@link #afterAll} holds an
 * acknowledgement back until all up to its own have ended.
 *
 * <p>One thread begins the writes. They deal with their own failures, and do not throw.
 */
final class GroupCommit {
  static final int MOST_AT_ONCE = 4;

  private final Executor background;
  private final long slowNanos;
  private final Queue<CompletableFuture<Void>> latest = new ArrayDeque<>();
  private final Stopwatch ownStopwatch = new Stopwatch();

  /** One for each write that may be under way on another thread. They are used in turn. */
  private final List<Stopwatch> stopwatches =
      Stream.generate(Stopwatch::new).limit(MOST_AT_ONCE).toList();

  private int turn;
  private long begunNanos;
  private CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
  private volatile long tookNanos;

  /**
   * @param slow how long a write must take for the next to be worth another thread
   */
  GroupCommit(Executor background, Duration slow) {
    this.background = background;
    this.slowNanos = slow.toNanos();
  }

  /**
   * Waits until the next write may begin, so that it can take all that arrives meanwhile. Writes
   * that overlap are spread evenly: in a bunch, they would leave a gap as long as a whole sync.
   */
  void awaitTurn() {
    if (latest.size() == MOST_AT_ONCE) {
      latest.remove().join();
    }
    if (!all.isDone()) {
      try {
        all.get(begunNanos + tookNanos / MOST_AT_ONCE - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        // It is time for one that overlaps.
      } catch (InterruptedException | ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  boolean shouldOverlap() {
    return tookNanos >= slowNanos;
  }

  /** Returns once this write and all before it have ended. */
  void finish(Runnable write) {
    time(write, ownStopwatch);
    awaitAll();
  }

  /** Leaves the write to another thread. Call {@link #awaitTurn} first. */
  void begin(Runnable write) {
    begunNanos = System.nanoTime();
    turn = (turn + 1) % MOST_AT_ONCE;
    Stopwatch stopwatch = stopwatches.get(turn);
    var own = CompletableFuture.runAsync(() -> time(write, stopwatch), background);
    all = CompletableFuture.allOf(all, own);
    latest.add(all);
  }

  /** Runs this once all that has been begun has ended. Actions run in order, and must not block. */
  void afterAll(Runnable action) {
    if (all.isDone()) {
      perform(action);
    } else {
      all = all.thenRun(() -> perform(action));
    }
  }

  /** One action's failure must not end the syncs of the whole node. */
  private static void perform(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }

  void awaitAll() {
    all.join();
  }

  /** Any thread may ask. */
  boolean isStuck() {
    return ownStopwatch.isStuck() || stopwatches.stream().anyMatch(Stopwatch::isStuck);
  }

  private void time(Runnable write, Stopwatch stopwatch) {
    long startedNanos = System.nanoTime();
    stopwatch.start();
    write.run();
    stopwatch.stop();
    tookNanos = System.nanoTime() - startedNanos;
  }
}
