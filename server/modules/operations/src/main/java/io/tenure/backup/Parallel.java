package io.tenure.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs a task for each of some items. The first failure ends them all. */
public final class Parallel {
  @FunctionalInterface
  public interface Task<T, R> {
    R run(T item) throws BackupException, IOException, InterruptedException;
  }

  private Parallel() {}

  /** The results are in the order of the items. No task is still running when this returns. */
  public static <T, R> List<R> map(List<T> items, int atOnce, Task<T, R> task)
      throws BackupException, IOException, InterruptedException {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(Math.max(1, atOnce), Thread.ofVirtual().factory())) {
      var finished = new ExecutorCompletionService<R>(threads);
      List<Future<R>> results = new ArrayList<>();
      items.forEach(item -> results.add(finished.submit(() -> task.run(item))));
      try {
        for (int i = 0; i < items.size(); i++) {
          resultOf(finished.take());
        }
      } finally {
        threads.shutdownNow();
      }
      return results.stream().map(Future::resultNow).toList();
    }
  }

  /**
   * Like {@link #map}, but a failure only keeps further items from being begun. So it is known of
   * each item whether it is done. It takes no memory for an item that waits.
   */
  public static <T> void forEachUntilFailure(List<T> items, int atOnce, Task<T, ?> task)
      throws BackupException, IOException, InterruptedException {
    var next = new AtomicInteger();
    Callable<Void> worker =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
              task.run(items.get(i));
            }
            return null;
          } finally {
            next.set(items.size());
          }
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> ended :
          threads.invokeAll(Collections.nCopies(Math.min(atOnce, items.size()), worker))) {
        resultOf(ended);
      }
    }
  }

  /** Waits for a task, and throws whatever it threw. */
  static <R> R resultOf(Future<R> task) throws BackupException, IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case BackupException failure -> throw failure;
        case IOException failure -> throw failure;
        default -> throw new IllegalStateException(e.getCause());
      }
    }
  }
}
