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
 * <p>Their arguments and answers count against a budget. Their number has no limit until a turn
 * runs out of time although its calls were being answered. Its method may then have as many turns
 * open as it can finish in half of that time, and more with each one that finishes.
 */
public final class CallingTurns {
  private static final int LEAST_TURNS = 4;
  private static final long HALF_TIME_NANOS = Duration.ofSeconds(5).toNanos();

  /** A turn that is quicker adds a whole place to the limit, and a slower one a small part. */
  private static final long QUICK_NANOS = HALF_TIME_NANOS / 2;

  private static final double SLOW_GROWTH = 1.0 / 16;

  /** A turn that is slower adds nothing, since with more of them all would run out of time. */
  private static final long LATE_NANOS = HALF_TIME_NANOS + QUICK_NANOS;

  /** A limit ends once it has refused nothing for so long. */
  private static final long LIMIT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Method {
    int open;
    long finished;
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
   * @param isNewWork false if another turn waits for it, or if it only starts afresh
   */
  public Place tryToAdmit(String kind, boolean isNewWork) {
    Method method = methods.computeIfAbsent(kind, _ -> new Method());
    long nowNanos = loop.nanoTime();
    if (isNewWork && method.open >= method.limit) {
      if (nowNanos - method.limitedNanos < LIMIT_NANOS) {
        method.limitedNanos = nowNanos;
        return null;
      }
      method.limit = Double.POSITIVE_INFINITY;
    }
    var place = new Place(method, nowNanos);
    if (isNewWork && !place.tryToReserve(Math.min(method.lastBytes, method.earlierBytes))) {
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
    private long reservedBytes;
    private long usedBytes;
    private boolean hasRunOutOfTime;

    private Place(Method method, long nowNanos) {
      this.method = method;
      this.beganNanos = nowNanos;
      this.finishedBefore = method.finished;
    }

    /** If it returns false, the turn has to be turned away. */
    public boolean tryToHold(long moreBytes) {
      usedBytes += moreBytes;
      boolean hasRoom = tryToReserve(usedBytes);
      if (!hasRoom) {
        noteBytes();
      }
      return hasRoom;
    }

    /** A turn that is larger than the budget gets through while it has most of that itself. */
    private boolean tryToReserve(long wantedBytes) {
      if (wantedBytes <= reservedBytes) {
        return true;
      } else if (!bytes.hasRoomFor(wantedBytes) && 2 * reservedBytes <= bytes.bytes()) {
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
      hasRunOutOfTime = true;
      // One callee that does not answer says nothing about the others.
      if (openNanos > HALF_TIME_NANOS && nowNanos - sentNanos < openNanos / 2) {
        double pace = (double) (method.finished - finishedBefore) / openNanos;
        method.limit = Math.max(LEAST_TURNS, pace * HALF_TIME_NANOS);
        method.limitedNanos = nowNanos;
      }
    }

    /** The turn has an outcome. */
    public void concluded() {
      noteBytes();
      if (!hasRunOutOfTime) {
        method.finished++;
        long tookNanos = loop.nanoTime() - beganNanos;
        method.limit += tookNanos < QUICK_NANOS ? 1 : tookNanos < LATE_NANOS ? SLOW_GROWTH : 0;
      }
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
