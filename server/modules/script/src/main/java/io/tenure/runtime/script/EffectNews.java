package io.tenure.runtime.script;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** What a run of an effect hears from its process. Whoever takes or drops it has to close it. */
sealed interface EffectNews extends AutoCloseable {
  @Override
  default void close() {}

  /** The run has failed, by ending its process or by sending too much. */
  record Harm(String detail) implements EffectNews {}

  /** The run cannot go on, through no fault of its own. It is tried again after a pause. */
  record NotRun(String detail) implements EffectNews {}

  /** Another effect has cost the run its process. It starts again at once, in a new one. */
  record Evicted() implements EffectNews {}

  /**
   * A frame from the run's code. All of these on a host share one budget. While that is used up no
   * pipe is read, so the processes have to wait.
   */
  record Sent(Frame frame, int costBytes) implements EffectNews {
    private static final int BUDGET_BYTES = 32 << 20;
    private static final int OVERHEAD_BYTES = 256;
    private static final Semaphore BUDGET = new Semaphore(BUDGET_BYTES, /* fair= */ true);

    /** Waits for room for a frame of this length, which {@link #readFrom} then has to use. */
    static void reserve(int length) throws InterruptedException {
      BUDGET.acquire(costOf(length));
    }

    static Sent readFrom(DataInputStream in, int length) throws IOException {
      try {
        return new Sent(Frame.readFrom(in, length), costOf(length));
      } catch (IOException e) {
        BUDGET.release(costOf(length));
        throw e;
      }
    }

    private static int costOf(int length) {
      return length + OVERHEAD_BYTES;
    }

    @Override
    public void close() {
      BUDGET.release(costBytes);
    }
  }
}
