package io.tenure.backup;

import io.tenure.backup.archive.Archive;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.SplitStorage;
import io.tenure.wire.Jurisdictions;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Where a backup or an archive lies. */
public final class StorageOptions {

  @Parameters(
      index = "0",
      paramLabel = "PLACE",
      description =
          "A folder, or s3://BUCKET/PREFIX. Credentials for S3 come from"
              + " AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a web identity, a profile, or the machine's role.")
  public String place;

  @Mixin private S3Options s3 = new S3Options();

  @Option(
      names = "--place-of",
      paramLabel = "NAME=PLACE",
      description = "Where a jurisdiction's part of it lies. Each jurisdiction needs one.")
  private Map<String, String> placesOf = new TreeMap<>();

  public BackupStorage open() throws BackupException {
    S3Options.check(Stream.concat(Stream.of(place), placesOf.values().stream()).toList());
    Map<String, BackupStorage> parts = new TreeMap<>();
    placesOf.forEach((name, its) -> parts.put(name, s3.open(its, name, /* isPatient= */ true)));
    return new SplitStorage(s3.open(place, Jurisdictions.NONE, /* isPatient= */ true), parts);
  }

  /** An archive's purges and its readers know nothing of a backup among its files. */
  void requireNoArchiveIn(BackupStorage opened) throws BackupException, IOException {
    Map<String, String> places = new TreeMap<>(placesOf);
    places.put(Jurisdictions.NONE, place);
    for (Map.Entry<String, String> each : places.entrySet()) {
      if (!Archive.clustersIn(partFor(each.getKey(), opened)).isEmpty()) {
        throw new BackupException(each.getValue() + " holds an archive; name a new place");
      }
    }
  }

  public static BackupStorage partFor(String jurisdiction, BackupStorage storage)
      throws BackupException {
    return storage
        .partFor(jurisdiction)
        .orElseThrow(
            () ->
                new BackupException(
                    "the objects of jurisdiction %1$s need a place of their own. Give --place-of %1$s=PLACE"
                        .formatted(jurisdiction)));
  }
}
