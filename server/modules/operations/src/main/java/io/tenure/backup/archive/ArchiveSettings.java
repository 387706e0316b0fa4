package io.tenure.backup.archive;

import java.time.Duration;
import java.util.Optional;

/** What a node's flags say about the archive. */
public interface ArchiveSettings {
  /** Where the history of a jurisdiction's shards lies, if anywhere. It is empty for all others. */
  Optional<Place> placeOf(String jurisdiction);

  /** Whether the operator has said that such shards are to keep no history. */
  boolean declines(String jurisdiction);

  /** For how long a moment can be had back. */
  Duration keep();

  /** How much of each shard's changes may wait while the archive cannot be written. */
  long mostWaitingBytes();
}
