package io.tenure.runtime.script;

import java.util.ArrayDeque;

/**
 * The calls that one loop has taken, and that were their objects' next. A loop changes its thread
 * between taking a call and running it, so any thread may use this.
 */
final class UpcomingCalls {
  private static final int MOST = 1_024;

  private final ArrayDeque<ScriptForecast> calls = new ArrayDeque<>();

  synchronized void add(ScriptForecast call) {
    calls.add(call);
    if (calls.size() > MOST) {
      calls.remove();
    }
  }

  /** Whether any still waits for its turn. */
  synchronized boolean hasAny() {
    while (!calls.isEmpty() && calls.element().hasHadTurn) {
      calls.remove();
    }
    return !calls.isEmpty();
  }

  /** Null if none still waits for its turn. */
  synchronized ScriptForecast take() {
    return hasAny() ? calls.remove() : null;
  }
}
