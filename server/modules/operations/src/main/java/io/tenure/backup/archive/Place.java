package io.tenure.backup.archive;

import io.tenure.backup.storage.BackupStorage;
import java.util.function.Supplier;

/** A node's way to a folder or a bucket. It is opened at its first use, on the thread of that. */
public final class Place {
  private final Supplier<BackupStorage> opener;
  private BackupStorage storage;

  /** Its requests should fail soon, so that the node can say why, and tries again by itself. */
  public Place(Supplier<BackupStorage> opener) {
    this.opener = opener;
  }

  public synchronized BackupStorage get() {
    storage = storage != null ? storage : opener.get();
    return storage;
  }
}
