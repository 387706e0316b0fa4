package io.tenure.backup.archive;

import io.tenure.backup.BackupException;
import io.tenure.backup.S3Options;
import io.tenure.backup.StorageOptions;
import io.tenure.backup.storage.BackupStorage;

/** A node's way to a folder or a bucket. It is opened at its first use, on the thread of that. */
public final class Place {
  private final String name;
  private final S3Options s3;
  private BackupStorage storage;

  public Place(String name, S3Options s3) throws BackupException {
    StorageOptions.check(name);
    this.name = name;
    this.s3 = s3;
  }

  /** Its requests fail soon, so that the node can say why, and tries again by itself. */
  public synchronized BackupStorage get() throws BackupException {
    storage = storage != null ? storage : s3.open(name, /* isPatient= */ false);
    return storage;
  }
}
