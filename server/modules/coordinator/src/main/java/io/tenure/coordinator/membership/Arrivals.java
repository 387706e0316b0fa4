package io.tenure.coordinator.membership;

import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * Tells when a wave of new stores has passed. Whatever is laid out in the middle of one crowds the
 * stores that came first, and has to be moved again.
 */
public final class Arrivals {
  private static final Duration LULL_PER_STORE = Duration.ofMillis(500);
  private static final Duration LONGEST_LULL = Duration.ofSeconds(20);
  private static final Duration LULL_BEFORE_MOVES = Duration.ofSeconds(10);
  private static final Duration LONGEST_WAVE = Duration.ofSeconds(90);

  /** While a region has this many times the stores of another, more are probably to come. */
  private static final long LOPSIDED = 8;

  private int stores;
  private int storesInWave;
  private long waveStartedNanos;
  private long lastArrivalNanos;

  public void observe(Collection<List<String>> storesByRegion, long nowNanos) {
    var counts = storesByRegion.stream().mapToInt(List::size).summaryStatistics();
    int fitStores = (int) counts.getSum();
    boolean isLopsided = counts.getMax() > LOPSIDED * counts.getMin();
    if (fitStores > stores) {
      waveStartedNanos = storesInWave == 0 ? nowNanos : waveStartedNanos;
      storesInWave += fitStores - stores;
      lastArrivalNanos = nowNanos;
    }
    stores = fitStores;
    long lullNanos = Math.min(LONGEST_LULL.toNanos(), storesInWave * LULL_PER_STORE.toNanos());
    if ((!isLopsided && nowNanos - lastArrivalNanos >= lullNanos)
        || nowNanos - waveStartedNanos >= LONGEST_WAVE.toNanos()) {
      storesInWave = 0;
    }
  }

  public boolean areOver() {
    return storesInWave == 0;
  }

  /** A move costs more than a late shard, so it waits longer. */
  public boolean areLongOver(long nowNanos) {
    return areOver() && nowNanos - lastArrivalNanos >= LULL_BEFORE_MOVES.toNanos();
  }
}
