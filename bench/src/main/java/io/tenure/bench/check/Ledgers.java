package io.tenure.bench.check;

import io.tenure.bench.workload.Population;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The ledgers of the objects as set-up left them, made on first use, and their latest epochs. */
public final class Ledgers {
  /** Stands for the epoch of an answer that named none. */
  public static final long NO_EPOCH = 0;

  private final Population population;
  private final AtomicReferenceArray<Ledger> ledgers;
  private final AtomicLongArray epochs;

  public Ledgers(Population population, int named) {
    this.population = population;
    this.ledgers = new AtomicReferenceArray<>(named);
    this.epochs = new AtomicLongArray(named);
  }

  public Ledger of(int object) {
    if (object >= ledgers.length()) {
      // A new name is used once.
      return new Ledger(object, 0);
    }
    if (ledgers.get(object) == null) {
      ledgers.compareAndSet(object, null, new Ledger(object, population.initialWrites(object)));
    }
    return ledgers.get(object);
  }

  /** Puts an object's ledger in place of the one that set-up would have left. */
  public void inherit(int object, int earlierOrdinals, int knownSeq) {
    int inOrder = population.initialWrites(object);
    ledgers.set(object, new Ledger(object, inOrder, earlierOrdinals, knownSeq));
  }

  /** Notes the epoch of an answer, and returns the highest that was seen before it. */
  public long noteEpoch(int object, long epoch) {
    return epoch == NO_EPOCH || object >= epochs.length()
        ? NO_EPOCH
        : epochs.getAndAccumulate(object, epoch, Math::max);
  }

  public long epoch(int object) {
    return epochs.get(object);
  }
}
