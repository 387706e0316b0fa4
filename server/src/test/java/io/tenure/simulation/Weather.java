package io.tenure.simulation;

import java.time.Duration;
import java.util.List;

/**
 * What differs from one seed to the next, besides the faults.
 *
 * @param hasFlood turns are slow, and for a while one object gets far more calls than it can serve
 * @param hasLastingFaults faults stop coming early, and none is mended until the storm is over
 * @param clocksAreSound if not, clocks run at wild rates, and clients ask for quorum reads
 */
record Weather(
    boolean clocksAreSound,
    Duration idleRelease,
    Duration keyWindow,
    int objects,
    int millisBetweenCalls,
    int millisBetweenFaults,
    boolean hasFlood,
    boolean hasLastingFaults,
    int eventsKept) {

  private static final int PLENTY_OF_EVENTS = 4096;

  /** For tests that bring their own faults, and want every event. */
  Weather(
      boolean clocksAreSound,
      Duration idleRelease,
      Duration keyWindow,
      int objects,
      int millisBetweenCalls,
      int millisBetweenFaults,
      boolean hasFlood) {
    this(
        clocksAreSound,
        idleRelease,
        keyWindow,
        objects,
        millisBetweenCalls,
        millisBetweenFaults,
        hasFlood,
        false,
        PLENTY_OF_EVENTS);
  }

  static Weather draw(World world) {
    boolean hasLastingFaults = world.chance(0.25);
    return new Weather(
        world.chance(0.85),
        Duration.ofMillis(world.pick(List.of(100, 1000, 60_000))),
        Duration.ofSeconds(world.pick(List.of(6, 3600, 3600))),
        world.pick(List.of(1, 3, 8)),
        world.pick(List.of(60, 200, 600)),
        hasLastingFaults ? 2500 : world.pick(List.of(1000, 3000, 8000)),
        world.chance(0.02),
        hasLastingFaults,
        world.pick(List.of(5, PLENTY_OF_EVENTS, PLENTY_OF_EVENTS)));
  }

  double fastestClockRate() {
    return clocksAreSound ? 1.05 : 1.6;
  }

  double drawClockRate(World world) {
    return world.random.nextDouble(2 - fastestClockRate(), fastestClockRate());
  }
}
