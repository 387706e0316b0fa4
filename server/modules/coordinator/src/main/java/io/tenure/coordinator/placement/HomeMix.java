package io.tenure.coordinator.placement;

import static java.util.Comparator.comparingDouble;

import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.Group;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Has two stores of one region exchange followers, until each store has its part of every other
 * region's shards.
 *
 * <p>Transfers make the shards of one home alike, but one home may be far larger or busier than
 * another. Stores with the same number of replicas are therefore level only if they also have the
 * same mix of homes. An exchange changes no store's number of replicas, so other levelling has no
 * reason to undo it, and it lowers a sum of squares, so the exchanges come to an end.
 */
final class HomeMix {
  /** Rounding must not make an exchange and its reverse both look like gains. */
  private static final double LEAST_GAIN = 1e-9;

  private final Workforce workforce;
  private final Moves moves;
  private final Map<String, List<Group.Builder>> followedByStore = new TreeMap<>();

  /** By home and region, the store that has the fewest of that home's replicas. */
  private final Map<List<String>, Optional<String>> emptiest = new HashMap<>();

  /** Takes the shards whose replicas may move. */
  HomeMix(Workforce workforce, Moves moves, List<Group.Builder> shards) {
    this.workforce = workforce;
    this.moves = moves;
    for (Group.Builder shard : shards) {
      for (String member : shard.getMembersList()) {
        if (workforce.millisTo(shard.getHome(), member) > 0 && mayExchange(member)) {
          followedByStore.computeIfAbsent(member, _ -> new ArrayList<>()).add(shard);
        }
      }
    }
  }

  private boolean mayExchange(String store) {
    return !workforce.isShunned(store) && !moves.involves(store);
  }

  void level() {
    followedByStore.forEach((store, shards) -> shards.forEach(shard -> offer(shard, store)));
  }

  private void offer(Group.Builder shard, String from) {
    if (!moves.hasRoomToExchange() || Moves.isMoving(shard)) {
      return;
    }
    String to = emptiestFor(shard, workforce.layout.regionOf(from)).orElse(from);
    if (gain(shard, from, to) > LEAST_GAIN && mayExchange(from) && mayExchange(to)) {
      followedByStore.getOrDefault(to, List.of()).stream()
          .filter(other -> !Moves.isMoving(other) && !other.getHome().equals(shard.getHome()))
          .filter(other -> gain(shard, from, to) + gain(other, to, from) > LEAST_GAIN)
          .findFirst()
          .ifPresent(
              other -> {
                moves.start(shard, from, to);
                moves.start(other, to, from);
              });
    }
  }

  private Optional<String> emptiestFor(Group.Builder shard, String region) {
    return emptiest.computeIfAbsent(
        List.of(shard.getHome(), region),
        _ ->
            workforce.fit(Role.STORE, region).stream()
                .min(comparingDouble(store -> replicasPerCore(shard, store, 1))));
  }

  private double gain(Group.Builder shard, String from, String to) {
    return replicasPerCore(shard, from, 0) - replicasPerCore(shard, to, 1);
  }

  /** This counts the replicas of all shards with the same home, and so many more. */
  private double replicasPerCore(Group.Builder shard, String store, double more) {
    return (moves.seatsOf(shard).replicasOf(shard.getHome(), store) + more)
        / workforce.cores(store);
  }
}
