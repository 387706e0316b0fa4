package io.tenure.raft.core;

/** What Raft knows of a checkpoint: the last entry that it stands for, and the voters by then. */
public record Checkpoint(Position end, Voters voters) {
  public static final Checkpoint NONE = new Checkpoint(Position.EMPTY, Voters.NONE);

  public long index() {
    return end.index();
  }
}
