package io.tenure.admin;

import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Overview;
import io.tenure.wire.Overview.Sighting;
import io.tenure.wire.PurgeReport;
import io.tenure.wire.Receipts;
import io.tenure.wire.Receipts.Lack;
import io.tenure.wire.ScrubReport;
import io.tenure.wire.Vitals;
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

  /** Only {@link Receipts} can say that it is over. A store that is briefly quiet is waited for. */
  private ErasureStatus statusOf(long round, List<String> allowedRegions) {
    var receipts = new Receipts(map, round, allowedRegions, this::vitalsOf);
    if (receipts.areAllIn()) {
      return new ErasureStatus(null, List.of(), /* blocked= */ false);
    }
    List<String> quiet = receipts.nodesThatLack(Lack.REPORT);
    List<String> silent = quiet.stream().filter(this::isSilent).toList();
    List<String> busy =
        Stream.concat(
                receipts.nodesThatLack(Lack.SCRUB).stream(),
                quiet.stream().filter(it -> !isSilent(it)))
            .sorted()
            .toList();
    List<String> unreached = new ArrayList<>();
    sentence(
            "Silent stores may have old copies until they are back: %s. If one is gone for good, remove it and wipe its disk.",
            silent)
        .ifPresent(unreached::add);
    sentence(
            "Nodes have set folders aside, or have other files that no scrub covers, which ./tenure status names: %s.",
            receipts.nodesThatLack(Lack.OTHER_FILES))
        .ifPresent(unreached::add);
    sentence(
            "Stores have second copies of objects, which no erasure looks into, and which ./tenure status names: %s.",
            receipts.nodesThatLack(Lack.SECOND_COPIES))
        .ifPresent(unreached::add);
    Optional<Wait> wait =
        waitOfShards(round, receipts)
            .or(() -> waitOfStores(busy))
            .or(() -> waitOfArchive(receipts, silent, unreached));
    if (wait.isEmpty() && unreached.isEmpty()) {
      wait = Optional.of(new Wait("Every node has to be upgraded first.", List.of()));
    }
    wait.ifPresent(it -> unreached.addAll(it.obstacles));
    return new ErasureStatus(
        wait.map(Wait::sentence).orElse(null),
        unreached,
        wait.filter(it -> !it.obstacles.isEmpty()).isPresent());
  }

  /** With obstacles, it is unlikely to end without an operator's help. */
  private record Wait(String sentence, List<String> obstacles) {}

  private boolean isSilent(String node) {
    return !sightingOf(node).getAlive() && sightingOf(node).getSilentMillis() >= SILENT_MILLIS;
  }

  private Optional<Wait> waitOfShards(long round, Receipts receipts) {
    List<Integer> archiving = shardsWithout(it -> it.getArchivedRound() >= round);
    if (map.getPurgeRound() < round) {
      return Optional.of(
          new Wait("An earlier purge, or a transfer of shares, has to end first.", leaderless()));
    } else if (map.getEndedPurgeRound() < round) {
      return Optional.of(
          new Wait(
              "Shards that are still dropping the results of keys: %s."
                  .formatted(someOf(shardsWithout(it -> it.getRound() >= round))),
              leaderless()));
    } else if (!receipts.hasLeftTheMap() && !archiving.isEmpty()) {
      return Optional.of(
          new Wait(
              "Shards that are still dropping history: %s.".formatted(someOf(archiving)),
              Stream.concat(leaderless().stream(), archiveObstaclesOfLeadersOf(archiving))
                  .toList()));
    }
    return Optional.empty();
  }

  private List<String> leaderless() {
    List<Integer> shards =
        shardsWithout(_ -> false).stream()
            .filter(id -> sightings.values().stream().noneMatch(it -> leads(it, id)))
            .toList();
    return shards.isEmpty()
        ? List.of()
        : List.of(
            "Shards have no leader, and the purge goes on once they have: %s."
                .formatted(someOf(shards)));
  }

  private static boolean leads(Sighting node, int shard) {
    return node.getLeadsList().contains(shard);
  }

  private Stream<String> archiveObstaclesOfLeadersOf(List<Integer> shards) {
    Stream<String> own =
        sightings.values().stream()
            .filter(node -> shards.stream().anyMatch(it -> leads(node, it)))
            .flatMap(node -> node.getVitals().getArchive().getPurgeObstaclesList().stream());
    return Stream.concat(ArchiveWarnings.unsharedPlace(map, sightings.values()).stream(), own)
        .distinct()
        .limit(Words.MOST_NAMED);
  }

  /** It is blocked only when no other store is left to wait for. */
  private Optional<Wait> waitOfStores(List<String> busy) {
    List<String> obstacles =
        busy.stream().allMatch(this::hasStuckShard)
            ? sentence(
                    "Stores have replicas that are stuck, and that ./tenure status names: %s. Those are scrubbed once they have caught up.",
                    busy)
                .stream()
                .toList()
            : List.of();
    return sentence("Stores that are still rewriting their files: %s.", busy)
        .map(it -> new Wait(it, obstacles));
  }

  private boolean hasStuckShard(String node) {
    return sightingOf(node).getVitals().getTroubledReplicasList().stream()
        .anyMatch(it -> it.getStuck() && scrubsOf(node).getShardsList().contains(it.getGroup()));
  }

  /** The archive's last pass begins once every store has said that its old leaders have stopped. */
  private Optional<Wait> waitOfArchive(
      Receipts receipts, List<String> silent, List<String> unreached) {
    if (receipts.hasLeftTheMap()) {
      return Optional.empty();
    } else if (!silent.isEmpty()) {
      unreached.add("A silent store may yet write to the archive, which is purged again then.");
      return Optional.empty();
    }
    return Optional.of(
        new Wait(
            "The archive is being checked for files that were written late.",
            Stream.concat(
                    leaderless().stream(), archiveObstaclesOfLeadersOf(shardsWithout(_ -> false)))
                .toList()));
  }

  private Optional<Vitals> vitalsOf(String node) {
    return Optional.of(sightingOf(node)).filter(Sighting::getAlive).map(Sighting::getVitals);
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
            ("%s has set aside %s, which no running replica uses. Such files may be the only copy of some writes, so erasure leaves"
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
