package io.tenure.net;

import io.tenure.loop.Beat;
import io.tenure.loop.Cadence;
import io.tenure.wire.Carried;

/**
 * How often a link sends what it carries between sites and hosts. A site has only a call or two in
 * a millisecond, so these need a slower beat than other messages to share a packet. It is the
 * link's, since all the loops of a node share that. journal/gateways.md has the other beats tried.
 */
final class CarriedBeats {
  /** About 4 ms. */
  private static final Beat WITH_SITES = Beat.atMost(1 << 22);

  /** About 2 ms. Here the calls of many sites have met. */
  private static final Beat WITH_HOSTS = Beat.atMost(1 << 21);

  /**
   * Busy loops read their sockets on a quicker beat of the same clock. A write at that very moment
   * would just miss all that they pass on, so it comes when they have mostly ended their passes.
   */
  private static final long LATE_NANOS = Cadence.SHORT_PERIOD_NANOS / 2;

  private CarriedBeats() {}

  /** When a link may send this, if it last sent its like at {@code lastNanos}. */
  static long firstAfter(long lastNanos, Carried carried) {
    Carried.Leg leg = carried.getLeg();
    boolean isWithSite = leg == Carried.Leg.FROM_SITE || leg == Carried.Leg.TO_SITE;
    return (isWithSite ? WITH_SITES : WITH_HOSTS).firstAfter(lastNanos - LATE_NANOS) + LATE_NANOS;
  }
}
