package io.tenure.torture.load;

import io.tenure.testkit.Patience;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Load that stays out of the history. At the end it checks itself, and records what it found. */
interface SelfChecking {
  Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** An outbox that was stuck for long is woken within 30 s, and may then wait for a failover. */
  Duration PATIENCE = Duration.ofSeconds(45);

  void start(Crew crew, List<Edge> edges, SplittableRandom random);

  /** The load has stopped. The edges are those that are not known to be gone for good. */
  void audit(List<Edge> edges);

  /** Looks until nothing is amiss, or patience runs out, and returns the last complaints. */
  static List<String> awaitNone(Supplier<List<String>> complaints) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    List<String> found = complaints.get();
    while (!found.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Patience.letPass(Duration.ofMillis(500));
      found = complaints.get();
    }
    return found;
  }
}
