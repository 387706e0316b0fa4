package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/** One attempt at an effect, with what its host provides. The object is "type/name". */
public record EffectRun(String object, Outgoing.Effect effect, long epoch, Progress progress) {
  /** How often an owner runs an effect that throws, before it reports the failure. */
  public static final int MAX_ATTEMPTS = 5;

  /** Takes an effect's events and steps, on the effect's thread. */
  public interface Progress {
    void emit(ByteString json) throws InterruptedException;

    /**
     * Adds to the response that the effect writes. The answer comes once there is room for more,
     * and says whether anybody may still read it. It is cancelled if the run has been stopped.
     */
    default CompletableFuture<Boolean> write(ByteString bytes) {
      return CompletableFuture.completedFuture(false);
    }

    /** The code has lost its process, and begins again within this run. */
    default void startsAgain() {}

    default EffectSteps steps() {
      throw new UnsupportedOperationException("this run has no object that could keep its steps");
    }

    /** Whether the host has stopped this run, and will ignore its outcome. */
    default boolean isStopped() {
      return false;
    }

    /** Code that has had to wait asks this just before it begins. Any thread may. */
    default boolean mayStart() {
      return !isStopped();
    }
  }
}
