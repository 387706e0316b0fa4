package io.tenure.host.turn;

import io.tenure.flow.Limiter;
import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the turns of one loop that wait for their calls. They hold no thread and stand in no
 * queue, so no other limit sees them.
 *
 * <p>Their arguments and answers count against a budget. The deeper a turn is in a chain of calls,
 * the more of that it may fill, so callers never hold the room that their callees need.
 *
 * <p>Their number has no limit until many run out of time together although their calls were being
 * answered. Their method may then have as many turns open as it can finish in half of that time,
 * and more with each one that finishes.
 */
public final class CallingTurns {
  private static final int LEAST_TURNS = 4;

  /** Fewer turns that run out of time together may just be too long. */
  private static final int CROWD = 32;

  private static final double FILL_FOR_NEW_WORK = 0.2;
  private static final double FILL_FOR_ROOTS = 0.4;

  /** Each depth leaves this share of what the one above has left. */
  private static final double LEFT_BY_DEPTH = 2.0 / 3;

  private static final long HALF_TIME_NANOS = Duration.ofSeconds(5).toNanos();

  /** A turn that is quicker adds a whole place to the limit, and a slower one a small part. */
  private static final long QUICK_NANOS = HALF_TIME_NANOS / 2;

  private static final double MIDDLE_GROWTH = 0.4;
  private static final double SLOW_GROWTH = 1.0 / 16;

  /** A turn that is slower adds nothing, since with more of them all would run out of time. */
  private static final long LATE_NANOS = HALF_TIME_NANOS + QUICK_NANOS;

  /** A limit ends once it has refused nothing for so long. */
  private static final long LIMIT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Method {
    int open;
    long finished;
    long lost;
    double limit = Double.POSITIVE_INFINITY;
    long limitedNanos;

    /** What its last two turns have held. One large turn says nothing about the next. */
    long lastBytes;

    long earlierBytes;
  }

  private final Loop loop;
  private final Limiter bytes;
  private final Map<String, Method> methods = new HashMap<>();

  CallingTurns(Loop loop, Limiter bytes) {
    this.loop = loop;
    this.bytes = bytes;
  }

  /**
   * Returns null if there is no room for the turn.
   *
   * @param depth how many turns wait for it
   * @param argumentBytes those of its first call
   */
  public Place tryToAdmit(String kind, int depth, boolean startsAfresh, long argumentBytes) {
    boolean isNewWork = depth == 0 && !startsAfresh;
    Method method = methods.computeIfAbsent(kind, _ -> new Method());
    long nowNanos = loop.nanoTime();
    if (isNewWork && method.open >= method.limit) {
      if (nowNanos - method.limitedNanos < LIMIT_NANOS) {
        method.limitedNanos = nowNanos;
        return null;
      }
      method.limit = Double.POSITIVE_INFINITY;
    }
    var place = new Place(method, depth, nowNanos);
    long expectedBytes = Math.max(argumentBytes, Math.min(method.lastBytes, method.earlierBytes));
    if (isNewWork && !place.tryToReserve(expectedBytes, FILL_FOR_NEW_WORK)) {
      return null;
    }
    method.open++;
    return place;
  }

  /** One attempt at a turn, from its first call to its end. */
  public final class Place {
    private final Method method;
    private final long beganNanos;
    private final long finishedBefore;
    private final long lostBefore;
    private final double mostFill;
    private long reservedBytes;
    private long usedBytes;
    private boolean hasRunOutOfTime;

    private Place(Method method, int depth, long nowNanos) {
      this.lostBefore = method.lost;
      this.mostFill = 1 - (1 - FILL_FOR_ROOTS) * StrictMath.pow(LEFT_BY_DEPTH, depth);
      this.method = method;
      this.beganNanos = nowNanos;
      this.finishedBefore = method.finished;
    }

    /** If it returns false, the turn has to be turned away. */
    public boolean tryToHold(long moreBytes) {
      usedBytes += moreBytes;
      boolean hasRoom = tryToReserve(usedBytes, mostFill);
      if (!hasRoom) {
        noteBytes();
      }
      return hasRoom;
    }

    /** A turn that is larger than the budget gets through while it has most of that itself. */
    private boolean tryToReserve(long wantedBytes, double fill) {
      if (wantedBytes <= reservedBytes) {
        return true;
      }
      boolean hasRoom =
          wantedBytes <= Limiter.SMALL_BYTES
              ? bytes.hasRoomFor(wantedBytes)
              : bytes.fillOfProcess() <= fill;
      if (!hasRoom && 2 * reservedBytes <= bytes.bytes()) {
        return false;
      }
      bytes.addBytes(wantedBytes - reservedBytes);
      reservedBytes = wantedBytes;
      return true;
    }

    /** The turn's time has ended during a call that was sent at this moment. */
    public void ranOutOfTime(long sentNanos) {
      long nowNanos = loop.nanoTime();
      long openNanos = nowNanos - beganNanos;
      // One callee that does not answer says nothing about the others.
      boolean counts =
          !hasRunOutOfTime && openNanos > HALF_TIME_NANOS && nowNanos - sentNanos < openNanos / 2;
      hasRunOutOfTime = true;
      method.lost += counts ? 1 : 0;
      boolean isLimited =
          Double.isFinite(method.limit) && nowNanos - method.limitedNanos < LIMIT_NANOS;
      if (counts && (method.lost - lostBefore >= CROWD || (isLimited && isSharedFate()))) {
        double pace = (double) (method.finished - finishedBefore) / openNanos;
        method.limit = Math.max(LEAST_TURNS, pace * HALF_TIME_NANOS);
        method.limitedNanos = nowNanos;
      }
    }

    /** Whether about as many have run out of time beside this turn as have finished. */
    private boolean isSharedFate() {
      return 2 * (method.lost - lostBefore) > method.finished - finishedBefore;
    }

    /** The turn has an outcome. */
    public void concluded() {
      noteBytes();
      if (!hasRunOutOfTime) {
        method.finished++;
        method.limit += growthAfter(loop.nanoTime() - beganNanos);
      }
    }

    private static double growthAfter(long tookNanos) {
      if (tookNanos < HALF_TIME_NANOS) {
        return tookNanos < QUICK_NANOS ? 1 : MIDDLE_GROWTH;
      }
      return tookNanos < LATE_NANOS ? SLOW_GROWTH : 0;
    }

    private void noteBytes() {
      method.earlierBytes = method.lastBytes;
      method.lastBytes = usedBytes;
    }

    /** To be called once. */
    public void leave() {
      method.open--;
      bytes.addBytes(-reservedBytes);
    }
  }
}
