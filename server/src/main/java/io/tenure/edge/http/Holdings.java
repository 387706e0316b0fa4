package io.tenure.edge.http;

import io.tenure.edge.admission.Budget;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Bounds what one loop's connections hold together: requests that are half read, and answers that
 * are half sent. When it is too much, those that dawdle go first, and then the one that grew.
 * Giving up on the oldest instead would waste the uploads that are nearest their end.
 */
final class Holdings {
  /** An ordinary request that came in two packets is never the one to go. */
  private static final int SMALL_BYTES = 8 << 10;

  private static final long DAWDLING_NANOS = Duration.ofSeconds(2).toNanos();

  interface Holder {
    /** Lets go of all that it holds. */
    void shed();
  }

  private record Held(long bytes, long sinceNanos) {}

  private final Budget.Share share;
  private final LongSupplier nanoTime;
  private final SequencedMap<Holder, Held> holders = new LinkedHashMap<>();
  private long shedCount;

  Holdings(Budget budget, LongSupplier nanoTime) {
    this.share = budget.newShare();
    this.nanoTime = nanoTime;
  }

  long bytes() {
    return share.bytes();
  }

  long shedCount() {
    return shedCount;
  }

  void hold(Holder holder, long heldBytes) {
    Held before = holders.getOrDefault(holder, new Held(0, nanoTime.getAsLong()));
    holders.put(holder, new Held(heldBytes, before.sinceNanos()));
    share.add(heldBytes - before.bytes());
    while (share.isExceeded() && isDawdling(holders.firstEntry())) {
      shed(holders.firstEntry().getKey());
    }
    if (share.isExceeded() && heldBytes > SMALL_BYTES && holders.containsKey(holder)) {
      shed(holder);
    }
  }

  void release(Holder holder) {
    Held held = holders.remove(holder);
    share.add(held == null ? 0 : -held.bytes());
  }

  private boolean isDawdling(Map.Entry<Holder, Held> holder) {
    return nanoTime.getAsLong() - holder.getValue().sinceNanos() > DAWDLING_NANOS;
  }

  private void shed(Holder holder) {
    shedCount++;
    release(holder);
    holder.shed();
  }
}
