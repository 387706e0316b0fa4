package io.tenure.coordinator.purges;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.Census;
import io.tenure.wire.Archives;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ClusterMapOrBuilder;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.GroupOrBuilder;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Jurisdiction.Stage;
import io.tenure.wire.Purge;
import io.tenure.wire.PurgeReport;
import io.tenure.wire.Receipts;
import io.tenure.wire.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Takes each jurisdiction through its stages, and begins and ends the rounds of purges.
 *
 * <p>Each shard looks through its own rows once, for objects to send in or results to drop. A
 * transfer could carry such rows into a shard that has already looked. So that work begins only
 * when no transfer is under way, and none is ordered until it has ended.
 */
public final class Purges {
  private final ClusterMap.Builder map;
  private final Layout layout;
  private final Census census;
  private final Map<Integer, List<PurgeReport>> reports = new HashMap<>();

  /** The layout is that of the map from which this one is being planned. */
  public Purges(ClusterMap.Builder map, Layout layout, Census census) {
    this.map = map;
    this.layout = layout;
    this.census = census;
  }

  /** The plan that ends a round may order transfers, so that the two take turns. */
  public static boolean forbidTransfers(ClusterMapOrBuilder map, ClusterMap present) {
    long ended = map.getEndedPurgeRound();
    return (ended == present.getEndedPurgeRound()
            && map.getPurgesList().stream().anyMatch(it -> it.getRound() > ended))
        || map.getJurisdictionsList().stream()
            .anyMatch(it -> it.getStageValue() < Stage.CLEARING_VALUE);
  }

  /** Adds the purge to the next round, and returns that. */
  static long add(ClusterMap.Builder map, Purge.Builder purge) {
    map.addPurges(purge.setRound(map.getPurgeRound() + 1));
    return purge.getRound();
  }

  public void advance() {
    if (map.getPurgesCount() == 0
        && map.getJurisdictionsList().stream().allMatch(it -> it.getStage() == Stage.HOLDS)) {
      return;
    }
    livingReports()
        .flatMap(report -> report.getLedList().stream())
        .forEach(
            led ->
                reports
                    .computeIfAbsent(led.getGroup(), _ -> new ArrayList<>())
                    .add(led.getPurges()));
    map.getJurisdictionsBuilderList().forEach(this::advance);
    long round = map.getPurgeRound();
    if (map.getEndedPurgeRound() < round) {
      if (doAllShardsSay(it -> it.getRound() >= round)) {
        map.setEndedPurgeRound(round);
      }
    } else if (map.getPurgesList().stream().anyMatch(it -> it.getRound() > round)
        && !isAnyTransferring()) {
      map.setPurgeRound(round + 1);
    }
    while (map.getPurgesCount() > 0
        && map.getPurges(0).getRound() <= map.getEndedPurgeRound()
        && doAllShardsSay(it -> it.getArchivedRound() >= map.getPurges(0).getRound())
        && Archives.hasPurged(map, map.getPurges(0).getRound())) {
      map.removePurges(0);
    }
  }

  private void advance(Jurisdiction.Builder jurisdiction) {
    String name = jurisdiction.getName();
    switch (jurisdiction.getStage()) {
      case OPENING -> {
        if (hasOpenShards(name) && !isAnyTransferring()) {
          jurisdiction.setStage(Stage.GATHERING);
        }
      }
      case GATHERING -> {
        if (!Generations.awaitsRestore(map)
            && doAllShardsSay(it -> it.getGatheredList().contains(name))) {
          long round = add(map, Purge.newBuilder().setJurisdiction(name));
          jurisdiction.setStage(Stage.CLEARING).setPurgeRound(round);
        }
      }
      case CLEARING -> {
        if (isCleared(jurisdiction)) {
          jurisdiction.setStage(Stage.HOLDS);
        }
      }
      default -> {}
    }
  }

  /** No shard gets hosts until a restore is complete. */
  private boolean hasOpenShards(String jurisdiction) {
    List<Group> shards =
        layout.groups(Group.Kind.SHARD).stream()
            .filter(it -> it.getJurisdiction().equals(jurisdiction))
            .toList();
    return !shards.isEmpty()
        && shards.stream()
            .allMatch(
                it ->
                    it.getFounded() && (it.getHostsCount() > 0 || Generations.awaitsRestore(map)));
  }

  private boolean isAnyTransferring() {
    return map.getGroupsOrBuilderList().stream().anyMatch(GroupOrBuilder::hasTransfer);
  }

  /** A deposed leader may report too. A shard that was never founded has nothing. */
  private boolean doAllShardsSay(Predicate<PurgeReport> what) {
    return layout.groups(Group.Kind.SHARD).stream()
        .filter(Group::getFounded)
        .map(shard -> reports.getOrDefault(shard.getId(), List.of()))
        .allMatch(said -> !said.isEmpty() && said.stream().allMatch(what));
  }

  /** A silent store may have a copy, and is waited for until it is back or removed. */
  private boolean isCleared(Jurisdiction.Builder jurisdiction) {
    return new Receipts(
            map,
            jurisdiction.getPurgeRound(),
            jurisdiction.getRegionsList(),
            node -> census.freshReportOf(node).map(Report::getVitals))
        .areAllIn();
  }

  private Stream<Report> livingReports() {
    return census.reports().stream().filter(it -> census.isAlive(it.getNode().getId()));
  }
}
