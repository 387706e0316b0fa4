package io.tenure.backup.archive;

import io.tenure.wire.Group;
import java.time.Duration;
import java.util.Optional;

/** What a node's flags say about the archive. */
public interface ArchiveSettings {
  /** Where the shard's history goes, if anywhere. Shards that share a place get equal ones. */
  Optional<Place> placeOf(Group shard);

  /** For how long a moment can be had back. */
  Duration keep();

  /** How much of each shard's changes may wait while the archive cannot be written. */
  long mostWaitingBytes();
}
