package io.tenure.edge.routing;

import io.tenure.wire.Timeouts;
import java.time.Duration;
import java.util.function.Supplier;

/** Whether one host or gateway seems to be running. One that is talking anyway is never pinged. */
final class HostFailureDetector {
  private static final long QUIET_WITH_ROOMS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PING_OVERDUE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long BLINK_NANOS = Duration.ofMillis(500).toNanos();
  private static final long PING_WHILE_DOWN_NANOS = Duration.ofMillis(300).toNanos();
  private static final long DOUBT_AGAIN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long FLAPPING_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long NANOS_PER_HOST = Duration.ofMillis(50).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

  /** For the pings that no call waits on. The more hosts get them, the less often each does. */
  record Pauses(long withRoomsNanos, long whileDownNanos) {
    static Pauses among(int hostsWithRooms, int hostsDown) {
      return new Pauses(
          Math.clamp(hostsWithRooms * NANOS_PER_HOST, QUIET_WITH_ROOMS_NANOS, LONGEST_PAUSE_NANOS),
          Math.clamp(hostsDown * NANOS_PER_HOST, PING_WHILE_DOWN_NANOS, LONGEST_PAUSE_NANOS));
    }
  }

  private final Supplier<Timeouts> timeouts;
  private long heardNanos;

  /** When it was last heard, or last had no reason to speak. */
  private long quietSinceNanos;

  private long pingedNanos;
  private long downSinceNanos;
  private long lastTickNanos;
  private boolean pinged;
  private boolean fellSilent;
  private boolean down;
  private boolean doubted;
  private boolean stopping;
  private long behindUntilNanos;
  private long returnedNanos;
  private long flapsUntilNanos;

  HostFailureDetector(Supplier<Timeouts> timeouts, long nowNanos) {
    this.timeouts = timeouts;
    heardNanos = nowNanos - DOUBT_AGAIN_NANOS;
    pingedNanos = heardNanos;
    behindUntilNanos = nowNanos;
    quietSinceNanos = nowNanos;
    lastTickNanos = nowNanos;
    returnedNanos = nowNanos - FLAPPING_NANOS;
    flapsUntilNanos = nowNanos;
  }

  boolean isDown() {
    return down;
  }

  long downForNanos(long nowNanos) {
    return down ? nowNanos - downSinceNanos : 0;
  }

  /** Whether it has been heard since that other one was found to be down. */
  boolean hasOutlasted(HostFailureDetector other) {
    return !down && other.down && heardNanos - other.downSinceNanos > 0;
  }

  /** A link that merely blinked should not send objects elsewhere. Silence has had its time. */
  boolean isGivenUp(long nowNanos) {
    return down && (fellSilent || downForNanos(nowNanos) >= BLINK_NANOS);
  }

  boolean isPinged() {
    return pinged;
  }

  /** Its answer to a ping has taken longer than any distance explains. */
  boolean isOverdue(long nowNanos) {
    return pinged && nowNanos - pingedNanos >= PING_OVERDUE_NANOS;
  }

  /** It keeps falling silent and coming back, as a host does whose round trips take seconds. */
  boolean isFlapping(long nowNanos) {
    return nowNanos - flapsUntilNanos < 0;
  }

  void heard(long nowNanos) {
    if (fellSilent) {
      if (nowNanos - returnedNanos < FLAPPING_NANOS) {
        flapsUntilNanos = nowNanos + FLAPPING_NANOS / 2;
      }
      returnedNanos = nowNanos;
    }
    heardNanos = nowNanos;
    quietSinceNanos = nowNanos;
    pinged = false;
    // Whoever speaks after a break may be the next process. If not, its next reply says so.
    stopping &= !down;
    down = false;
    fellSilent = false;
  }

  /** It has said that it is about to end, and has not come back since. */
  boolean isStopping() {
    return stopping;
  }

  void saidStopping(boolean isStopping) {
    stopping = isStopping;
  }

  /** It has just answered a call that had waited for seconds. */
  void answeredLate(long nowNanos) {
    behindUntilNanos = nowNanos + timeouts.get().quietNanos();
  }

  /** It is working through a queue, so a call that it has not answered is late rather than lost. */
  boolean isBehind(long nowNanos) {
    return nowNanos - behindUntilNanos < 0;
  }

  /** The next tick pings it, unless it has just been heard or has lately been pinged. */
  void doubt() {
    doubted = true;
  }

  void markDown(long nowNanos) {
    if (!down) {
      down = true;
      downSinceNanos = nowNanos;
      pinged = false;
    }
  }

  /** Returns whether to ping now. */
  boolean tick(long nowNanos, boolean hasCalls, boolean hasRooms, Pauses pauses) {
    // As of the last tick, since the lane has read its sockets since. It may have stalled itself.
    if (pinged && lastTickNanos - pingedNanos > timeouts.get().pingNanos()) {
      markDown(nowNanos);
      fellSilent = true;
    }
    lastTickNanos = nowNanos;
    if (!hasCalls && !hasRooms) {
      quietSinceNanos = nowNanos;
    }
    boolean isDue = down ? isDueWhileDown(nowNanos, pauses) : isDue(nowNanos, hasCalls, pauses);
    doubted = false;
    if (isDue) {
      pinged = true;
      pingedNanos = nowNanos;
    }
    return isDue;
  }

  private boolean isDue(long nowNanos, boolean hasCalls, Pauses pauses) {
    long quietNanos = hasCalls ? timeouts.get().quietNanos() : pauses.withRoomsNanos();
    boolean isInDoubt =
        doubted
            && nowNanos - heardNanos > timeouts.get().quietNanos()
            && nowNanos - pingedNanos >= DOUBT_AGAIN_NANOS;
    return !pinged && (isInDoubt || nowNanos - quietSinceNanos > quietNanos);
  }

  private boolean isDueWhileDown(long nowNanos, Pauses pauses) {
    long pauseNanos = doubted ? PING_WHILE_DOWN_NANOS : pauses.whileDownNanos();
    return !pinged || nowNanos - pingedNanos > pauseNanos;
  }
}
