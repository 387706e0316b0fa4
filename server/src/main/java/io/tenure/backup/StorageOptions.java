package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import picocli.CommandLine.Mixin;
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

  public static void check(String place) throws BackupException {
    if (place.isEmpty() || (place.contains("://") && !place.startsWith(S3Options.SCHEME))) {
      throw new BackupException("a place is a folder or s3://BUCKET/PREFIX, not " + place);
    }
  }

  public BackupStorage open() throws BackupException {
    return s3.open(place, /* isPatient= */ true);
  }
}
