package io.tenure.coordinator.purges;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.tenure.coordinator.membership.Census;
import io.tenure.wire.ArchivePlan;
import io.tenure.wire.ArchiveReport;
import io.tenure.wire.ArchiveReport.Writer;
import io.tenure.wire.Archives;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Report;
import io.tenure.wire.Vitals;
import io.tenure.wire.WriterFence;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the map's {@link ArchivePlan}. One store's flag turns the history on, and only the word of
 * all turns it off.
 *
 * <p>Nothing can keep a leader that was paused from finishing a write to the archive. So a purge is
 * settled only by a pass that began after every store had seen its deposed leaders stop. The model
 * is archive-writers.pml in testing/models.
 */
public final class ArchivePlanner {
  private final ClusterMap.Builder map;
  private final Census census;
  private final List<NodeInfo> stores;

  public ArchivePlanner(ClusterMap.Builder map, Census census) {
    this.map = map;
    this.census = census;
    this.stores = map.getNodesList().stream().filter(Archives::isStore).toList();
  }

  /** Dates the shards that a plan has added, so that no earlier moment needs their files. */
  public static ClusterMap withNewShardsDated(ClusterMap present, ClusterMap next, long time) {
    if (!Archives.exists(next) || next.getGroupsList().equals(present.getGroupsList())) {
      return next;
    }
    Set<Integer> known = present.getGroupsList().stream().map(Group::getId).collect(toSet());
    ClusterMap.Builder dated = next.toBuilder();
    dated.getGroupsBuilderList().stream()
        .filter(it -> it.getKind() == Group.Kind.SHARD && !known.contains(it.getId()))
        .forEach(it -> it.setMadeTime(time));
    return dated.build();
  }

  /** A node of an earlier format would encode such a map differently, and keep fetching it. */
  public void advance() {
    if (!Archives.isBinding(map)) {
      return;
    }
    ArchivePlan before = map.getArchive();
    ArchivePlan.Builder plan = before.toBuilder().clearPlaced().clearDeclined();
    Jurisdictions.in(map).namesWithNone().forEach(it -> notePlace(it, before, plan));
    if (!plan.getPlacedList().equals(before.getPlacedList())) {
      plan.clearSettledRound();
    }
    if (!plan.build().equals(before)) {
      map.setArchive(plan);
    }
    if (Archives.exists(map) && map.getPurgesCount() > 0) {
      List<Writer> writers =
          stores.stream()
              .flatMap(it -> reportOf(it).stream())
              .flatMap(it -> it.getWritersList().stream())
              .toList();
      map.setArchive(plan.setFence(nextFence(writers)).setSettledRound(settledRound(writers)));
    }
  }

  private void notePlace(String name, ArchivePlan before, ArchivePlan.Builder plan) {
    Jurisdictions jurisdictions = Jurisdictions.in(map);
    List<Optional<ArchiveReport>> said =
        stores.stream()
            .filter(it -> jurisdictions.allows(name, it.getRegion()))
            .map(this::reportOf)
            .toList();
    List<ArchiveReport> heard = said.stream().flatMap(Optional::stream).toList();
    if (heard.stream().anyMatch(it -> it.getPlacedList().contains(name))) {
      plan.addPlaced(name);
    } else if (!heard.isEmpty()
        && heard.size() == said.size()
        && heard.stream().allMatch(it -> it.getDeclinedList().contains(name))) {
      plan.addDeclined(name);
    } else if (before.getPlacedList().contains(name)) {
      plan.addPlaced(name);
    } else if (before.getDeclinedList().contains(name)) {
      plan.addDeclined(name);
    }
  }

  private Optional<ArchiveReport> reportOf(NodeInfo store) {
    return vitalsOf(store.getId()).map(Vitals::getArchive);
  }

  private Optional<Vitals> vitalsOf(String node) {
    return census.freshReportOf(node).map(Report::getVitals);
  }

  private WriterFence nextFence(List<Writer> writers) {
    WriterFence fence = map.getArchive().getFence();
    Map<Integer, Long> terms = new TreeMap<>(fence.getTermsMap());
    writers.forEach(it -> terms.merge(it.getShard(), it.getTerm(), Math::max));
    map.getRetiredShardsList().forEach(it -> terms.remove(it.getId()));
    if (fence.getNumber() == 0
        || !terms.equals(fence.getTermsMap())
        || fence.getRetiredShards() != map.getRetiredShardsCount()) {
      return WriterFence.newBuilder()
          .setNumber(map.getVersion() + 1)
          .putAllTerms(terms)
          .setRetiredShards(map.getRetiredShardsCount())
          .build();
    }
    return fence.toBuilder()
        .setIsPassed(Archives.awaitedStores(map, this::vitalsOf).isEmpty())
        .build();
  }

  /** A shard that was never founded has no files. One may have some in each unshared folder. */
  private long settledRound(List<Writer> writers) {
    if (!Archives.shardsApart(map, writers).isEmpty()) {
      return map.getArchive().getSettledRound();
    }
    Map<Integer, Long> rounds =
        writers.stream()
            .filter(it -> it.getRetiredShards() == map.getRetiredShardsCount())
            .collect(toMap(Writer::getShard, Writer::getSettledRound, Math::max));
    long reached =
        map.getGroupsList().stream()
            .filter(it -> it.getKind() == Group.Kind.SHARD && it.getFounded())
            .filter(it -> Archives.isPlaced(map, it.getJurisdiction()))
            .mapToLong(it -> rounds.getOrDefault(it.getId(), 0L))
            .min()
            .orElse(map.getEndedPurgeRound());
    return Math.max(reached, map.getArchive().getSettledRound());
  }
}
