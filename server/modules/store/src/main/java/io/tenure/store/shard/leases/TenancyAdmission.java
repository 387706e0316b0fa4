package io.tenure.store.shard.leases;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.loop.Loop;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Timeouts;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether a leader logs a host's request for a tenancy. The terms are the host's own, and
 * the record of all living tenancies is written anew with every log entry, so both are bounded.
 */
public final class TenancyAdmission {
  /** A host has one for each loop, and briefly one more for each request that it has repeated. */
  public static final int MOST_PER_HOST = 4096;

  /** Epochs stay exact in JSON, and far from overflowing. */
  private static final long HIGHEST_EPOCH_FLOOR = 1L << 53;

  /** The fields of a later version are kept too. */
  private static final int LARGEST_TERMS_BYTES = 64;

  private static final long COUNT_AFRESH_NANOS = SECONDS.toNanos(1);

  private final Tenancies tenancies;
  private final Loop loop;

  /** By host: those that were alive when the count began, and those admitted since. */
  private final Map<String, Integer> counts = new HashMap<>();

  private long countedNanos;

  public TenancyAdmission(Tenancies tenancies, Loop loop) {
    this.tenancies = tenancies;
    this.loop = loop;
    this.countedNanos = loop.nanoTime() - COUNT_AFRESH_NANOS;
  }

  public boolean admits(String host, OpenTenancy terms) {
    if (loop.nanoTime() - countedNanos >= COUNT_AFRESH_NANOS) {
      countedNanos = loop.nanoTime();
      counts.clear();
      tenancies.alive().forEach(tenancy -> counts.merge(tenancy.getHost(), 1, Integer::sum));
    }
    return areSound(terms) && counts.merge(host, 1, Integer::sum) <= MOST_PER_HOST;
  }

  /** With a longer tenancy, a host would keep its objects long after it had been shut out. */
  private static boolean areSound(OpenTenancy terms) {
    return terms.getSerializedSize() <= LARGEST_TERMS_BYTES
        && terms.getLengthMillis() > 0
        && terms.getLengthMillis() <= Timeouts.LONGEST_SETTING.toMillis()
        && terms.getEpochFloor() >= 0
        && terms.getEpochFloor() < HIGHEST_EPOCH_FLOOR;
  }
}
