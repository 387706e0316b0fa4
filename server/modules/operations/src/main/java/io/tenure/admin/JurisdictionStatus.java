package io.tenure.admin;

import io.tenure.wire.Overview;
import java.util.List;
import java.util.Locale;

/**
 * One jurisdiction.
 *
 * @param stage opening, gathering, clearing or holds
 * @param waitingFor what has to happen before the next stage, as a sentence; or null if it holds
 */
public record JurisdictionStatus(
    String name, String prefix, List<String> regions, String stage, String waitingFor) {
  static List<JurisdictionStatus> allOf(Overview overview) {
    var progress = new PurgeProgress(overview);
    return overview.getMap().getJurisdictionsList().stream()
        .map(
            it ->
                new JurisdictionStatus(
                    it.getName(),
                    it.getPrefix(),
                    it.getRegionsList(),
                    it.getStage().name().toLowerCase(Locale.ROOT),
                    progress.waitOf(it).orElse(null)))
        .toList();
  }

  boolean holds() {
    return waitingFor == null;
  }

  String sentence() {
    return holds()
        ? "Jurisdiction %s holds: the objects whose names begin with '%s' lie only in %s."
            .formatted(name, prefix, String.join(", ", regions))
        : "Jurisdiction %s does not hold yet. %s".formatted(name, waitingFor);
  }
}
