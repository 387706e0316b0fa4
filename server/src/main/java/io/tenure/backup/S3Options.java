package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.backup.storage.S3Storage;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** How a bucket is reached. */
public final class S3Options {
  static final String SCHEME = "s3://";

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

  /**
   * The caller closes it.
   *
   * @param place a folder, or s3://BUCKET/PREFIX
   * @param isPatient whether a request that fails is repeated for minutes
   */
  public BackupStorage open(String place, boolean isPatient) throws BackupException {
    StorageOptions.check(place);
    if (!place.startsWith(SCHEME)) {
      return new FolderStorage(Path.of(place));
    }
    String path = place.substring(SCHEME.length());
    String bucketsRegion = region != null ? region : S3Storage.defaultRegion();
    return isPatient
        ? new S3Storage(path, Optional.ofNullable(endpoint), bucketsRegion)
        : S3Storage.impatient(path, Optional.ofNullable(endpoint), bucketsRegion);
  }
}
