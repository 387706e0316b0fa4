package io.tenure.admin;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview.Sighting;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** What the stores say about the archive. */
final class ArchiveWarnings {
  private ArchiveWarnings() {}

  static List<String> of(ClusterMap map, Collection<Sighting> sightings) {
    Set<String> stores =
        map.getNodesList().stream()
            .filter(node -> node.getRolesList().contains(Role.STORE))
            .map(NodeInfo::getId)
            .collect(toSet());
    List<Sighting> living =
        sightings.stream()
            .filter(it -> it.getAlive() && stores.contains(it.getNode()))
            .sorted(comparing(Sighting::getNode))
            .toList();
    List<String> troubles =
        living.stream().flatMap(it -> it.getVitals().getArchiveTroublesList().stream()).toList();
    List<String> warnings = new ArrayList<>(troubles.stream().limit(Words.MOST_NAMED).toList());
    if (troubles.size() > Words.MOST_NAMED) {
      warnings.add(
          "The archives of %s more are in trouble too."
              .formatted(Words.counted(troubles.size() - Words.MOST_NAMED, "shard")));
    }
    List<String> without =
        living.stream()
            .filter(it -> !it.getVitals().getHasArchive())
            .map(Sighting::getNode)
            .toList();
    if (!without.isEmpty() && without.size() < living.size()) {
      warnings.add(
          "Some stores lack --archive, and a shard's history has a gap while one of those leads it: %s."
              .formatted(Words.some(without)));
    }
    return warnings;
  }
}
