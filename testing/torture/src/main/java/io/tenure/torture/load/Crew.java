package io.tenure.torture.load;

import io.tenure.testkit.Patience;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Virtual threads that may start more, and that are asked to stop together. */
public final class Crew implements AutoCloseable {
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final AtomicInteger running = new AtomicInteger();
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();

  public void start(Runnable work) {
    running.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (RuntimeException | Error e) {
            firstFailure.compareAndSet(null, e);
          } finally {
            running.decrementAndGet();
          }
        });
  }

  /** Waits, and returns whether to carry on. Returns at once when the crew is stopping. */
  public boolean rest(long millis) {
    try {
      return !stopping.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Waits for all. A client that crashed has left a hole in the history, so that is an error. */
  @Override
  public void close() {
    stopping.countDown();
    while (running.get() > 0) {
      Patience.letPass(Duration.ofMillis(10));
    }
    if (firstFailure.get() != null) {
      throw new IllegalStateException("a client crashed", firstFailure.get());
    }
  }
}
