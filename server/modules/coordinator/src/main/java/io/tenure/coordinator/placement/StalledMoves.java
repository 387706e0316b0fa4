package io.tenure.coordinator.placement;

import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Calls off a move whose newcomer lives but does not take its replica, say for a full disk. The
 * seat goes back to the member that was leaving, so the map names both until the leader says who
 * votes. Whatever made the move necessary then starts another, to some other node if there is one.
 */
public final class StalledMoves {
  /** It doubles with each try, since a very large replica looks just the same for a time. */
  private static final Duration FIRST_PATIENCE = Duration.ofMinutes(10);

  private static final long SHUN_NANOS = Duration.ofHours(1).toNanos();

  private record Move(String newcomer, long sinceNanos) {}

  private final Map<Integer, Move> underWay = new HashMap<>();
  private final Map<Integer, Duration> patience = new HashMap<>();
  private final Map<String, Long> shunnedSinceNanos = new HashMap<>();

  public Set<String> shunned(long nowNanos) {
    shunnedSinceNanos.values().removeIf(sinceNanos -> nowNanos - sinceNanos > SHUN_NANOS);
    return Set.copyOf(shunnedSinceNanos.keySet());
  }

  /** For an hour, the node is given a replica only if no other can take it. */
  public void shun(String node, long nowNanos) {
    shunnedSinceNanos.put(node, nowNanos);
  }

  public void callOff(ClusterMap.Builder map, Workforce workforce, Moves moves, long nowNanos) {
    for (Group.Builder group : map.getGroupsBuilderList()) {
      int id = group.getId();
      String newcomer = group.getArriving();
      Duration allowed = patience.getOrDefault(id, FIRST_PATIENCE);
      if (!isUpToNewcomer(group, workforce)) {
        underWay.remove(id);
      } else if (!underWay.containsKey(id) || !underWay.get(id).newcomer().equals(newcomer)) {
        underWay.put(id, new Move(newcomer, nowNanos));
      } else if (nowNanos - underWay.get(id).sinceNanos() > allowed.toNanos()) {
        underWay.remove(id);
        patience.put(id, allowed.multipliedBy(2));
        shun(newcomer, nowNanos);
        moves.start(group, newcomer, group.getLeaving());
      }
    }
  }

  /** The newcomer is alive, and the old voters have the quorum that it takes to let it in. */
  private static boolean isUpToNewcomer(Group.Builder group, Workforce workforce) {
    long staying =
        Moves.without(group, group.getArriving()).stream().filter(workforce::isAlive).count();
    return Moves.isMoving(group)
        && workforce.isAlive(group.getArriving())
        && staying + (workforce.isAlive(group.getLeaving()) ? 1 : 0) >= 2;
  }
}
