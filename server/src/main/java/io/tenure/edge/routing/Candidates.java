package io.tenure.edge.routing;

import io.tenure.cluster.Context;
import io.tenure.cluster.Crew;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Picks the host that should claim an object. Every edge that sees the same hosts alive picks the
 * same one, so hundreds of edges cause one claim; edges that disagree cost only a redirect.
 */
final class Candidates {
  private static final long SHUN_NANOS = Duration.ofSeconds(3).toNanos();

  private record Shunned(int shard, String host) {}

  private final Context context;
  private final Hosts hosts;
  private final Map<Shunned, Long> shunnedSinceNanos = new HashMap<>();

  Candidates(Context context, Hosts hosts) {
    this.context = context;
    this.hosts = hosts;
  }

  /** The host is running, but cannot reach this shard. */
  void shun(int shard, String host) {
    shunnedSinceNanos.put(new Shunned(shard, host), context.nanoTime());
  }

  /** A host that says that it is stopping may only stand aside, so it is better than none. */
  Optional<String> choose(String object, int shard) {
    Crew crew = context.layout().crew(shard);
    return crew.choose(object, host -> isUsable(shard, host) && !hosts.isStopping(host))
        .or(() -> crew.choose(object, host -> isUsable(shard, host)))
        .filter(host -> !hosts.isDown(host));
  }

  private boolean isUsable(int shard, String host) {
    Long sinceNanos = shunnedSinceNanos.get(new Shunned(shard, host));
    return (sinceNanos == null || context.nanoTime() - sinceNanos > SHUN_NANOS)
        && !hosts.isGivenUp(host);
  }
}
