package io.tenure.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Ends a node's process on a signal. The JVM runs all shutdown hooks at once, and those of object
 * code close what its turns need. So the node hands its work over before any hook starts.
 */
final class Shutdown {
  /** With the hand-over, less than the ten seconds after which a container is usually killed. */
  private static final long HOOKS_MILLIS = 1500;

  private Shutdown() {}

  /**
   * @param otherEnds the node's hook for an end that no signal has begun
   */
  static void onSignal(Runnable handOver, Thread otherEnds) {
    var hasBegun = new AtomicBoolean();
    Signals.onStop(
        () -> {
          if (!hasBegun.getAndSet(true)) {
            handOver.run();
            exitWithout(otherEnds);
          }
        });
  }

  private static void exitWithout(Thread hook) {
    CompletableFuture.delayedExecutor(HOOKS_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> Runtime.getRuntime().halt(0));
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The process has meanwhile begun to end for another reason.
      return;
    }
    // A signal is how a node is meant to end, so it is no failure.
    Runtime.getRuntime().exit(0);
  }
}
