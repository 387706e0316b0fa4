package io.tenure.backup.archive;

import io.tenure.backup.S3Options;
import io.tenure.backup.storage.BackupStorage;

/** A node's way to a folder or a bucket. It is opened at its first use, on the thread of that. */
public final class Place {
  private final String name;
  private final String jurisdiction;
  private final S3Options s3;
  private BackupStorage storage;

  public Place(String name, String jurisdiction, S3Options s3) {
    this.name = name;
    this.jurisdiction = jurisdiction;
    this.s3 = s3;
  }

  /** Its requests fail soon, so that the node can say why, and tries again by itself. */
  public synchronized BackupStorage get() {
    storage = storage != null ? storage : s3.open(name, jurisdiction, /* isPatient= */ false);
    return storage;
  }
}
