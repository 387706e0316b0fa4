package io.tenure.raft;

import io.tenure.loop.Fatal;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Blows at a replica's first failure, or as it closes. From that moment it applies nothing and
 * tells its peers nothing, however long it takes to stop. Any thread may use it.
 */
public final class FailureLatch {
  private final AtomicBoolean blown = new AtomicBoolean();
  private final Consumer<Throwable> onFailure;

  public FailureLatch(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  public void blow(Throwable cause) {
    Fatal.ifOutOfHeap(cause);
    if (!blown.getAndSet(true)) {
      onFailure.accept(cause);
    }
  }

  /** Does the work unless it has blown, and blows if the work fails. */
  void guard(Runnable work) {
    try {
      if (!isBlown()) {
        work.run();
      }
    } catch (RuntimeException e) {
      blow(e);
    }
  }

  /** For closing: whatever fails from now on is of no interest. */
  void pull() {
    blown.set(true);
  }

  public boolean isBlown() {
    return blown.get();
  }
}
