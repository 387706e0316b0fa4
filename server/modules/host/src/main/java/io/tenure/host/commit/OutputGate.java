package io.tenure.host.commit;

import io.tenure.flow.Limiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Nothing leaves an object until all that it saw is durable, and nothing leaves while the tenancy
 * has run out. Turns do not wait for their commits; only their output does, here.
 */
public final class OutputGate {
  public interface Output {
    int bytes();

    /** Reads a little of what sending needs, to bring it into the processor's cache. */
    default int touch() {
      return 0;
    }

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

  /** The limiter is shared between threads, so it hears of the bytes in steps of this size. */
  private static final int UNCOUNTED_BYTES = 8 << 10;

  private final BooleanSupplier tenancyIsValid;
  private final Limiter limiter;

  /** What waits only for the tenancy to be valid. */
  private final ArrayDeque<Output> due = new ArrayDeque<>();

  /** A ring with a list for each batch after {@link #appliedBatch}. The lists are used again. */
  private List<List<Output>> byBatch = List.of();

  private long appliedBatch;
  private int waiting;
  private long heldBytes;
  private long countedBytes;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int touched;

  public OutputGate(BooleanSupplier tenancyIsValid, Limiter limiter) {
    this.limiter = limiter;
    this.tenancyIsValid = tenancyIsValid;
  }

  /** Sends the output once this batch has been applied, and after those of earlier batches. */
  public void hold(long batch, Output output) {
    boolean isClear = batch <= appliedBatch && due.isEmpty();
    if (isClear && tenancyIsValid.getAsBoolean()) {
      output.send();
      return;
    }
    (batch <= appliedBatch ? due : listOf(batch)).add(output);
    waiting++;
    heldBytes += output.bytes();
    if (heldBytes - countedBytes >= UNCOUNTED_BYTES) {
      count();
    }
  }

  private List<Output> listOf(long batch) {
    if (batch - appliedBatch > byBatch.size()) {
      int size = Integer.highestOneBit(Math.toIntExact(2 * (batch - appliedBatch)));
      List<List<Output>> larger = new ArrayList<>(Collections.nCopies(size, null));
      for (long each = appliedBatch + 1; each <= appliedBatch + size; each++) {
        larger.set(
            (int) each & (size - 1),
            each <= appliedBatch + byBatch.size() ? listOf(each) : new ArrayList<>());
      }
      byBatch = larger;
    }
    return byBatch.get((int) batch & (byBatch.size() - 1));
  }

  /** To be called whenever a batch has been applied. */
  public void release(long lastAppliedBatch) {
    for (; appliedBatch < lastAppliedBatch; appliedBatch++) {
      moveToDue(listOf(appliedBatch + 1));
    }
    if (!due.isEmpty() && tenancyIsValid.getAsBoolean()) {
      for (Output output = due.poll(); output != null; output = due.poll()) {
        waiting--;
        heldBytes -= output.bytes();
        output.send();
      }
      count();
    }
  }

  private void moveToDue(List<Output> outputs) {
    // They have been out of use for a round trip. Here their waits for memory overlap.
    int sum = 0;
    for (int i = 0; i < outputs.size(); i++) {
      sum += outputs.get(i).touch();
    }
    touched = sum;
    for (int i = 0; i < outputs.size(); i++) {
      due.add(outputs.get(i));
    }
    outputs.clear();
  }

  private void count() {
    limiter.addBytes(heldBytes - countedBytes);
    countedBytes = heldBytes;
  }

  public boolean hasRoomFor(int outputBytes) {
    return limiter.hasRoomFor(outputBytes);
  }

  public boolean isEmpty() {
    return waiting == 0;
  }

  public void abandon() {
    for (int ahead = 1; ahead <= byBatch.size(); ahead++) {
      moveToDue(listOf(appliedBatch + ahead));
    }
    List<Output> all = List.copyOf(due);
    all.forEach(Output::abandon);
    due.clear();
    waiting = 0;
    heldBytes = 0;
    count();
  }
}
