package io.tenure.raft;

import java.io.IOException;
import java.nio.file.Path;

/** Brings a replica's files into the form that this build uses. */
@FunctionalInterface
public interface Migration {
  /**
   * Runs on a thread that may wait, each time before it opens its files. So it must be quick once
   * it is done, and must finish a run that a crash has cut short. The folder need not exist.
   *
   * @throws IOException to keep the replica closed. It then tries again.
   */
  void run(Path replicaFolder) throws IOException;

  /** Whether an earlier release may open the files again. Any thread may ask, and often. */
  default boolean keepsOldForm() {
    return false;
  }
}
