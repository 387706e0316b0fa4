package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.backup.BackupException;
import io.tenure.backup.S3Options;
import io.tenure.backup.archive.ArchiveSettings;
import io.tenure.backup.archive.Place;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What an operator can set about the cluster's history. */
final class ArchiveOptions implements ArchiveSettings {
  private static final String ANY = "*";
  private static final String NONE = "none";

  // Lets any moment be restored, and feeds changes. Off because it needs a place that all stores
  // can reach. Give it to every store of a cluster whose data matters. See journal/history.md.
  @Option(
      names = "--archive",
      paramLabel = "PLACE",
      description =
          "Store: keep the cluster's history in this folder, which all stores share, or at"
              + " s3://BUCKET/PREFIX. Any node: serve the feed of changes from there. With 'none'"
              + " on every store, a cluster that had an archive keeps no more history.")
  private String name;

  @Option(
      names = "--archive-of",
      paramLabel = "NAME=PLACE",
      description =
          "The same for a jurisdiction, whose history never goes to --archive's place. With the NAME *, each gets PLACE/NAME.")
  private Map<String, String> namesOf = new TreeMap<>();

  @Option(
      names = "--archive-keep",
      paramLabel = "TIME",
      defaultValue = "30d",
      description = "Store: keep the history for so long. Default: ${DEFAULT-VALUE}.")
  private Duration keep;

  @Option(
      names = "--archive-waiting-bytes",
      paramLabel = "N",
      description =
          "Store: while the archive cannot be written, keep so much of each shard's changes."
              + " Default: ${DEFAULT-VALUE}.")
  private long mostWaitingBytes = 1L << 30;

  @Mixin private S3Options s3;

  private final Map<String, Place> places = new ConcurrentHashMap<>();

  void check() {
    require(keep.toSeconds() >= 10, "--archive-keep must be at least 10s");
    require(keep.toDays() <= 36_500, "--archive-keep must be at most 36500d");
    require(mostWaitingBytes > 0, "--archive-waiting-bytes must be positive");
    try {
      S3Options.check(
          Stream.concat(Stream.ofNullable(name), namesOf.values().stream())
              .filter(it -> !it.equals(NONE))
              .toList());
    } catch (BackupException e) {
      throw new IllegalArgumentException("--archive: " + e.getMessage(), e);
    }
  }

  @Override
  public Optional<Place> placeOf(String jurisdiction) {
    return nameOf(jurisdiction)
        .filter(it -> !it.equals(NONE))
        .map(
            it ->
                places.computeIfAbsent(
                    jurisdiction,
                    _ -> new Place(() -> s3.open(it, jurisdiction, /* isPatient= */ false))));
  }

  @Override
  public boolean declines(String jurisdiction) {
    return NONE.equals(nameOf(jurisdiction).orElse(name));
  }

  private Optional<String> nameOf(String jurisdiction) {
    return jurisdiction.isEmpty()
        ? Optional.ofNullable(name)
        : Optional.ofNullable(namesOf.get(jurisdiction))
            .or(
                () ->
                    Optional.ofNullable(namesOf.get(ANY))
                        .map(it -> it.equals(NONE) ? it : it + "/" + jurisdiction));
  }

  @Override
  public Duration keep() {
    return keep;
  }

  @Override
  public long mostWaitingBytes() {
    return mostWaitingBytes;
  }
}
