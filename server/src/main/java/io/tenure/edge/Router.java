package io.tenure.edge;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a lane's {@link Journey journeys} share, and the place where they wait out a failover. */
final class Router {
  /** A hint that has led nowhere for this long may be out of date after all. */
  private static final long PARKED_NANOS = Duration.ofSeconds(5).toNanos();

  private record Parked(Journey journey, Hint hint, long sinceNanos) {}

  final Context context;
  final Calls calls;
  final Hints hints;
  final Homes homes;
  final Hosts hosts;
  final Rosters rosters;
  final Candidates candidates;
  final Counter redirects;
  final Counter retries;

  /** By the tenancy that they wait for, so that a tick looks at each dead host once. */
  private final Map<Hint, List<Parked>> parked = new LinkedHashMap<>();

  Router(Context context, Calls calls, Hints hints, Homes homes, Hosts hosts, Rosters rosters) {
    this.context = context;
    this.calls = calls;
    this.hints = hints;
    this.homes = homes;
    this.hosts = hosts;
    this.rosters = rosters;
    this.candidates = new Candidates(context, hosts);
    this.redirects = context.meters().counter("tenure.edge.redirects");
    this.retries = context.meters().counter("tenure.edge.retries");
  }

  /** The hint names a living tenancy whose host cannot serve, so nobody can. */
  boolean isBlocked(Hint hint) {
    return !rosters.hasEnded(hint) && (hosts.isDown(hint.host()) || rosters.isOrphaned(hint));
  }

  void park(Journey journey, Hint hint) {
    rosters.check(hint.shard());
    parked
        .computeIfAbsent(
            new Hint(hint.shard(), hint.host(), hint.tenancy(), 0), _ -> new ArrayList<>())
        .add(new Parked(journey, hint, context.nanoTime()));
  }

  /** Sends on whatever no longer has to wait. */
  void unpark() {
    List<Parked> freed = new ArrayList<>();
    parked.forEach(
        (tenancy, waiting) -> {
          int count = isBlocked(tenancy) ? evictOverdue(waiting) : waiting.size();
          freed.addAll(waiting.subList(0, count));
          waiting.subList(0, count).clear();
        });
    parked.values().removeIf(List::isEmpty);
    parked.keySet().forEach(tenancy -> rosters.check(tenancy.shard()));
    freed.forEach(each -> each.journey().route());
  }

  private int evictOverdue(List<Parked> waiting) {
    int count = 0;
    for (Parked each : waiting) {
      if (context.nanoTime() - each.sinceNanos() < PARKED_NANOS) {
        break;
      }
      hints.evict(each.journey().invocation.object(), each.hint());
      count++;
    }
    return count;
  }
}
