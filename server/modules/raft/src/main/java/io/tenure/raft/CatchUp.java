package io.tenure.raft;

import java.time.Duration;

/**
 * How far a replica has come that is behind its leader.
 *
 * @param done bytes of the checkpoint that are here, or in the last stage the applied index
 * @param total bytes of the checkpoint, or in the last stage the leader's commit index
 * @param behindFor how long it has been catching up, over all stages
 * @param idleFor how long it has made no progress. A slow replica's stays near zero, and a stuck
 *     one's grows.
 */
public record CatchUp(Stage stage, long done, long total, Duration behindFor, Duration idleFor) {
  /** A replica that the leader still has the log for needs only the last. */
  public enum Stage {
    FETCHING_CHECKPOINT,
    CHECKING_CHECKPOINT,
    APPLYING_LOG
  }

  /** A sentence for an operator. */
  public String describe() {
    return switch (stage) {
      case FETCHING_CHECKPOINT ->
          "Fetching a checkpoint: %d of %d MB.".formatted(done / 1_000_000, total / 1_000_000);
      case CHECKING_CHECKPOINT -> "Checking a checkpoint of %d MB.".formatted(total / 1_000_000);
      case APPLYING_LOG -> "Applying the log: entry %d of %d.".formatted(done, total);
    };
  }
}
