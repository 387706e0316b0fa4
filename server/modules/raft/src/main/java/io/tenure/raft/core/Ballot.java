package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import java.util.Optional;

/** A replica's term and vote, and whether its disk has them yet. */
final class Ballot {
  private final Disk disk;
  private Vote vote;
  private Vote saved;
  private boolean isSaving;

  Ballot(Vote saved, Disk disk) {
    this.disk = disk;
    this.vote = saved;
    this.saved = saved;
  }

  long term() {
    return vote.term();
  }

  void raiseTo(long term) {
    if (term > term()) {
      vote = new Vote(term, Optional.empty());
    }
  }

  boolean isFree() {
    return vote.candidate().isEmpty();
  }

  boolean isGivenTo(ReplicaId candidate) {
    return vote.candidate().equals(Optional.of(candidate));
  }

  void giveTo(ReplicaId candidate) {
    vote = new Vote(term(), Optional.of(candidate));
  }

  boolean isSaved() {
    return !isSaving && vote.equals(saved);
  }

  /** A new term and a vote in it mostly share one write. */
  void save() {
    if (!isSaving && !vote.equals(saved)) {
      isSaving = true;
      disk.save(vote);
    }
  }

  void saved(Vote written) {
    isSaving = false;
    saved = written;
  }
}
