package io.tenure.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The wall clocks of a leader's peers, as their replies show them. Any thread may use it. */
final class PeerClocks {
  /** A reading may seem to be ahead by as much as its round trip. */
  private static final long LONGEST_ROUND_TRIP_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long LONGEST_AGE_NANOS = Duration.ofSeconds(30).toNanos();

  private record Reading(long wallMillis, long askedNanos) {}

  private final Map<String, Reading> readings = new ConcurrentHashMap<>();

  void replied(String peer, long wallMillis, long askedNanos, long nowNanos) {
    if (nowNanos - askedNanos <= LONGEST_ROUND_TRIP_NANOS) {
      readings.put(peer, new Reading(wallMillis, askedNanos));
    }
  }

  /** What they show now, for the peers that have replied lately. */
  List<Long> wallMillis(long nowNanos) {
    return readings.values().stream()
        .filter(it -> nowNanos - it.askedNanos <= LONGEST_AGE_NANOS)
        .map(it -> it.wallMillis + NANOSECONDS.toMillis(nowNanos - it.askedNanos))
        .toList();
  }
}
