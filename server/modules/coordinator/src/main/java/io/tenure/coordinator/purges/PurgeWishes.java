package io.tenure.coordinator.purges;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.JurisdictionRules;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Purge;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Operators' requests for jurisdictions and purges. The asker repeats one until the map shows it,
 * so it is kept only in memory, and only until the next plan.
 */
public final class PurgeWishes {
  /** Every node has the map, so further purges wait while it has so many bytes of them. */
  private static final int MOST_PURGE_BYTES = 256 << 10;

  private static final int REMEMBERED_PURGES = 128;

  /** By their ids. */
  private final Map<Long, Purge> purges = new TreeMap<>();

  /** Null if there is none. One for each plan, since each is judged by the present map. */
  private Jurisdiction wished;

  public static boolean includes(Wish wish) {
    return wish.hasJurisdiction() || wish.hasPurge();
  }

  /** Empty if the question should be asked again shortly. */
  public Optional<WishAnswer> consider(Wish wish, Layout layout) {
    if (wish.hasPurge()) {
      return consider(wish.getPurge(), layout.map());
    }
    var rules = new JurisdictionRules(layout);
    if (rules.isGranted(wish.getJurisdiction())) {
      return Optional.of(WishAnswer.getDefaultInstance());
    }
    Optional<String> objection = rules.objectionTo(wish.getJurisdiction());
    if (objection.isEmpty()) {
      wished = wish.getJurisdiction();
    }
    return objection.map(why -> WishAnswer.newBuilder().setRefusal(why).build());
  }

  private Optional<WishAnswer> consider(Purge wish, ClusterMap map) {
    if (wish.getErasuresCount() != wish.getObjectsCount()) {
      return Optional.of(
          WishAnswer.newBuilder().setRefusal("each object needs its count of erasures").build());
    }
    Optional<Purge> granted = grantedIn(map, wish.getId());
    int bytes =
        Stream.concat(map.getPurgesList().stream(), purges.values().stream())
            .mapToInt(Purge::getSerializedSize)
            .sum();
    if (granted.isEmpty() && bytes + wish.getSerializedSize() <= MOST_PURGE_BYTES) {
      purges.put(wish.getId(), wish);
    }
    return granted.map(it -> WishAnswer.newBuilder().setPurgeRound(it.getRound()).build());
  }

  private static Optional<Purge> grantedIn(ClusterMap map, long id) {
    return map.getPurgesList().stream().filter(it -> it.getId() == id).findFirst();
  }

  /** The map with the wishes that still stand. */
  public ClusterMap amend(ClusterMap present) {
    ClusterMap map = present;
    if (wished != null) {
      var rules = new JurisdictionRules(new Layout(map));
      if (!rules.isGranted(wished) && rules.objectionTo(wished).isEmpty()) {
        map = rules.granting(wished);
      }
    }
    if (!purges.isEmpty()) {
      ClusterMap.Builder next = map.toBuilder();
      purges.values().stream()
          .filter(it -> grantedIn(present, it.getId()).isEmpty())
          .forEach(it -> grant(it, next));
      map = next.build();
    }
    forget();
    return map;
  }

  /** A repeat of one that is over gets a round without objects, which still collects receipts. */
  private static void grant(Purge wish, ClusterMap.Builder map) {
    Purge.Builder purge = Purge.newBuilder().setId(wish.getId());
    if (wish.getObjectsCount() > 0 && !map.getRecentPurgesList().contains(wish.getId())) {
      purge.addAllObjects(wish.getObjectsList()).addAllErasures(wish.getErasuresList());
      if (map.getFormat() >= Formats.SIXTH) {
        List<Long> recent = map.getRecentPurgesList();
        int first = Math.max(0, recent.size() - REMEMBERED_PURGES + 1);
        List<Long> kept = List.copyOf(recent.subList(first, recent.size()));
        map.clearRecentPurges().addAllRecentPurges(kept).addRecentPurges(wish.getId());
      }
    }
    Purges.add(map, purge);
  }

  public void forget() {
    wished = null;
    purges.clear();
  }
}
