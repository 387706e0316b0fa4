package io.tenure.host.commit;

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
  }

  private static final long MAX_HELD_BYTES = 32 << 20;

  private final CommitStream stream;
  private final BooleanSupplier tenancyIsValid;
  private final TreeMap<Long, List<Output>> held = new TreeMap<>();
  private long heldBytes;

  public OutputGate(CommitStream stream, BooleanSupplier tenancyIsValid) {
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
      heldBytes += output.bytes();
    }
  }

  /** To be called whenever a batch has been applied. */
  public void release() {
    while (!held.isEmpty()
        && held.firstKey() <= stream.lastApplied()
        && tenancyIsValid.getAsBoolean()) {
      for (Output output : held.pollFirstEntry().getValue()) {
        heldBytes -= output.bytes();
        output.send();
      }
    }
  }

  public boolean hasRoom() {
    return heldBytes < MAX_HELD_BYTES;
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  public void abandon() {
    held.values().forEach(outputs -> outputs.forEach(Output::abandon));
    held.clear();
  }
}
