package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.backup.storage.S3Storage;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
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

  BackupStorage open() throws BackupException {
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
