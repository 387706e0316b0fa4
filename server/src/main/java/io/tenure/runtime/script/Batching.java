package io.tenure.runtime.script;

/**
 * Whether one method's calls go into batches. After a run that was wasted, the next calls stay out,
 * and twice as many if that happens again. Threads may race here, which costs only speed.
 */
final class Batching {
  private static final int LONGEST_PAUSE_CALLS = 4_096;

  /** A batch that loses its worker holds up all its calls, for much longer than it could save. */
  private static final int PAUSE_AFTER_HARM_CALLS = 100_000;

  private int pauseCalls;
  private int callsLeft;

  boolean admitsCall() {
    return isOn() || --callsLeft <= 0;
  }

  boolean isOn() {
    return callsLeft <= 0;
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
    callsLeft = PAUSE_AFTER_HARM_CALLS;
  }
}
