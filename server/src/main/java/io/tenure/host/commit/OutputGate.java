package io.tenure.host.commit;

import io.tenure.flow.Limiter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Nothing leaves an object until all that it saw is durable, and nothing leaves while the tenancy
 * has run out. Turns do not wait for their commits; only their output does, here.
 */
public final class OutputGate {
  public interface Output {
    int bytes();

    void send();

    /** The tenancy has ended, and whether the batch was applied will never be known here. */
    void abandon();

    /** An output that only runs a task, and drops that if the tenancy ends first. */
    static Output running(Runnable task) {
      return new Output() {
        @Override
        public int bytes() {
          return 0;
        }

        @Override
        public void send() {
          task.run();
        }

        @Override
        public void abandon() {}
      };
    }
  }

  private final CommitStream stream;
  private final BooleanSupplier tenancyIsValid;
  private final TreeMap<Long, List<Output>> held = new TreeMap<>();
  private final Limiter limiter;

  public OutputGate(CommitStream stream, BooleanSupplier tenancyIsValid, Limiter limiter) {
    this.limiter = limiter;
    this.stream = stream;
    this.tenancyIsValid = tenancyIsValid;
  }

  /** Sends the output once this batch has been applied, and after those of earlier batches. */
  public void hold(long batch, Output output) {
    boolean isClear = batch <= stream.lastApplied() && held.floorKey(batch) == null;
    if (isClear && tenancyIsValid.getAsBoolean()) {
      output.send();
    } else {
      held.computeIfAbsent(batch, _ -> new ArrayList<>()).add(output);
      limiter.addBytes(output.bytes());
    }
  }

  /** To be called whenever a batch has been applied. */
  public void release() {
    while (!held.isEmpty()
        && held.firstKey() <= stream.lastApplied()
        && tenancyIsValid.getAsBoolean()) {
      for (Output output : held.pollFirstEntry().getValue()) {
        limiter.addBytes(-output.bytes());
        output.send();
      }
    }
  }

  public boolean hasRoomFor(int outputBytes) {
    return limiter.hasRoomFor(outputBytes);
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  public void abandon() {
    held.values().forEach(outputs -> outputs.forEach(Output::abandon));
    held.clear();
    limiter.addBytes(-limiter.bytes());
  }
}
