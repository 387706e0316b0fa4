package io.tenure.edge.rooms;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The socket writes that a lane can spare for its big rooms. A write costs about the same whether
 * it carries one event or ten. So a big room that has used up its writes gathers its events for a
 * while, and only that room waits. An event that comes after a quiet spell never does.
 *
 * <p>How many can be spared follows from how busy the cores are, since a machine's cost of a packet
 * is mostly outside this process. See journal/big-rooms.md.
 */
final class CrowdWrites {
  /** In one lane. Going round so few takes under a millisecond. */
  static final int LARGEST_SMALL_ROOM = 64;

  static final long LONGEST_GATHERING_NANOS = Duration.ofMillis(160).toNanos();
  private static final long NANOS_PER_SECOND = Duration.ofSeconds(1).toNanos();

  /** About a third of a core. */
  private static final long PER_SECOND_ON_IDLE_CORES = 50_000;

  private static final long LEAST_PER_SECOND = 1000;

  private final Loop loop;
  private final LongSupplier callsTaken;
  private long paidUntilNanos;
  private long countedNanos;
  private long countedCalls;
  private long callsPerSecond;

  /** {@code callsTaken} counts all the calls that the lane has ever taken. */
  CrowdWrites(Loop loop, LongSupplier callsTaken) {
    this.loop = loop;
    this.callsTaken = callsTaken;
    this.paidUntilNanos = loop.nanoTime();
    this.countedNanos = paidUntilNanos;
  }

  /** A room is about to write to so many sockets. Returns for how long it then has to gather. */
  long spend(int sockets) {
    if (sockets <= LARGEST_SMALL_ROOM) {
      return 0;
    }
    long nowNanos = loop.nanoTime();
    long owedNanos = Math.max(0, paidUntilNanos - nowNanos);
    long costNanos = sockets * NANOS_PER_SECOND / perSecond(nowNanos);
    paidUntilNanos = nowNanos + Math.min(owedNanos + costNanos, LONGEST_GATHERING_NANOS);
    return paidUntilNanos - nowNanos;
  }

  /** A lane with many calls has a machine to match, to which a small crowd adds little. */
  private long perSecond(long nowNanos) {
    if (nowNanos - countedNanos >= NANOS_PER_SECOND) {
      long calls = callsTaken.getAsLong();
      callsPerSecond = (long) ((calls - countedCalls) * 1e9 / (double) (nowNanos - countedNanos));
      countedCalls = calls;
      countedNanos = nowNanos;
    }
    return switch (loop.cpuLoad()) {
      case LIGHT -> PER_SECOND_ON_IDLE_CORES;
      case MODERATE -> Math.max(LEAST_PER_SECOND, callsPerSecond / 2);
      case FULL -> LEAST_PER_SECOND;
    };
  }
}
