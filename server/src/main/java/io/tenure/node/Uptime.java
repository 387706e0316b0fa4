package io.tenure.node;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * For how long this process has been running. The JVM's own figure would not do, because a
 * simulation runs many nodes in one JVM, and by a clock of its own.
 */
final class Uptime {
  private static volatile OptionalLong startedNanos = OptionalLong.empty();

  private Uptime() {}

  static void begin() {
    startedNanos = OptionalLong.of(System.nanoTime());
  }

  /** Zero in a process that the node does not own. */
  static Duration read() {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(nowNanos - startedNanos.orElse(nowNanos));
  }
}
