package io.tenure.simulation;

import java.time.Duration;
import java.util.List;

/**
 * What differs from one seed to the next, besides the faults.
 *
 * @param hasFlood turns are slow, and for a while one object gets far more calls than it can serve
 * @param clocksAreSound if not, clocks run at wild rates, and clients ask for quorum reads
 */
record Weather(
    boolean clocksAreSound,
    Duration idleRelease,
    Duration keyWindow,
    int objects,
    int millisBetweenCalls,
    int millisBetweenFaults,
    boolean hasFlood) {

  static Weather draw(World world) {
    return new Weather(
        world.chance(0.85),
        Duration.ofMillis(world.pick(List.of(100, 1000, 60_000))),
        Duration.ofSeconds(world.pick(List.of(6, 3600, 3600))),
        world.pick(List.of(1, 3, 8)),
        world.pick(List.of(60, 200, 600)),
        world.pick(List.of(1000, 3000, 8000)),
        world.chance(0.02));
  }

  double drawClockRate(World world) {
    return clocksAreSound ? world.random.nextDouble(0.95, 1.05) : world.random.nextDouble(0.4, 1.6);
  }
}
