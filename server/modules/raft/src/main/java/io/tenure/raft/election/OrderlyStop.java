package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.election.RestartGate.Standing;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a replica whose process has been asked to stop until the voters are the members that
 * answer.
 *
 * <p>If one of three voters is silent, the {@link RestartGate} would not let this replica in again,
 * so the leader first goes on with {@link TwoVoters}, unless that silence is so short that it may
 * be a pause. And if there are two voters and the third member is back, that one first gets its
 * vote, so that the group can do without this replica. A replica that is stopping says so in its
 * probes. Neither change helps if two are stopping.
 *
 * <p>Only availability depends on this, never safety. It does no I/O and reads no clock.
 */
public final class OrderlyStop {
  private static final long NOTICE_LASTS_NANOS = Duration.ofSeconds(1).toNanos();

  /** A peer that has not answered so many probes is not waited for. */
  private static final int PATIENCE_PROBES = 4;

  /** A leader that has not begun to drop a silent voter after so many probes is not going to. */
  private static final int SHRINK_PATIENCE_PROBES = 12;

  private final ReplicaId self;
  private final Map<ReplicaId, Long> noticeNanos = new HashMap<>();
  private final Set<ReplicaId> answered = new HashSet<>();
  private int probes;

  public OrderlyStop(ReplicaId self) {
    this.self = self;
  }

  /** A peer has said that it is stopping. */
  public void noticeFrom(ReplicaId peer, long nowNanos) {
    noticeNanos.put(peer, nowNanos);
  }

  public boolean isStopping(ReplicaId replica, long nowNanos) {
    return replica.equals(self)
        ? probes > 0
        : noticeNanos.containsKey(replica)
            && nowNanos - noticeNanos.get(replica) < NOTICE_LASTS_NANOS;
  }

  /** Whom to probe now. Ask at a steady pace, from when the process has been asked to stop. */
  public List<ReplicaId> nextProbes(List<ReplicaId> wanted) {
    probes++;
    return wanted.stream().filter(peer -> !peer.equals(self)).toList();
  }

  public void heard(ReplicaId peer) {
    if (probes > 0) {
      answered.add(peer);
    }
  }

  /**
   * Whether no change of voters is worth waiting for.
   *
   * @param isSettled whether the last voters in its log are known to be committed
   */
  public boolean isReady(Standing own, boolean isSettled, List<ReplicaId> wanted, long nowNanos) {
    if (answered.isEmpty()) {
      return probes > PATIENCE_PROBES;
    }
    List<ReplicaId> voters = own.voters();
    if (!voters.contains(self)
        || voters.stream().anyMatch(it -> !it.equals(self) && isStopping(it, nowNanos))) {
      return true;
    }
    if (TwoVoters.pairIn(own).isEmpty()) {
      return probes > SHRINK_PATIENCE_PROBES
          || TwoVoters.survivors(voters, silentAmong(voters), wanted).isEmpty();
    }
    boolean mayGrow = silentAmong(wanted).isEmpty() && TwoVoters.mayChange(voters, wanted);
    // The third may be farther away than the partner, or have to be dialled first.
    boolean mayYetAnswer = !silentAmong(wanted).isEmpty() && probes <= PATIENCE_PROBES;
    return isSettled && !mayGrow && !mayYetAnswer;
  }

  private List<ReplicaId> silentAmong(List<ReplicaId> replicas) {
    return replicas.stream().filter(it -> !it.equals(self) && !answered.contains(it)).toList();
  }
}
