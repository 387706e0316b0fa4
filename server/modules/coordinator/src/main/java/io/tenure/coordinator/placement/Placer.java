package io.tenure.coordinator.placement;

import io.tenure.cluster.Pool;
import io.tenure.coordinator.Policy;
import io.tenure.coordinator.membership.Workforce;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Creates groups. Each gets an id that no group has had, since old routes may still name those. */
public final class Placer {
  private final ClusterMap.Builder map;
  private final Workforce workforce;
  private final Policy policy;

  public Placer(ClusterMap.Builder map, Workforce workforce, Policy policy) {
    this.map = map;
    this.workforce = workforce;
    this.policy = policy;
  }

  /** Lays out the directory once, and gives each region shards in step with its stores. */
  public void addGroups(boolean areArrivalsOver) {
    List<String> regions = List.copyOf(workforce.fit(Role.STORE).keySet());
    boolean isFirst = !workforce.layout.isLaidOut();
    if (regions.size() < Seats.MEMBERS
        || !workforce.isSurveyed()
        || (isFirst && workforce.count(Role.STORE) < policy.initialStores())) {
      return;
    }
    if (isFirst) {
      add(
          Group.Kind.PARTITION,
          Jurisdictions.NONE,
          partitionHomes(new Centre(workforce.layout, regions).regions()));
    }
    boolean areAllHere = isFirst && workforce.count(Role.STORE) == policy.initialStores();
    for (String jurisdiction : workforce.layout.jurisdictions().namesWithNone()) {
      List<String> within = List.copyOf(workforce.within(jurisdiction).fit(Role.STORE).keySet());
      if (within.size() >= Seats.MEMBERS) {
        add(
            Group.Kind.SHARD,
            jurisdiction,
            shardHomes(jurisdiction, within, areAllHere || areArrivalsOver));
      }
    }
  }

  private List<String> partitionHomes(List<String> centre) {
    List<String> homes = new ArrayList<>();
    for (int i = 0; i < policy.partitions(); i++) {
      homes.add(centre.get(i % centre.size()));
    }
    return homes;
  }

  /** A region's first shard never waits, or its new names would get homes elsewhere for good. */
  private List<String> shardHomes(String jurisdiction, List<String> regions, boolean forAllStores) {
    List<Group> shards = workforce.layout.groups(Group.Kind.SHARD);
    List<String> homes = new ArrayList<>();
    for (String region : regions) {
      int stores = forAllStores ? workforce.fit(Role.STORE, region).size() : 1;
      long there =
          shards.stream().map(Pool::of).filter(new Pool(jurisdiction, region)::equals).count();
      for (long i = there; i < (long) stores * policy.shardsPerStore(); i++) {
        homes.add(region);
      }
    }
    return homes;
  }

  /**
   * All get their second members before any gets its third, which has the freer choice. Homes take
   * turns, or the first would put all its thirds into the emptiest region.
   */
  private void add(Group.Kind kind, String jurisdiction, List<String> homes) {
    var seats = new Seats(kind, jurisdiction, map.getGroupsOrBuilderList(), workforce);
    List<List<Group.Builder>> rounds = new ArrayList<>();
    Map<String, Integer> counts = new HashMap<>();
    for (String home : homes) {
      int id = map.getGroupsCount() + map.getRetiredShardsCount();
      int round = counts.merge(home, 1, Integer::sum) - 1;
      if (round == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds
          .get(round)
          .add(
              map.addGroupsBuilder()
                  .setId(id)
                  .setKind(kind)
                  .setHome(home)
                  .setJurisdiction(jurisdiction));
    }
    List<Group.Builder> groups = rounds.stream().flatMap(List::stream).toList();
    for (int seat = 0; seat < Seats.MEMBERS; seat++) {
      for (Group.Builder group : groups) {
        List<String> members = new ArrayList<>(group.getMembersList());
        members.add(seats.next(group.getHome(), members).orElseThrow());
        seats.seat(group, workforce.layout.nearestFirst(group.getHome(), members));
      }
    }
    levelThirdMembers(groups, seats);
  }

  /** The last to choose had the least choice. Mending that is free until the groups exist. */
  private void levelThirdMembers(List<Group.Builder> groups, Seats seats) {
    for (boolean hasChanged = true; hasChanged; ) {
      hasChanged = false;
      for (Group.Builder group : groups) {
        String third = group.getMembersList().getLast();
        List<String> members = new ArrayList<>(Moves.without(group, third));
        String best = seats.next(group.getHome(), members).orElseThrow();
        if (seats.wouldLevelReplicas(third, best)) {
          members.add(best);
          seats.seat(group, workforce.layout.nearestFirst(group.getHome(), members));
          hasChanged = true;
        }
      }
    }
  }
}
