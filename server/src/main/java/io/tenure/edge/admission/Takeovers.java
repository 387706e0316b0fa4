package io.tenure.edge.admission;

import io.tenure.flow.OverloadDetector;
import java.time.Duration;

/**
 * Tells whether a lane's new work should give way to its takeovers. A <em>takeover</em> is a call
 * that goes to an heir because its object's own host is lost.
 *
 * <p>Takeovers may queue in the lane, on a link, at the heir and at its shard. Each of those is
 * shared with the calls of objects that are up, and none need be late enough to call itself
 * overloaded. So the lane goes by the time that its takeovers take in all. See
 * journal/giving-way.md.
 */
public final class Takeovers {
  /** A first write at a distant heir takes about 600 ms even if nothing queues. */
  private static final long TARGET_NANOS = Duration.ofMillis(750).toNanos();

  /** The delay is an average over about so many of the latest takeovers. */
  private static final int REMEMBERED = 64;

  /** Fewer open takeovers are no backlog, however slow they are. */
  private static final int LEAST_BACKLOG = 250;

  /** Nor do they hold others back if the lane has over so many open calls for each of them. */
  private static final int MOST_CALLS_PER_TAKEOVER = 5;

  /** Other calls are several times as quick, so this leaves them about a quarter of the answers. */
  private static final int TAKEOVERS_PER_PLACE = 8;

  private static final int LEAST_PLACES = 128;

  /** The objects that give way must take writes within ten seconds too. */
  private static final long LONGEST_PRECEDENCE_NANOS = Duration.ofSeconds(7).toNanos();

  /** A backlog that returns sooner than this is the same one. */
  private static final long GAP_NANOS = Duration.ofSeconds(3).toNanos();

  private int open;
  private long delayNanos;

  /** When the first and the latest call of the backlog were served. */
  private long firstServedNanos;

  private long lastServedNanos;

  Takeovers(long nowNanos) {
    lastServedNanos = nowNanos - LONGEST_PRECEDENCE_NANOS;
    firstServedNanos = lastServedNanos;
  }

  public void began() {
    open++;
  }

  public void ended() {
    open--;
  }

  /** An owner has answered a takeover, which has yet to be {@link #ended}. */
  public void served(long startedNanos, long nowNanos) {
    if (open < LEAST_BACKLOG) {
      return;
    }
    if (nowNanos - lastServedNanos >= GAP_NANOS) {
      firstServedNanos = nowNanos;
      delayNanos = 0;
    }
    lastServedNanos = nowNanos;
    // Until the first was served, all waited for an election or for a tenancy to end.
    long tookNanos = Math.min(nowNanos - startedNanos, nowNanos - firstServedNanos);
    delayNanos += (tookNanos - delayNanos) / REMEMBERED;
  }

  /** The pressure on new work: the takeovers' delay as a percentage of its target, or 0. */
  int pressure(int callsOpen, long nowNanos) {
    boolean havePrecedence =
        open >= Math.max(LEAST_BACKLOG, callsOpen / MOST_CALLS_PER_TAKEOVER)
            && nowNanos - firstServedNanos < LONGEST_PRECEDENCE_NANOS;
    return havePrecedence ? (int) (delayNanos * OverloadDetector.ON_TARGET / TARGET_NANOS) : 0;
  }

  /** How many calls new work may keep open, whatever the pressure. */
  int placesForNewWork() {
    return Math.max(LEAST_PLACES, open / TAKEOVERS_PER_PLACE);
  }
}
