package io.tenure.runtime.scheduling;

import static org.awaitility.Awaitility.await;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TurnThreadTest {
  @Test
  void threadHasEnded_itKeepsNoEarlierTurnInMemory() throws InterruptedException {
    Runnable work = new FutureTask<>(() -> "a slow turn's result");
    var held = new WeakReference<>(work);
    var thread = new TurnThread("loop", work);
    work = null;

    thread.start();
    thread.join();

    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                System.gc();
                return held.refersTo(null);
              });
    } finally {
      Reference.reachabilityFence(thread);
    }
  }
}
