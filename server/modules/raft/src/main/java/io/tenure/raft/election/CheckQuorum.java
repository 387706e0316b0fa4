package io.tenure.raft.election;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * Whether a leader still hears from a quorum. It counts from when an answer came. To count from
 * when the request was sent, as a lease must, would depose a leader whose queues are merely long.
 *
 * <p>Only speed depends on this, never safety. It reads no clock.
 */
public final class CheckQuorum {
  /**
   * Followers that miss their leader elect another without waiting for this. It only ends a leader
   * that is heard and cannot hear, so it can afford to outlast a stalled thread or lost packets.
   */
  private static final int ELECTION_TIMEOUTS = 3;

  private final String self;
  private final long timeoutNanos;
  private final long stallNanos;
  private final Map<String, Long> heardNanos = new HashMap<>();
  private long listeningSinceNanos;
  private long tickedNanos;

  /** The end of the latest stall, or before the first one a moment before the election. */
  private long resumedNanos;

  public CheckQuorum(String self, long electionNanos, long electedNanos) {
    this.timeoutNanos = ELECTION_TIMEOUTS * electionNanos;
    this.stallNanos = timeoutNanos / 4;
    this.self = self;
    this.listeningSinceNanos = electedNanos;
    this.tickedNanos = electedNanos;
    this.resumedNanos = electedNanos - 1;
  }

  /**
   * After a late tick the silence may be our own, with the answers still waiting to be read. So it
   * counts afresh, but only once. Each further stall counts as an ordinary tick, or a leader that
   * keeps stalling would never find that it is deaf.
   */
  public void tick(long nowNanos) {
    if (nowNanos - tickedNanos > stallNanos) {
      long excusedNanos = nowNanos - tickedNanos - stallNanos / 3;
      LongUnaryOperator excuse =
          since -> since - resumedNanos > 0 ? nowNanos : since + excusedNanos;
      heardNanos.replaceAll((_, since) -> excuse.applyAsLong(since));
      listeningSinceNanos = excuse.applyAsLong(listeningSinceNanos);
      resumedNanos = nowNanos;
    }
    tickedNanos = nowNanos;
  }

  public void heard(String peer, long nowNanos) {
    heardNanos.put(peer, nowNanos);
  }

  /** False for no voters, which is what the old ones are while the voters are not changing. */
  public boolean hasLost(List<String> voters, long nowNanos) {
    long silent =
        voters.stream()
            .filter(voter -> !voter.equals(self))
            .filter(
                voter ->
                    nowNanos - heardNanos.getOrDefault(voter, listeningSinceNanos) > timeoutNanos)
            .count();
    return silent > 0 && 2 * silent >= voters.size();
  }
}
