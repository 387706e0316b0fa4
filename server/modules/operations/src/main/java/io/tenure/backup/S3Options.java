package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.backup.storage.S3Storage;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** How buckets are reached. */
public final class S3Options {
  private static final String SCHEME = "s3://";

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
      names = "--s3-endpoint-of",
      paramLabel = "NAME=URL",
      description = "Of a jurisdiction's place, if it is not --s3-endpoint.")
  private Map<String, URI> endpointsOf = new TreeMap<>();

  @Option(
      names = "--s3-region-of",
      paramLabel = "NAME=REGION",
      description = "Of a jurisdiction's place, if it is not --s3-region.")
  private Map<String, String> regionsOf = new TreeMap<>();

  /** Throws unless each is a folder or s3://BUCKET/PREFIX, and none lies within another. */
  public static void check(List<String> places) throws BackupException {
    for (String place : places) {
      if (place.isEmpty() || (place.contains("://") && !place.startsWith(SCHEME))) {
        throw new BackupException(
            "a backup or an archive lies in a folder or at s3://BUCKET/PREFIX, not " + place);
      }
    }
    List<Path> all = places.stream().map(it -> Path.of(it).toAbsolutePath().normalize()).toList();
    if (all.stream().anyMatch(one -> all.stream().filter(one::startsWith).count() > 1)) {
      throw new BackupException("each jurisdiction needs a place of its own, outside all others");
    }
  }

  /**
   * Opens a place that has passed {@link #check}.
   *
   * @param jurisdiction whose place it is, or empty
   * @param isPatient whether a request that fails is repeated for minutes
   */
  public BackupStorage open(String place, String jurisdiction, boolean isPatient) {
    if (!place.startsWith(SCHEME)) {
      return new FolderStorage(Path.of(place));
    }
    String path = place.substring(SCHEME.length());
    Optional<URI> url = Optional.ofNullable(endpointsOf.getOrDefault(jurisdiction, endpoint));
    String bucketsRegion =
        Optional.ofNullable(regionsOf.getOrDefault(jurisdiction, region))
            .orElseGet(S3Storage::defaultRegion);
    return isPatient
        ? new S3Storage(path, url, bucketsRegion)
        : S3Storage.impatient(path, url, bucketsRegion);
  }
}
