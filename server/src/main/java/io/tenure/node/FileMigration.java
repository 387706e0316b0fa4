package io.tenure.node;

import io.tenure.net.RequiredFormat;
import io.tenure.raft.Migration;
import io.tenure.wire.Formats;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The one place where a replica's files leave the form that an earlier release can open.
 *
 * <p>Only the map's replica opens before the upgrade's commit point, since it has to log that. It
 * keeps its files in their old form until the folder is marked.
 */
record FileMigration(DataFolder data, RequiredFormat required) implements Migration {
  @Override
  public void run(Path replicaFolder) throws IOException {
    if (required.get() >= Formats.OLDEST_SERVED) {
      // No file may change its form while an earlier release could still open the folder.
      data.markFormat(required.get());
    }
  }

  @Override
  public boolean keepsOldForm() {
    return data.markedFormat() < Formats.OLDEST_SERVED;
  }
}
