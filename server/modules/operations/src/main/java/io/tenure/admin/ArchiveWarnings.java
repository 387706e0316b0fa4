package io.tenure.admin;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toMap;

import io.tenure.cluster.Layout;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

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

  private static Optional<String> unsharedPlace(ClusterMap map, List<Sighting> stores) {
    record Finder(String node, List<Long> marks) {}
    var layout = new Layout(map);
    Map<String, Finder> firstByJurisdiction = new HashMap<>();
    for (Sighting store : stores) {
      for (ArchiveReport.Writer writer : store.getVitals().getArchive().getWritersList()) {
        if (writer.getPlaceMarksCount() > 0 && layout.isShard(writer.getShard())) {
          Finder first =
              firstByJurisdiction.computeIfAbsent(
                  layout.group(writer.getShard()).getJurisdiction(),
                  _ -> new Finder(store.getNode(), writer.getPlaceMarksList()));
          if (Collections.disjoint(first.marks(), writer.getPlaceMarksList())) {
            return Optional.of(
                ("%s and %s do not see the same files in the archive's place, so no moment can be"
                        + " restored from either. Give all stores one shared folder or bucket.")
                    .formatted(first.node(), store.getNode()));
          }
        }
      }
    }
    return Optional.empty();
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
