package io.tenure.edge.routing;

import io.tenure.cluster.Context;
import io.tenure.cluster.Crew;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Picks the host that should claim an object. Every edge that sees the same hosts alive picks the
 * same one, so hundreds of edges cause one claim; edges that disagree cost only a redirect.
 *
 * <p>A host may decline, and is then passed over for a moment. If no host is left, the first in
 * line has to take the object, unless its shard's answers come too late and another's do not. A
 * host that keeps falling silent is passed over without being asked, since its answer would take
 * seconds.
 */
final class Candidates {
  private static final long SHUN_NANOS = Duration.ofSeconds(3).toNanos();

  /** Time for a host to find a new leader, and to have one commit answered. */
  private static final long SHORTEST_SHUN_NANOS = Duration.ofMillis(300).toNanos();

  private static final long DECLINE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A whole region may have restarted, and a call has no time to ask dozens of hosts in turn. */
  private static final int MOST_DECLINES_PER_REGION = 3;

  /** A host whose round trips take seconds is slow to say so again. */
  private static final long LATE_NANOS = Duration.ofSeconds(10).toNanos();

  record Candidate(String host, boolean mayDecline) {}

  private record Seat(int shard, String host) {}

  private record Decline(long nanos, boolean isLate) {}

  private final Context context;
  private final Hosts hosts;
  private final Rosters rosters;
  private final Map<Seat, Long> shunnedSinceNanos = new HashMap<>();
  private final Map<Seat, Decline> declines = new HashMap<>();

  Candidates(Context context, Hosts hosts, Rosters rosters) {
    this.rosters = rosters;
    this.context = context;
    this.hosts = hosts;
  }

  /** The host is running, but cannot reach this shard. */
  void shun(int shard, String host) {
    shunnedSinceNanos.put(new Seat(shard, host), context.nanoTime());
  }

  void declined(int shard, String host, Reply reply) {
    declines.put(new Seat(shard, host), new Decline(context.nanoTime(), reply.getHostIsLate()));
  }

  /** The decliners are the hosts that have declined this very call. */
  Optional<Candidate> choose(String object, int shard, List<String> decliners) {
    if (rosters.isRecovering(shard) && awaitsFirstInLine(object, shard)) {
      return Optional.empty();
    }
    Optional<Candidate> chosen = chooseAmongUsable(object, shard, decliners);
    return chosen.isEmpty() && liftShuns(shard)
        ? chooseAmongUsable(object, shard, decliners)
        : chosen;
  }

  /**
   * After an outage, the hosts beside the new leader get through to it first. They would be given
   * every region's backlog, so the host that is first in line is asked again and again for a
   * moment.
   */
  private boolean awaitsFirstInLine(String object, int shard) {
    shunnedSinceNanos.entrySet().removeIf(shun -> isOld(shun, shard));
    return context
        .layout()
        .crew(shard)
        .choose(object, host -> !hosts.isGivenUp(host) && !hosts.isStopping(host))
        .filter(host -> !isUsable(shard, host) && !isLate(shard, host))
        .isPresent();
  }

  /**
   * During a slow election every host finds the shard unreachable. That says nothing against them
   * once it has a leader. Returns whether any host may be tried again.
   */
  private boolean liftShuns(int shard) {
    Predicate<Map.Entry<Seat, Long>> isOld = shun -> isOld(shun, shard);
    return shunnedSinceNanos.entrySet().stream().anyMatch(isOld)
        && rosters.isLed(shard)
        && shunnedSinceNanos.entrySet().removeIf(isOld);
  }

  private boolean isOld(Map.Entry<Seat, Long> shun, int shard) {
    return shun.getKey().shard() == shard
        && context.nanoTime() - shun.getValue() > SHORTEST_SHUN_NANOS;
  }

  private Optional<Candidate> chooseAmongUsable(String object, int shard, List<String> decliners) {
    Crew crew = context.layout().crew(shard);
    Predicate<String> isTimely = host -> isUsable(shard, host) && !isLate(shard, host);
    Predicate<String> isWilling =
        host -> !hasJustDeclined(shard, host) && isWorthAsking(host, decliners);
    return crew.choose(object, isTimely.and(isWilling))
        .map(host -> new Candidate(host, true))
        .or(
            () ->
                crew.choose(object, isTimely)
                    .or(() -> amongLateHosts(object, shard))
                    .map(host -> new Candidate(host, false)))
        .filter(candidate -> !hosts.isDown(candidate.host()));
  }

  /** A host that is still late keeps saying so, so the oldest such word is the likeliest stale. */
  private Optional<String> amongLateHosts(String object, int shard) {
    long oldestNanos =
        context.layout().group(shard).getHostsList().stream()
            .filter(host -> isUsable(shard, host))
            .mapToLong(host -> nanosSinceLate(shard, host))
            .max()
            .orElse(0);
    return context
        .layout()
        .crew(shard)
        .choose(
            object,
            host ->
                isUsable(shard, host)
                    && nanosSinceLate(shard, host) >= oldestNanos - DECLINE_NANOS / 2);
  }

  private boolean isUsable(int shard, String host) {
    Long sinceNanos = shunnedSinceNanos.get(new Seat(shard, host));
    return (sinceNanos == null || context.nanoTime() - sinceNanos > SHUN_NANOS)
        && !hosts.isGivenUp(host)
        && !hosts.isStopping(host);
  }

  private boolean isLate(int shard, String host) {
    return nanosSinceLate(shard, host) < LATE_NANOS;
  }

  private long nanosSinceLate(int shard, String host) {
    if (hosts.isFlapping(host)) {
      return 0;
    }
    Decline decline = declines.get(new Seat(shard, host));
    return decline != null && decline.isLate() ? context.nanoTime() - decline.nanos() : LATE_NANOS;
  }

  private boolean hasJustDeclined(int shard, String host) {
    Decline decline = declines.get(new Seat(shard, host));
    return decline != null && context.nanoTime() - decline.nanos() <= DECLINE_NANOS;
  }

  private boolean isWorthAsking(String host, List<String> decliners) {
    if (decliners.isEmpty()) {
      return true;
    }
    String region = context.layout().regionOf(host);
    long neighbours =
        decliners.stream().filter(it -> context.layout().regionOf(it).equals(region)).count();
    return !decliners.contains(host) && neighbours < MOST_DECLINES_PER_REGION;
  }
}
