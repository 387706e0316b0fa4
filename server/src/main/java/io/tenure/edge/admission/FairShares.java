package io.tenure.edge.admission;

import io.tenure.edge.Client;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Who asks something crowded for no more than an equal share of what it serves. */
final class FairShares {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int LEAST_SHARE = 2;

  private final Map<Client, Integer> callsByClient = new HashMap<>();
  private long periodStartNanos;
  private int served;
  private int servedBefore;
  private int equalShare = LEAST_SHARE;

  FairShares(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Counts a call of the client's. */
  boolean asksModestly(Client client, long nowNanos) {
    return callsByClient.merge(client, 1, Integer::sum) <= equalShare && !client.isPushy(nowNanos);
  }

  void served() {
    served++;
  }

  /** Roughly. */
  int servedPerSecond() {
    return Math.max(served, servedBefore);
  }

  void tick(long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      equalShare = Math.max(LEAST_SHARE, served / Math.max(1, callsByClient.size()));
      callsByClient.clear();
      servedBefore = served;
      served = 0;
      periodStartNanos = nowNanos;
    }
  }
}
