package io.tenure.admin;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview;
import io.tenure.wire.Overview.Sighting;
import io.tenure.wire.PurgeReport;
import io.tenure.wire.ScrubReport;
import io.tenure.wire.Scrubs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Says in words what jurisdictions and purges are waiting for, and what stores have kept. */
final class PurgeProgress {
  static final String AWAITS_RESTORE =
      "It is ready for the restore, and will hold soon after that.";

  /** Longer than a restart mostly takes. */
  private static final long SILENT_MILLIS = 15_000;

  private final ClusterMap map;
  private final Map<String, Sighting> sightings = new TreeMap<>();
  private final Map<Integer, PurgeReport> reports = new HashMap<>();

  PurgeProgress(Overview overview) {
    map = overview.getMap();
    for (Sighting sighting : overview.getSightingsList()) {
      sightings.put(sighting.getNode(), sighting);
      reports.putAll(sighting.getPurgesMap());
    }
  }

  /** Empty if it holds. */
  Optional<String> waitOf(Jurisdiction jurisdiction) {
    return switch (jurisdiction.getStage()) {
      case OPENING ->
          Optional.of(
              "Its shards are being founded. They need running stores in three of its regions, and a host.");
      case GATHERING -> Optional.of(describeGathering(jurisdiction.getName()));
      case CLEARING -> Optional.of(describeClearing(jurisdiction));
      default -> Optional.empty();
    };
  }

  private String describeGathering(String name) {
    if (Generations.awaitsRestore(map)) {
      return AWAITS_RESTORE;
    }
    long sent = reports.values().stream().mapToLong(PurgeReport::getSentObjects).sum();
    return "Its objects are being brought in, with %d moves begun so far. Shards still at work: %s."
        .formatted(sent, someOf(shardsWithout(it -> it.getGatheredList().contains(name))));
  }

  private String describeClearing(Jurisdiction jurisdiction) {
    ErasureStatus status = statusOf(jurisdiction.getPurgeRound(), jurisdiction.getRegionsList());
    return Stream.concat(Stream.ofNullable(status.waitingFor()), status.unreached().stream())
        .reduce((one, other) -> one + " " + other)
        .orElse("Its old copies have just been cleared.");
  }

  ErasureStatus statusOf(long round) {
    return statusOf(round, List.of());
  }

  /** A store that has been quiet for only a moment is waited for. */
  private ErasureStatus statusOf(long round, List<String> allowedRegions) {
    List<String> stores = Scrubs.stores(map).map(NodeInfo::getId).toList();
    List<String> silent = stores.stream().filter(this::isSilent).toList();
    List<String> busy =
        stores.stream().filter(it -> !isSilent(it) && scrubsOf(it).getRound() < round).toList();
    List<String> keeping =
        Scrubs.stores(map)
            .filter(it -> Scrubs.hasSetAsideOutside(allowedRegions, it, scrubsOf(it.getId())))
            .map(NodeInfo::getId)
            .toList();
    return new ErasureStatus(
        waitOfShards(round)
            .or(() -> sentence("Stores that are still rewriting their files: %s.", busy))
            .orElse(null),
        Stream.of(
                sentence(
                    "Silent stores may have old copies until they are back: %s. If one is gone for good, remove it and wipe its disk.",
                    silent),
                sentence(
                    "Stores have set folders aside, which ./tenure status names: %s.", keeping))
            .flatMap(Optional::stream)
            .toList());
  }

  private boolean isSilent(String node) {
    return !sightingOf(node).getAlive() && sightingOf(node).getSilentMillis() >= SILENT_MILLIS;
  }

  private Optional<String> waitOfShards(long round) {
    if (map.getPurgeRound() < round) {
      return Optional.of("An earlier purge, or a transfer of shares, has to end first.");
    } else if (map.getEndedPurgeRound() < round) {
      return Optional.of(
          "Shards that are still dropping the results of keys: %s."
              .formatted(someOf(shardsWithout(it -> it.getRound() >= round))));
    } else if (map.getPurgesList().stream().anyMatch(it -> it.getRound() <= round)) {
      return Optional.of(
          "Shards that are still dropping history: %s."
              .formatted(someOf(shardsWithout(it -> it.getArchivedRound() >= round))));
    }
    return Optional.empty();
  }

  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    for (String node : sightings.keySet()) {
      ScrubReport scrubs = scrubsOf(node);
      if (scrubs.getOverdueShardsCount() > 0) {
        warnings.add(
            ("%s may have deleted data past its --erase-within, in shards %s. A replica drops that once"
                    + " it is up to date, no backup holds it, and its disk has room for a copy of its table.")
                .formatted(node, someOf(scrubs.getOverdueShardsList())));
      }
      if (scrubs.getSetAsideCount() > 0) {
        warnings.add(
            ("%s has set aside %s. Such files may be the only copy of some writes, so erasure leaves"
                    + " them alone. Delete them once the group is sound and no write is missing.")
                .formatted(node, Words.some(scrubs.getSetAsideList())));
      }
    }
    return warnings;
  }

  private static Optional<String> sentence(String form, List<String> stores) {
    return stores.isEmpty() ? Optional.empty() : Optional.of(form.formatted(Words.some(stores)));
  }

  private List<Integer> shardsWithout(Predicate<PurgeReport> what) {
    return map.getGroupsList().stream()
        .filter(it -> it.getKind() == Group.Kind.SHARD && it.getFounded())
        .map(Group::getId)
        .filter(it -> !what.test(reports.getOrDefault(it, PurgeReport.getDefaultInstance())))
        .toList();
  }

  private static String someOf(List<Integer> shards) {
    return shards.isEmpty() ? "none" : Words.some(shards.stream().map(String::valueOf).toList());
  }

  private ScrubReport scrubsOf(String node) {
    return sightingOf(node).getVitals().getScrubs();
  }

  private Sighting sightingOf(String node) {
    return sightings.getOrDefault(node, Sighting.getDefaultInstance());
  }
}
