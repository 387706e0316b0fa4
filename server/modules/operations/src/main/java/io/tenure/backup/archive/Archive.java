package io.tenure.backup.archive;

import static java.util.Comparator.comparingLong;

import io.tenure.backup.BackupException;
import io.tenure.backup.Parallel;
import io.tenure.backup.archive.Timeline.Cause;
import io.tenure.backup.archive.Timeline.Lacking;
import io.tenure.backup.archive.Timeline.Stretch;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.KnownShards;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One cluster's history. It lies in a folder that has the cluster's id for its name, so a cluster
 * that replaces a lost one can be given the same place.
 */
public final class Archive {
  private static final Pattern CLUSTER = Pattern.compile("([0-9a-f-]{36})/.*");

  /** It sorts just after the slash, and so after all of a folder's files. */
  private static final char AFTER_FOLDER = '0';

  private static final Pattern SHARD = Pattern.compile("shard-([0-9]{1,9})/.*");

  final BackupStorage storage;
  private final String cluster;
  private final BackupStorage place;

  /** For the shards that lie in a jurisdiction's place. */
  private final Map<Integer, BackupStorage> foldersElsewhere = new ConcurrentHashMap<>();

  private final Set<KnownShards> confirmed = ConcurrentHashMap.newKeySet();

  private Archive(BackupStorage place, String cluster) {
    this.storage = place.within(cluster + "/");
    this.cluster = cluster;
    this.place = place;
  }

  /** It may have no files yet. */
  public static Archive of(BackupStorage place, String cluster) {
    return new Archive(place, cluster);
  }

  /** The clusters that have their history in this place. */
  public static List<String> clustersIn(BackupStorage place) throws IOException {
    List<String> clusters = new ArrayList<>();
    for (String name : firstFileOfEachFolder(place)) {
      Matcher folder = CLUSTER.matcher(name);
      if (folder.matches() && !place.list(folder.group(1) + "/" + Roster.FOLDER, "", 1).isEmpty()) {
        clusters.add(folder.group(1));
      }
    }
    return clusters;
  }

  private static List<String> firstFileOfEachFolder(BackupStorage place) throws IOException {
    List<String> names = new ArrayList<>();
    List<BackupStorage.Listed> next = place.list("", "", 1);
    while (!next.isEmpty()) {
      String name = next.getFirst().name();
      names.add(name);
      int slash = name.indexOf('/');
      next = place.list("", slash < 0 ? name : name.substring(0, slash) + AFTER_FOLDER, 1);
    }
    return names;
  }

  /**
   * Chooses among the histories in a place.
   *
   * @param named the cluster that the operator has asked for
   * @param live the one to prefer if the place has several
   */
  public static Archive in(BackupStorage place, Optional<String> named, Optional<String> live)
      throws BackupException, IOException {
    List<String> clusters = clustersIn(place);
    Optional<String> chosen = named.or(() -> live.filter(clusters::contains));
    if (clusters.isEmpty()) {
      throw new BackupException("there is no archive here. Give the place that --archive names");
    } else if (chosen.isPresent() ? !clusters.contains(chosen.get()) : clusters.size() > 1) {
      throw new BackupException(
          "this place has the history of %s. Name one of those with --of-cluster"
              .formatted(String.join(" and ", clusters)));
    }
    return new Archive(place, chosen.orElse(clusters.getFirst()));
  }

  public String cluster() {
    return cluster;
  }

  /**
   * As {@link #roster}, but it throws if that lacks a shard whose files are there. A copy of the
   * archive may have lost its empty files, and must not pass for whole.
   */
  Roster checkedRoster() throws BackupException, IOException {
    List<BackupStorage> folders = new ArrayList<>(List.of(storage));
    for (String jurisdiction : Roster.in(storage).elsewhere()) {
      if (!jurisdiction.isEmpty()) {
        place.partFor(jurisdiction).ifPresent(part -> folders.add(part.within(cluster + "/")));
      }
    }
    List<String> files = new ArrayList<>();
    for (BackupStorage folder : folders) {
      files.addAll(firstFileOfEachFolder(folder));
    }
    // A shard is noted before it writes, so this comes last.
    Roster roster = roster();
    for (String file : files) {
      Matcher shard = SHARD.matcher(file);
      if (shard.matches() && !roster.shards().contains(Integer.parseInt(shard.group(1)))) {
        throw ShardFiles.damaged(Roster.FOLDER + shard.group(1), "is missing");
      }
    }
    return roster;
  }

  /** Throws if the roster has lost anything that it had when a file of this shard was written. */
  void requireNotesOf(int shard, KnownShards known) throws BackupException, IOException {
    if (!confirmed.contains(known)) {
      Roster.in(foldersElsewhere.getOrDefault(shard, storage)).requireAllOf(known);
      confirmed.add(known);
    }
  }

  /** That of all the places which were given. It names the jurisdictions whose places were not. */
  Roster roster() throws BackupException, IOException {
    Roster all = Roster.in(storage);
    for (String jurisdiction : List.copyOf(all.elsewhere())) {
      Optional<BackupStorage> part =
          jurisdiction.isEmpty() ? Optional.empty() : place.partFor(jurisdiction);
      if (part.isPresent()) {
        BackupStorage folder = part.get().within(cluster + "/");
        Roster its = Roster.in(folder);
        if (its.shards().isEmpty() || its.elsewhere().contains(jurisdiction)) {
          throw new BackupException(
              "the place that was given for %s does not have its history".formatted(jurisdiction));
        }
        its.shards().forEach(shard -> foldersElsewhere.put(shard, folder));
        all.addAll(its);
        all.elsewhere().remove(jurisdiction);
      }
    }
    return all;
  }

  /**
   * The jurisdictions that existed at this time, and whose history lies in places that were not
   * given. One may be empty.
   */
  List<String> placesNotGiven(long time) throws BackupException, IOException {
    Roster roster = roster();
    return roster.elsewhere().stream().filter(it -> time >= roster.declarationOf(it)).toList();
  }

  /** Whether only a jurisdiction's place was given, which has nothing of the cluster's code. */
  public boolean lacksClustersOwnPlace() throws BackupException, IOException {
    return roster().elsewhere().contains(Jurisdictions.NONE);
  }

  /** For a command that goes by only some of the cluster's objects for that reason. */
  public Optional<String> noteOnPlacesNotGiven() throws BackupException, IOException {
    List<String> names =
        placesNotGiven(Long.MAX_VALUE).stream()
            .map(it -> it.isEmpty() ? "no jurisdiction" : it)
            .toList();
    return Optional.of(names)
        .filter(it -> !it.isEmpty())
        .map(
            it ->
                "The objects of %s are left out, since their history lies in another place."
                    .formatted(String.join(" and ", it)));
  }

  ShardFiles shard(int id) {
    return new ShardFiles(foldersElsewhere.getOrDefault(id, storage), id);
  }

  /**
   * The latest moment that every shard's files reach. It goes back from the earliest of their ends,
   * but not beyond files that are missing there, since that would hide the damage.
   */
  public long end() throws BackupException, IOException, InterruptedException {
    Roster roster = roster();
    List<Timeline> shards =
        Parallel.map(
            List.copyOf(roster.shards()),
            Moment.SHARDS_AT_ONCE,
            it -> new Timeline(shard(it), roster));
    BackupException whyNotLater = BackupException.outsideHistory("the archive is still empty");
    for (long time = Long.MAX_VALUE; ; ) {
      long asked = time;
      List<Stretch> found = Parallel.map(shards, Moment.SHARDS_AT_ONCE, it -> it.at(asked));
      Optional<Lacking> longest =
          found.stream()
              .flatMap(it -> it instanceof Lacking lack ? Stream.of(lack) : Stream.empty())
              .min(comparingLong(Lacking::from));
      if (longest.isEmpty()) {
        if (found.stream().allMatch(Timeline.Absent.class::isInstance)) {
          throw whyNotLater;
        }
        return time;
      }
      Lacking lack = longest.get();
      if (lack.from() == Timeline.EVER
          || (lack.cause() == Cause.DAMAGE && time != Long.MAX_VALUE)) {
        throw lack.why();
      }
      whyNotLater = lack.why();
      time = lack.from() - 1;
    }
  }
}
