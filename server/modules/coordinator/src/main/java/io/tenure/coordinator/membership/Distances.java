package io.tenure.coordinator.membership;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.tenure.cluster.Layout;
import io.tenure.cluster.RoundTrips;
import io.tenure.coordinator.Policy;
import io.tenure.coordinator.placement.Seats;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Distance;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps the round trips between regions in the map. The first to be measured are between the seeds,
 * while every other node is calling on them, and may be mostly queueing. So until the cluster is
 * laid out a shorter one replaces a longer. After that only a clearly shorter one does, so that
 * noise moves no replica. Queues only lengthen a round trip, so the shorter is the truer. None ever
 * grows, so the map comes to rest.
 *
 * <p>An edge or a host may have been broken into, and say anything. A distance that rests on such a
 * node counts only while one of its two regions has neither a store nor a coordinator. {@link
 * Sites} have none.
 */
public final class Distances {
  /** A small cluster has no such rush, and does not wait. */
  private static final int NODES_PER_SECOND_OF_LULL = 25;

  private static final int LONGEST_LULL_SECONDS = 10;

  private final Policy policy;
  private long doubtedNanos;
  private boolean hasLooked;

  public Distances(Policy policy) {
    this.policy = policy;
  }

  public void note(ClusterMap.Builder map, Census census) {
    boolean isLaidOut = Layout.isLaidOut(map);
    // The nodes that could measure better may be yet to come.
    boolean isInDoubt = !hasLooked || storesIn(map) < policy.initialStores();
    Set<String> trusted =
        map.getNodesList().stream()
            .filter(Layout::isTrusted)
            .map(NodeInfo::getRegion)
            .collect(toSet());
    Map<String, List<NodeInfo>> places =
        map.getNodesList().stream().collect(groupingBy(NodeInfo::getRegion));
    Predicate<String> isRegion =
        it -> places.containsKey(it) && !Layout.areOnlyEdges(places.get(it));
    Predicate<Distance> counts =
        it ->
            !it.getIsUnverified()
                || (!trusted.containsAll(ends(it)) && ends(it).stream().allMatch(isRegion));
    List<Distance> kept = map.getDistancesList().stream().filter(counts).toList();
    map.clearDistances().addAllDistances(kept);
    Map<Set<String>, Distance.Builder> known = new HashMap<>();
    map.getDistancesBuilderList().forEach(it -> known.put(ends(it.build()), it));
    for (Report report : census.reports()) {
      for (Distance found : report.getDistancesList()) {
        Distance.Builder mapped = known.get(ends(found));
        int millis = found.getRoundTripMillis();
        boolean isVerified = !found.getIsUnverified();
        if (mapped == null && counts.test(found)) {
          known.put(ends(found), map.addDistancesBuilder().mergeFrom(found));
          isInDoubt |= isVerified;
        } else if (counts.test(found) && !isLaidOut && millis < mapped.getRoundTripMillis()) {
          isInDoubt |= isVerified && millis < mapped.getRoundTripMillis() - Seats.TOLERANCE_MILLIS;
          mapped.setRoundTripMillis(millis).setIsUnverified(!isVerified);
        } else if (counts.test(found)
            && (isVerified || mapped.getIsUnverified())
            && RoundTrips.isClearlyShorter(millis, mapped.getRoundTripMillis())) {
          mapped.setRoundTripMillis(millis).setIsUnverified(!isVerified);
        }
      }
    }
    hasLooked = true;
    doubtedNanos = isInDoubt ? census.nowNanos() : doubtedNanos;
  }

  public boolean areSettled(Layout layout, long nowNanos) {
    int lullSeconds =
        Math.min(layout.map().getNodesCount() / NODES_PER_SECOND_OF_LULL, LONGEST_LULL_SECONDS);
    return layout.isLaidOut()
        || nowNanos - doubtedNanos >= Duration.ofSeconds(lullSeconds).toNanos();
  }

  private static long storesIn(ClusterMap.Builder map) {
    return map.getNodesList().stream().filter(it -> it.getRolesList().contains(Role.STORE)).count();
  }

  private static Set<String> ends(Distance distance) {
    return Set.copyOf(List.of(distance.getFromRegion(), distance.getToRegion()));
  }
}
