package io.tenure.raft.log;

import io.tenure.kv.DiskException;
import io.tenure.loop.Stopwatch;
import io.tenure.raft.FailureLatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Runs a log's synced writes. On a slow disk an entry would wait for the write before its own, and
 * so pay up to twice. There they overlap instead, and {@link #afterAll} holds an acknowledgement
 * back until all up to its own have ended.
 *
 * <p>One thread at a time may begin writes. Any may wait for them.
 */
final class GroupCommit {
  private static final int MOST_AT_ONCE = 4;

  /** Returns once its bytes are on disk. */
  interface Write {
    void run() throws IOException;
  }

  private final FailureLatch latch;
  private final Executor background;
  private final long slowNanos;
  private final Queue<CompletableFuture<Void>> latest = new ArrayDeque<>();

  /** One for each write that may be under way. They are used in turn. */
  private final List<Stopwatch> stopwatches =
      Stream.generate(Stopwatch::new).limit(MOST_AT_ONCE).toList();

  private int turn;
  private volatile CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
  private volatile long tookNanos;

  /**
   * @param slow how long a write must take for the next to be worth another thread
   */
  GroupCommit(FailureLatch latch, Executor background, Duration slow) {
    this.latch = latch;
    this.background = background;
    this.slowNanos = slow.toNanos();
  }

  boolean shouldOverlap() {
    return tookNanos >= slowNanos;
  }

  /** Returns once this write and all before it have ended. */
  void finish(Write write) throws IOException {
    time(write);
    awaitAll();
  }

  /** Leaves the write to another thread. If it fails, the latch blows. */
  void begin(Write write) {
    if (latest.size() == MOST_AT_ONCE) {
      latest.remove().join();
    }
    turn = (turn + 1) % MOST_AT_ONCE;
    Stopwatch stopwatch = stopwatches.get(turn);
    CompletableFuture<Void> own =
        CompletableFuture.runAsync(() -> timeOrBlow(write, stopwatch), background);
    synchronized (this) {
      all = CompletableFuture.allOf(all, own);
      latest.add(all);
    }
  }

  /**
   * Runs this once all that has been begun is on disk, or the latch has blown. Actions run in the
   * order given, and must not block.
   */
  synchronized void afterAll(Runnable action) {
    if (all.isDone()) {
      runOrBlow(action);
    } else {
      all = all.thenRun(() -> runOrBlow(action));
    }
  }

  /** Returns whether all is well. */
  boolean awaitAll() {
    all.join();
    return !latch.isBlown();
  }

  boolean isStuck() {
    return stopwatches.stream().anyMatch(Stopwatch::isStuck);
  }

  private void runOrBlow(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      latch.blow(e);
    }
  }

  private void timeOrBlow(Write write, Stopwatch stopwatch) {
    stopwatch.start();
    runOrBlow(
        () -> {
          try {
            time(write);
          } catch (IOException e) {
            throw DiskException.of(e);
          }
        });
    stopwatch.stop();
  }

  private void time(Write write) throws IOException {
    long startedNanos = System.nanoTime();
    write.run();
    tookNanos = System.nanoTime() - startedNanos;
  }
}
