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
 * away for minutes, and return one by one. They return sooner if the other turns out later. See
 * journal/gateways.md.
 */
final class GatewayRace {
  private static final long ECHO_NANOS = Duration.ofMillis(100).toNanos();

  /** Between the mean round trips. It is more than the zones of a region differ by. */
  private static final long CLEAR_LEAD_NANOS = Duration.ofMillis(4).toNanos();

  /** A lane leaves a gateway that has lost a random number of looks in a row, up to this. */
  private static final int MOST_LOOKS_TO_LEAVE = 20;

  private static final long SHORTEST_ABSENCE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long LONGEST_ABSENCE_NANOS = Duration.ofMinutes(3).toNanos();

  private final Context context;
  private final Counter left;
  private long dueNanos;

  /** Null unless the first gateway has lost. */
  private Way avoided;

  /** Null until a gateway has been late. */
  private Way leftLast;

  private long avoidedUntilNanos;

  /** It is 0 unless the gateway in use has lost the last look. */
  private int looksToLeave;

  GatewayRace(Context context) {
    this.context = context;
    this.left = context.meters().counter("tenure.edge.gateways.avoided");
    this.dueNanos = context.nanoTime();
  }

  boolean avoids(Way way) {
    return way.equals(avoided);
  }

  /** Whether this is the one that was left last, be it the first choice or the second. */
  boolean wasLate(Way way) {
    return way.equals(leftLast);
  }

  /** Takes the usable gateways of the nearest region, in the order of the map's choice. */
  void tick(List<Way> usable) {
    if (usable.size() < 2 || !avoids(usable.getFirst())) {
      avoided = null;
    }
    long nowNanos = context.nanoTime();
    if (usable.size() >= 2 && nowNanos - dueNanos >= 0) {
      // The lane's tick comes a little early or late.
      dueNanos = nowNanos + ECHO_NANOS * 3 / 4;
      look(usable.get(0), usable.get(1), nowNanos);
    }
  }

  private void look(Way first, Way second, long nowNanos) {
    boolean isBusy = first.isInUse() || second.isInUse();
    if (isBusy) {
      first.echo();
      second.echo();
    }
    long firstBehindNanos = isBusy ? first.nanosBehind(second) : 0;
    if (avoided != null && nowNanos - avoidedUntilNanos >= 0) {
      setAvoided(firstBehindNanos >= CLEAR_LEAD_NANOS ? first : null, nowNanos);
    }
    if ((avoided == null ? firstBehindNanos : -firstBehindNanos) < CLEAR_LEAD_NANOS) {
      looksToLeave = 0;
    } else if (looksToLeave == 0) {
      looksToLeave = 1 + context.random().nextInt(MOST_LOOKS_TO_LEAVE);
    } else if (--looksToLeave == 0) {
      left.increment();
      leftLast = avoided == null ? first : second;
      setAvoided(avoided == null ? first : null, nowNanos);
    }
  }

  private void setAvoided(Way way, long nowNanos) {
    avoided = way;
    avoidedUntilNanos =
        nowNanos + context.random().nextLong(SHORTEST_ABSENCE_NANOS, LONGEST_ABSENCE_NANOS);
  }
}
