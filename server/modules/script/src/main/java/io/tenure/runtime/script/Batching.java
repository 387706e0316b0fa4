package io.tenure.runtime.script;

import java.time.Duration;

/**
 * Whether one method's calls go into batches. After a run that was wasted, the next calls stay out,
 * and twice as many if that happens again. Threads may race here, which costs only speed.
 */
final class Batching {
  private static final int LONGEST_PAUSE_CALLS = 4_096;

  /** A batch that loses its worker holds up all its calls, for much longer than it could save. */
  private static final Duration PAUSE_AFTER_HARM = Duration.ofSeconds(10);

  private int pauseCalls;
  private int callsLeft;
  private volatile boolean hasLostWorker;
  private volatile long lostWorkerNanos;

  boolean admitsCall() {
    if (hasLostWorker) {
      hasLostWorker = System.nanoTime() - lostWorkerNanos < PAUSE_AFTER_HARM.toNanos();
    } else if (callsLeft > 0) {
      callsLeft--;
    }
    return isOn();
  }

  boolean isOn() {
    return callsLeft <= 0 && !hasLostWorker;
  }

  void succeeded() {
    if (pauseCalls > 0) {
      pauseCalls -= Math.ceilDiv(pauseCalls, 8);
    }
  }

  void wasted() {
    pauseCalls = Math.clamp(2L * pauseCalls, 1, LONGEST_PAUSE_CALLS);
    callsLeft = Math.max(callsLeft, pauseCalls);
  }

  void lostWorker() {
    lostWorkerNanos = System.nanoTime();
    hasLostWorker = true;
  }
}
