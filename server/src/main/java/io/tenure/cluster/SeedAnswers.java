package io.tenure.cluster;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the seeds have told a node that has neither a map nor its cluster's id, and whose map it may
 * therefore take.
 *
 * <p>One seed may be a node of a lost cluster that has come back at its address. So a cluster that
 * serves is joined on the word of two seeds. One is enough only if nothing speaks against it, once
 * the others have answered or have had time to. {@code testing/models/joining.pml} checks this.
 */
final class SeedAnswers {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final Context context;
  private final Member.Owner owner;
  private final Map<String, String> clusters = new HashMap<>();
  private final Set<String> awaitingRestore = new HashSet<>();
  private final Set<String> answered = new HashSet<>();
  private final Set<String> askedToConfirm = new HashSet<>();
  private long firstMapNanos;

  SeedAnswers(Context context, Member.Owner owner) {
    this.context = context;
    this.owner = owner;
  }

  void hasNoMap(String seed, boolean awaitsRestore) {
    answered.add(seed);
    clusters.remove(seed);
    if (awaitsRestore) {
      awaitingRestore.add(seed);
    } else {
      awaitingRestore.remove(seed);
    }
  }

  /** Notes that the seed has this map, and returns whether this node may take it. */
  boolean mayTake(String seed, ClusterMap map) {
    if (clusters.isEmpty()) {
      firstMapNanos = context.nanoTime();
    }
    answered.add(seed);
    awaitingRestore.remove(seed);
    clusters.put(seed, map.getCluster());
    long agreeing = clusters.values().stream().filter(map.getCluster()::equals).count();
    long others = owner.seedCount() - owner.seedsMet().stream().filter(it -> !isOther(it)).count();
    if (agreeing >= Math.min(2, others)) {
      return true;
    }
    // A cluster that awaits a restore serves nothing, but may be left from an earlier attempt.
    Optional<String> doubt = Generations.awaitsRestore(map) ? Optional.empty() : doubtAbout(seed);
    doubt.ifPresent(owner::waitsBecause);
    return doubt.isEmpty()
        && (othersMet().stream().filter(it -> answered.contains(it.getId())).count() >= others
            || context.nanoTime() - firstMapNanos >= PATIENCE_NANOS);
  }

  /** A seed to ask at once, because another has offered a map. Each is named only once. */
  Optional<NodeInfo> nextToConfirm() {
    Optional<NodeInfo> next =
        othersMet().stream()
            .filter(it -> !clusters.isEmpty() && !clusters.containsKey(it.getId()))
            .filter(it -> !askedToConfirm.contains(it.getId()))
            .findFirst();
    next.map(NodeInfo::getId).ifPresent(askedToConfirm::add);
    return next;
  }

  private Optional<String> doubtAbout(String seed) {
    if (owner.awaitsRestore() || !awaitingRestore.isEmpty()) {
      String flagged = owner.awaitsRestore() ? "this one" : String.join(" and ", awaitingRestore);
      return Optional.of(
          ("only the seed %s has a map, and it may be of the lost cluster. Stop that node if it is"
                  + " an old one, or else start %s without --await-restore")
              .formatted(seed, flagged));
    }
    return clusters.size() > 1
        ? Optional.of(
            ("the seeds %s are of different clusters. Stop the one that is left over from an old"
                    + " one, and then start another seed or restart this node. With --cluster-id it would not be in doubt")
                .formatted(String.join(" and ", clusters.keySet())))
        : Optional.empty();
  }

  private List<NodeInfo> othersMet() {
    return owner.seedsMet().stream().filter(this::isOther).toList();
  }

  /** Whether the seed could give this node a map. */
  private boolean isOther(NodeInfo seed) {
    return !seed.getId().equals(context.self().getId()) && Member.mayPassOnMap(seed);
  }
}
