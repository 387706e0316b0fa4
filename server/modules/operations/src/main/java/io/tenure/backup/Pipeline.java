package io.tenure.backup;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a bounded number of tasks at once, and gives their results in the order of their starts. */
public final class Pipeline<R> implements AutoCloseable {
  private final int atOnce;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Future<R>> started = new ArrayDeque<>();

  public Pipeline(int atOnce) {
    this.atOnce = atOnce;
  }

  @FunctionalInterface
  public interface Taker<R> {
    void take(R result) throws BackupException, IOException;
  }

  /** Runs the task for a few items ahead, and passes the results on in order, on this thread. */
  public static <T, R> void forEachResult(
      List<T> items, int atOnce, Parallel.Task<T, R> task, Taker<R> taker)
      throws BackupException, IOException, InterruptedException {
    try (var results = new Pipeline<R>(atOnce)) {
      for (T item : items) {
        if (results.isFull()) {
          taker.take(results.take());
        }
        results.start(item, task);
      }
      while (!results.isEmpty()) {
        taker.take(results.take());
      }
    }
  }

  boolean isFull() {
    return started.size() >= atOnce;
  }

  public boolean isEmpty() {
    return started.isEmpty();
  }

  /** It must not be full. */
  public <T> void start(T item, Parallel.Task<T, R> task) {
    started.add(threads.submit(() -> task.run(item)));
  }

  /** Waits for the oldest task. */
  public R take() throws BackupException, IOException, InterruptedException {
    return Parallel.resultOf(started.remove());
  }

  /** No task is still running when this returns. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
