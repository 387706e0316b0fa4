package io.tenure.edge.routing;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import java.time.Duration;
import java.util.List;

/**
 * Takes a site off a gateway that answers, but late, as one does whose machine is short of cores.
 *
 * <p>A busy lane sends echoes to its first two gateways at the same moments, so that its own pauses
 * count against both. A gateway may be late only for its load. So sites leave it one by one, stay
 * away for minutes, and return one by one. See journal/gateways.md.
 */
final class GatewayRace {
  private static final long ECHO_NANOS = Duration.ofMillis(250).toNanos();

  /** Between the mean round trips. It is more than the zones of a region differ by. */
  private static final long CLEAR_LEAD_NANOS = Duration.ofMillis(4).toNanos();

  /** A lane leaves after so many looks on average. */
  private static final int LOOKS_TO_LEAVE = 12;

  private static final long SHORTEST_ABSENCE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long LONGEST_ABSENCE_NANOS = Duration.ofMinutes(3).toNanos();

  private final Context context;
  private final Counter left;
  private long dueNanos;

  /** Null unless the first gateway has lost. */
  private Way avoided;

  private long avoidedUntilNanos;

  GatewayRace(Context context) {
    this.context = context;
    this.left = context.meters().counter("tenure.edge.gateways.avoided");
    this.dueNanos = context.nanoTime();
  }

  boolean avoids(Way way) {
    return way.equals(avoided);
  }

  /** Takes the usable gateways of the nearest region, in the order of the map's choice. */
  void tick(List<Way> usable) {
    if (usable.size() < 2 || !avoids(usable.getFirst())) {
      avoided = null;
    }
    long nowNanos = context.nanoTime();
    if (usable.size() >= 2 && nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + ECHO_NANOS;
      look(usable.get(0), usable.get(1), nowNanos);
    }
  }

  private void look(Way first, Way second, long nowNanos) {
    boolean isBusy = first.isInUse() || second.isInUse();
    if (isBusy) {
      first.echo();
      second.echo();
    }
    if (avoided != null && nowNanos - avoidedUntilNanos < 0) {
      return;
    }
    if (!isBusy || first.nanosBehind(second) < CLEAR_LEAD_NANOS) {
      avoided = null;
    } else if (avoided != null || context.random().nextInt(LOOKS_TO_LEAVE) == 0) {
      left.increment(avoided == null ? 1 : 0);
      avoided = first;
      avoidedUntilNanos =
          nowNanos + context.random().nextLong(SHORTEST_ABSENCE_NANOS, LONGEST_ABSENCE_NANOS);
    }
  }
}
