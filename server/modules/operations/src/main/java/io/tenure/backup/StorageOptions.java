package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.backup.storage.S3Storage;
import io.tenure.backup.storage.SplitStorage;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Where a backup lies. */
final class StorageOptions {
  private static final String S3 = "s3://";

  @Parameters(
      paramLabel = "PLACE",
      description =
          "A folder, or s3://BUCKET/PREFIX. It holds one backup. Credentials for S3 come from"
              + " AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a web identity, a profile, or the machine's role.")
  String place;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      defaultValue = "${env:AWS_ENDPOINT_URL}",
      description = "Of a store other than Amazon's. Default: AWS_ENDPOINT_URL.")
  private URI endpoint;

  @Option(
      names = "--s3-region",
      paramLabel = "NAME",
      description =
          "The bucket's region. Default: AWS_REGION, AWS_DEFAULT_REGION, the profile's, or us-east-1.")
  private String region;

  @Option(
      names = "--place-of",
      paramLabel = "NAME=PLACE",
      description = "Where a jurisdiction's part of the backup lies. Each jurisdiction needs one.")
  private Map<String, String> placesOf = new TreeMap<>();

  @Option(
      names = "--s3-endpoint-of",
      paramLabel = "NAME=URL",
      description = "Of that place, if it is not --s3-endpoint.")
  private Map<String, URI> endpointsOf = new TreeMap<>();

  @Option(
      names = "--s3-region-of",
      paramLabel = "NAME=REGION",
      description = "Of that place, if it is not --s3-region.")
  private Map<String, String> regionsOf = new TreeMap<>();

  BackupStorage open() throws BackupException {
    List<Path> all =
        Stream.concat(Stream.of(place), placesOf.values().stream())
            .map(it -> Path.of(it).toAbsolutePath().normalize())
            .toList();
    if (all.stream().anyMatch(one -> all.stream().filter(one::startsWith).count() > 1)) {
      throw new BackupException("each jurisdiction needs a place of its own, outside all others");
    }
    Map<String, BackupStorage> parts = new TreeMap<>();
    for (String name : placesOf.keySet()) {
      parts.put(
          name,
          open(
              placesOf.get(name),
              endpointsOf.getOrDefault(name, endpoint),
              regionsOf.getOrDefault(name, region)));
    }
    return new SplitStorage(open(place, endpoint, region), parts);
  }

  static BackupStorage partFor(String jurisdiction, BackupStorage storage) throws BackupException {
    return storage
        .partFor(jurisdiction)
        .orElseThrow(
            () ->
                new BackupException(
                    "the objects of jurisdiction %1$s need a place of their own. Give --place-of %1$s=PLACE"
                        .formatted(jurisdiction)));
  }

  private static BackupStorage open(String place, URI endpoint, String region)
      throws BackupException {
    if (place.startsWith(S3)) {
      return new S3Storage(
          place.substring(S3.length()),
          Optional.ofNullable(endpoint),
          region != null ? region : S3Storage.defaultRegion());
    } else if (place.contains("://")) {
      throw new BackupException("a backup lies in a folder or at s3://BUCKET/PREFIX, not " + place);
    }
    return new FolderStorage(Path.of(place));
  }
}
