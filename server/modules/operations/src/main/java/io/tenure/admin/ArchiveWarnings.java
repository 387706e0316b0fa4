package io.tenure.admin;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toMap;

import io.tenure.wire.ArchiveReport;
import io.tenure.wire.Archives;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview.Sighting;
import io.tenure.wire.Vitals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** What the stores say about the archive. */
final class ArchiveWarnings {
  private ArchiveWarnings() {}

  static void addTo(Problems problems, ClusterMap map, Collection<Sighting> sightings) {
    Map<String, String> regions =
        map.getNodesList().stream()
            .filter(Archives::isStore)
            .collect(toMap(NodeInfo::getId, NodeInfo::getRegion));
    List<Sighting> living =
        sightings.stream()
            .filter(it -> it.getAlive() && regions.containsKey(it.getNode()))
            .sorted(comparing(Sighting::getNode))
            .toList();
    firstOf(living, it -> it.getArchive().getFailuresList()).forEach(problems::addFailure);
    unsharedPlace(map, living).ifPresent(problems::addFailure);
    firstOf(living, Vitals::getArchiveTroublesList).forEach(problems::addWarning);
    boolean anyHasIt = living.stream().anyMatch(it -> it.getVitals().getHasArchive());
    List<String> without =
        living.stream()
            .filter(it -> !it.getVitals().getHasArchive())
            .map(Sighting::getNode)
            .toList();
    if (!without.isEmpty() && (anyHasIt || Archives.isPlaced(map, Jurisdictions.NONE))) {
      problems.addWarning(
          ("Some stores lack --archive, and a shard's changes wait while one of those leads it: %s."
                  + " To keep no history, give every store --archive none.")
              .formatted(Words.some(without)));
    }
    for (Jurisdiction each : map.getJurisdictionsList()) {
      String name = each.getName();
      List<String> unplaced =
          living.stream()
              .filter(it -> it.getVitals().hasArchive() && Archives.keeps(map, name))
              .filter(it -> each.getRegionsList().contains(regions.get(it.getNode())))
              .filter(it -> !it.getVitals().getArchive().getPlacedList().contains(name))
              .map(Sighting::getNode)
              .toList();
      if (!unplaced.isEmpty()) {
        problems.addWarning(
            ("Some stores have no place for the history of jurisdiction %1$s: %2$s. Give them"
                    + " --archive-of %1$s=PLACE, or give all of its stores --archive-of %1$s=none.")
                .formatted(name, Words.some(unplaced)));
      }
    }
  }

  static Optional<String> unsharedPlace(ClusterMap map, Collection<Sighting> sightings) {
    List<Sighting> living =
        sightings.stream().filter(Sighting::getAlive).sorted(comparing(Sighting::getNode)).toList();
    List<Integer> apart =
        Archives.shardsApart(map, living.stream().flatMap(ArchiveWarnings::writersOf).toList());
    List<String> nodes =
        living.stream()
            .filter(it -> writersOf(it).anyMatch(writer -> apart.contains(writer.getShard())))
            .map(Sighting::getNode)
            .toList();
    return Optional.of(nodes)
        .filter(it -> !it.isEmpty())
        .map(
            it ->
                ("%s do not see the same files in the archive's place, so it can be neither restored"
                        + " nor purged. Give all stores one shared folder or bucket.")
                    .formatted(String.join(" and ", it)));
  }

  private static Stream<ArchiveReport.Writer> writersOf(Sighting store) {
    return store.getVitals().getArchive().getWritersList().stream();
  }

  private static List<String> firstOf(
      List<Sighting> stores, Function<Vitals, List<String>> sentences) {
    List<String> all =
        stores.stream().flatMap(it -> sentences.apply(it.getVitals()).stream()).toList();
    List<String> first = new ArrayList<>(all.stream().limit(Words.MOST_NAMED).toList());
    if (all.size() > Words.MOST_NAMED) {
      first.add(
          "The archives of %s more are in trouble too."
              .formatted(Words.counted(all.size() - Words.MOST_NAMED, "shard")));
    }
    return first;
  }
}
