package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.core.Position;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps an operator's word from giving up writes that some replica is known to have.
 *
 * <p>A learner cannot be elected, and nor can a replica that is in neither set of a joint
 * configuration. So their logs do not count toward the floor of a {@link RestartGate}. If such a
 * log goes beyond that floor, the word waits until its holder has lent the rest to a voter. If the
 * logs do not meet, the operator can copy that log to a voter's disk, or stop its node and give it
 * up with a further word.
 *
 * <p>This keeps each peer's last answer in one round of probes. Unlike {@link ProbeRound}, it keeps
 * that while the peer restarts, since the copy is still on its disk.
 */
final class UncountedCopies {
  /** Five seconds or more, so that a word meant for another group does not catch a short pause. */
  static final int PATIENCE_PROBES = 25;

  /** A peer's last answer, and how many probes had been sent in this round when it came. */
  record Copy(ReplicaId holder, Testimony testimony, int heardAtProbe) {
    Position log() {
      return testimony.standing().log();
    }

    boolean isSilentAt(int probe) {
      return probe - heardAtProbe > PATIENCE_PROBES;
    }
  }

  private final Map<ReplicaId, Copy> copies = new TreeMap<>();

  void heard(ReplicaId peer, Testimony testimony, int probe) {
    copies.put(peer, new Copy(peer, testimony, probe));
  }

  /**
   * The highest log that is above every voter's. Its last entries may never have been committed,
   * but a voter's old disk would look just the same.
   */
  Optional<Copy> highestToWaitFor(ProbeRound round) {
    Position floor = round.highestAmongVoters();
    return copies.values().stream()
        .filter(copy -> floor.isBelow(copy.log()))
        .max(Comparator.comparing(Copy::log));
  }

  boolean hasFallenSilent(ReplicaId peer, int probe) {
    return copies.containsKey(peer) && copies.get(peer).isSilentAt(probe);
  }

  /** It is waited for again if it answers. */
  void giveUp(Copy copy) {
    copies.remove(copy.holder());
  }
}
