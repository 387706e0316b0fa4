package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import java.util.Optional;

/** A replica's term, and whom it has voted for in that term. */
public record Vote(long term, Optional<ReplicaId> candidate) {
  public static final Vote NONE = new Vote(0, Optional.empty());
}
