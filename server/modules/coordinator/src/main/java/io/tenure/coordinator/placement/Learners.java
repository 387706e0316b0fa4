package io.tenure.coordinator.placement;

import static java.util.Comparator.comparingInt;

import io.tenure.coordinator.membership.Census;
import io.tenure.coordinator.membership.ShrunkGroups;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps a copy of the whole directory in every region that has a store, so that no lookup leaves
 * its region. Where a partition has no member, or a silent one, it gets a learner. No promise rests
 * on a learner, so they are replaced much sooner than members are.
 *
 * <p>Of two learners in one region, the first is asked while the second catches up to relieve it.
 */
public final class Learners {
  /** Longer than a restart takes. */
  private static final Duration SILENCE = Duration.ofSeconds(30);

  /** A learner that needs longer is still right, but sends some lookups on to the leader. */
  private static final Duration CATCH_UP = Duration.ofSeconds(10);

  /** Each copies a partition across regions. This bounds only those that even out the stores. */
  private static final int MOST_MOVES = 8;

  private record Post(int partition, String region) {}

  private final Map<Post, Long> relievedSinceNanos = new HashMap<>();

  public void place(ClusterMap.Builder map, Census census) {
    var round = new Round(map, census);
    for (int i = 0; i < map.getGroupsCount(); i++) {
      Group group = map.getGroups(i);
      if (group.getKind() == Group.Kind.PARTITION && group.getFounded()) {
        List<String> learners = round.learnersOf(group);
        if (!learners.equals(group.getLearnersList())) {
          map.setGroups(i, group.toBuilder().clearLearners().addAllLearners(learners));
        }
      }
    }
  }

  /** One look at the map. */
  private final class Round {
    private final Census census;
    private final ShrunkGroups leaders;
    private final Map<String, NodeInfo> stores = new HashMap<>();
    private final Map<String, List<String>> freeStoresByRegion = new TreeMap<>();
    private final Map<String, Integer> copies = new HashMap<>();

    Round(ClusterMap.Builder map, Census census) {
      this.census = census;
      this.leaders = new ShrunkGroups(census);
      for (NodeInfo node : map.getNodesList()) {
        if (node.getRolesList().contains(Role.STORE)) {
          stores.put(node.getId(), node);
          var free = freeStoresByRegion.computeIfAbsent(node.getRegion(), _ -> new ArrayList<>());
          if (node.getState() == NodeInfo.State.SERVING && census.isAlive(node.getId())) {
            free.add(node.getId());
          }
        }
      }
      for (Group group : map.getGroupsList()) {
        if (group.getKind() == Group.Kind.PARTITION) {
          group.getMembersList().forEach(member -> count(member, 1));
          Map<String, String> newest = new HashMap<>();
          group.getLearnersList().forEach(learner -> newest.put(regionOf(learner), learner));
          newest.values().forEach(learner -> count(learner, 1));
        }
      }
    }

    List<String> learnersOf(Group partition) {
      return freeStoresByRegion.keySet().stream()
          .flatMap(region -> learnersIn(region, partition).stream())
          .toList();
    }

    private List<String> learnersIn(String region, Group partition) {
      var post = new Post(partition.getId(), region);
      List<String> present =
          in(region, partition.getLearnersList()).stream()
              .filter(learner -> !partition.getMembersList().contains(learner))
              .toList();
      Long sinceNanos = relievedSinceNanos.remove(post);
      if (!leaders.areVotersKnown(partition.getId())
          && !present.isEmpty()
          && present.stream().allMatch(this::isServing)) {
        // Without a leader nobody can fill a successor, and the voters may have lost this copy.
        return present;
      }
      if (in(region, partition.getMembersList()).stream().anyMatch(this::answers)) {
        // A member that has just been added may have nothing yet.
        return partition.getLeaving().isEmpty() ? List.of() : present;
      }
      if (present.size() < 2) {
        return review(post, present.stream().findFirst(), partition);
      }
      sinceNanos = sinceNanos == null ? census.nowNanos() : sinceNanos;
      if (census.nowNanos() - sinceNanos >= CATCH_UP.toNanos()) {
        return List.of(present.getLast());
      }
      relievedSinceNanos.put(post, sinceNanos);
      return present;
    }

    private List<String> review(Post post, Optional<String> present, Group partition) {
      Optional<String> successor =
          freeStoresByRegion.get(post.region()).stream()
              .filter(store -> !partition.getMembersList().contains(store))
              .min(comparingInt(this::copiesOn));
      if (successor.isEmpty()) {
        // A region that is cut off will want its copies when it is back.
        return present.filter(this::isServing).stream().toList();
      }
      if (present.filter(this::answers).isEmpty()) {
        count(successor.get(), 1);
        return List.of(successor.get());
      }
      String learner = present.get();
      boolean isCrowded = copiesOn(learner) > copiesOn(successor.get()) + 1;
      if (isServing(learner) && !(isCrowded && relievedSinceNanos.size() < MOST_MOVES)) {
        return List.of(learner);
      }
      count(learner, -1);
      count(successor.get(), 1);
      relievedSinceNanos.put(post, census.nowNanos());
      return List.of(learner, successor.get());
    }

    private List<String> in(String region, List<String> nodes) {
      return nodes.stream().filter(node -> regionOf(node).equals(region)).toList();
    }

    private String regionOf(String store) {
      return stores.getOrDefault(store, NodeInfo.getDefaultInstance()).getRegion();
    }

    private boolean isServing(String store) {
      return stores.get(store).getState() == NodeInfo.State.SERVING;
    }

    private boolean answers(String store) {
      return stores.get(store).getState() != NodeInfo.State.REMOVED
          && !census.isSilentFor(store, SILENCE);
    }

    private int copiesOn(String store) {
      return copies.getOrDefault(store, 0);
    }

    private void count(String store, int change) {
      copies.merge(store, change, Integer::sum);
    }
  }
}
