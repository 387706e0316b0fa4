package io.tenure.store.shard.leases;

import io.tenure.wire.TenancyRecord;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps a lease for the host that has insisted on it, for a moment. The holder's own callers would
 * otherwise have it claim the object again as soon as it had released it.
 *
 * <p>A leader heeds this only by putting other hosts' claims off, so safety does not depend on it.
 * It reads no clock.
 */
public final class Reservations {
  /** An edge repeats its call, and with it the claim, well within this time. */
  private static final long LASTS_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MOST_OBJECTS = 100_000;

  private record Reservation(String host, long untilNanos) {}

  /** Oldest first. */
  private final SequencedMap<String, Reservation> byObject = new LinkedHashMap<>();

  public void reserve(String object, String host, long nowNanos) {
    if (byObject.size() < MOST_OBJECTS) {
      byObject.putLast(object, new Reservation(host, nowNanos + LASTS_NANOS));
    }
  }

  public void dropExpired(long nowNanos) {
    while (!byObject.isEmpty() && nowNanos - byObject.firstEntry().getValue().untilNanos() > 0) {
      byObject.pollFirstEntry();
    }
  }

  /**
   * Whether the lease is being kept for another host.
   *
   * @param claimant null if that tenancy has ended
   */
  public boolean holdsBack(String object, TenancyRecord claimant) {
    Reservation reservation = byObject.get(object);
    return reservation != null
        && claimant != null
        && !reservation.host().equals(claimant.getHost());
  }
}
