package io.tenure.edge.rooms;

import io.tenure.flow.OverloadDetector;
import java.time.Duration;
import java.util.OptionalInt;

/**
 * The rate of events that a lane can deliver to one room. Writers may be at other edges, so a lane
 * that a big room is swamping has to ask the owner to slow down; the queue then forms there.
 */
final class RoomPace {
  /** Fewer deliveries a second than this are not what is crowding the lane. */
  private static final double HEAVY_DELIVERIES = 100_000;

  private static final long WINDOW_NANOS = Duration.ofMillis(200).toNanos();

  /** A backlog of seconds would take five times as long to clear at four fifths of the rate. */
  private static final int FAR_BEHIND = 10 * OverloadDetector.ON_TARGET;

  /**
   * A quiet room is no sign that the rush is over: slow commits make it quiet too, and the calls
   * behind them come all at once. A rising limit that has not crowded the lane for so long is one.
   */
  private static final long CALM_NANOS = Duration.ofSeconds(10).toNanos();

  /** How long a room's events may wait to be handed out. */
  private static final long TARGET_NANOS = Duration.ofMillis(250).toNanos();

  private long windowStartNanos;
  private double events;
  private int roomLateness;
  private int earlierRoomLateness;
  private int earlierLateness;
  private double limit;
  private long crowdedNanos;

  RoomPace(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  boolean isLimited() {
    return limit > 0;
  }

  long nanosUntilNextWindow(long nowNanos) {
    return windowStartNanos + WINDOW_NANOS - nowNanos;
  }

  /** Takes how long the room's own events have been waiting to be handed out. */
  void waited(long delayNanos) {
    long percent = delayNanos / (TARGET_NANOS / OverloadDetector.ON_TARGET);
    roomLateness = Math.clamp(percent, 0, Integer.MAX_VALUE);
  }

  /**
   * Takes how many more events the average seat has been given. Returns the events a second to ask
   * for, if it is time to ask.
   */
  OptionalInt delivered(double count, int seats, int laneLateness, long nowNanos) {
    events += count;
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return OptionalInt.empty();
    }
    double rate = events * 1e9 / (nowNanos - windowStartNanos);
    windowStartNanos = nowNanos;
    events = 0;
    // One late window may have been a pause.
    int lanePressure = Math.min(laneLateness, earlierLateness);
    earlierLateness = laneLateness;
    int roomPressure = Math.min(roomLateness, earlierRoomLateness);
    earlierRoomLateness = roomLateness;
    // Rooms take turns, so one that is far behind wants more than its share, however small it is.
    boolean isHeavy = rate * seats > HEAVY_DELIVERIES || (roomPressure > FAR_BEHIND && rate > 0);
    int pressure = Math.max(lanePressure, roomPressure);
    if (pressure > OverloadDetector.ON_TARGET && isHeavy) {
      limit = (pressure > FAR_BEHIND ? 0.5 : 0.8) * rate;
      crowdedNanos = nowNanos;
    } else if (nowNanos - crowdedNanos > CALM_NANOS) {
      limit = 0;
    } else if (limit <= 2 * rate) {
      limit *= 1.05;
    }
    return limit == 0 ? OptionalInt.empty() : OptionalInt.of((int) Math.ceil(limit));
  }
}
