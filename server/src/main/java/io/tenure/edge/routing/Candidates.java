package io.tenure.edge.routing;

import io.tenure.cluster.Context;
import io.tenure.cluster.Crew;
import io.tenure.wire.Reply;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Picks the host that should claim an object. Every edge that sees the same hosts alive picks the
 * same one, so hundreds of edges cause one claim; edges that disagree cost only a redirect.
 *
 * <p>A host may decline, and is then passed over for a moment, though for only half of the names if
 * it is merely a little behind. After that it is picked for more and more {@linkplain Shares
 * shares} of the names, until it has all or declines again. If no host is left, the first in line
 * that is not far behind the others has to take the object. A host that keeps falling silent is
 * passed over without being asked, since its answer would take seconds.
 */
final class Candidates {
  private static final long SHUN_NANOS = Duration.ofSeconds(3).toNanos();

  /** Time for a host to find a new leader, and to have one commit answered. */
  private static final long SHORTEST_SHUN_NANOS = Duration.ofMillis(300).toNanos();

  private static final long DECLINE_NANOS = Duration.ofSeconds(1).toNanos();

  /** All at once, the claims would swamp the host before it could say so. */
  private static final long RAMP_NANOS = Duration.ofSeconds(4).toNanos();

  /** A whole region may have restarted, and a call has no time to ask dozens of hosts in turn. */
  private static final int MOST_DECLINES_PER_REGION = 3;

  /** About what the way to another region costs. */
  private static final long LAG_TOLERANCE_MILLIS = 150;

  /** A host's word must not keep it from its objects for long. */
  private static final long LONGEST_LAG_MILLIS = 10_000;

  /** A host that is catching up has no queue yet, and would otherwise seem the best of all. */
  private static final long HANDICAP_OF_UNFIT_MILLIS = 1000;

  record Candidate(String host, boolean mayDecline) {}

  private record Seat(int shard, String host) {}

  private record Decline(long nanos, long lagMillis, long handicapMillis) {}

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
    long lagMillis = Math.min(Integer.toUnsignedLong(reply.getLagMillis()), LONGEST_LAG_MILLIS);
    long handicapMillis = reply.getHostIsUnfit() ? HANDICAP_OF_UNFIT_MILLIS : 0;
    declines.put(new Seat(shard, host), new Decline(context.nanoTime(), lagMillis, handicapMillis));
  }

  /** The decliners are the hosts that have declined this very call. */
  Optional<Candidate> choose(String object, int shard, List<String> decliners) {
    Optional<Candidate> chosen = chooseAmongUsable(object, shard, decliners);
    return chosen.isEmpty() && liftShuns(shard)
        ? chooseAmongUsable(object, shard, decliners)
        : chosen;
  }

  /**
   * During a slow election every host finds the shard unreachable. That says nothing against them
   * once it has a leader. Returns whether any host may be tried again.
   */
  private boolean liftShuns(int shard) {
    Predicate<Map.Entry<Seat, Long>> isOld =
        shun ->
            shun.getKey().shard() == shard
                && context.nanoTime() - shun.getValue() > SHORTEST_SHUN_NANOS;
    return shunnedSinceNanos.entrySet().stream().anyMatch(isOld)
        && rosters.isLed(shard)
        && shunnedSinceNanos.entrySet().removeIf(isOld);
  }

  private Optional<Candidate> chooseAmongUsable(String object, int shard, List<String> decliners) {
    Crew crew = context.layout().crew(shard);
    long pauseNanos = DECLINE_NANOS + RAMP_NANOS * Shares.of(object) / Shares.COUNT;
    Predicate<String> isWilling =
        host ->
            (!hasDeclinedWithin(pauseNanos, shard, host)
                    || isWorthAskingWhileFull(object, shard, host))
                && isWorthAsking(host, decliners)
                && !hosts.isFlapping(host);
    return crew.choose(object, host -> isUsable(shard, host) && isWilling.test(host))
        .map(host -> new Candidate(host, true))
        .or(() -> lastResort(object, shard, decliners).map(host -> new Candidate(host, false)))
        .filter(candidate -> !hosts.isDown(candidate.host()));
  }

  /**
   * A full host still serves what it holds, and it probably holds the objects that are its own. Any
   * other host could only find that out by a claim, and then send the call back. It also goes on
   * claiming in some shares.
   */
  private boolean isWorthAskingWhileFull(String object, int shard, String host) {
    Decline decline = declines.get(new Seat(shard, host));
    return decline.handicapMillis() == 0
        && decline.lagMillis() < LONGEST_LAG_MILLIS
        && (Shares.of(object) < Shares.keptByFullHost(decline.lagMillis())
            || context.layout().crew(shard).ownerOf(object).filter(host::equals).isPresent());
  }

  private Optional<String> lastResort(String object, int shard, List<String> decliners) {
    long leastLagMillis =
        context.layout().group(shard).getHostsList().stream()
            .filter(host -> isUsable(shard, host))
            .flatMapToLong(host -> knownLagMillisOf(shard, host, decliners).stream())
            .min()
            .orElse(0);
    long limitMillis = leastLagMillis + LAG_TOLERANCE_MILLIS;
    return context
        .layout()
        .crew(shard)
        .choose(object, host -> isUsable(shard, host) && lagMillisOf(shard, host) <= limitMillis);
  }

  /** A host may have declined this call while it was being sent to another shard's crew. */
  private OptionalLong knownLagMillisOf(int shard, String host, List<String> decliners) {
    if (declines.containsKey(new Seat(shard, host)) || hosts.isFlapping(host)) {
      return OptionalLong.of(lagMillisOf(shard, host));
    }
    return decliners.contains(host)
        ? OptionalLong.of(HANDICAP_OF_UNFIT_MILLIS)
        : OptionalLong.empty();
  }

  /** What it last said, less the time that it has had since to work that off. */
  private long lagMillisOf(int shard, String host) {
    Decline decline = declines.get(new Seat(shard, host));
    if (hosts.isFlapping(host)) {
      return LONGEST_LAG_MILLIS;
    } else if (decline == null) {
      return 0;
    }
    long sinceMillis = Duration.ofNanos(context.nanoTime() - decline.nanos()).toMillis();
    return Math.max(0, decline.lagMillis() - sinceMillis / 4) + decline.handicapMillis();
  }

  private boolean isUsable(int shard, String host) {
    Long sinceNanos = shunnedSinceNanos.get(new Seat(shard, host));
    return (sinceNanos == null || context.nanoTime() - sinceNanos > SHUN_NANOS)
        && !hosts.isGivenUp(host)
        && !hosts.isStopping(host);
  }

  /** The time begins once the host could have worked its lag off. */
  private boolean hasDeclinedWithin(long nanos, int shard, String host) {
    Decline decline = declines.get(new Seat(shard, host));
    return decline != null
        && context.nanoTime() - decline.nanos()
            <= nanos + Duration.ofMillis(decline.lagMillis()).toNanos();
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
