package io.tenure.raft.election;

import io.tenure.raft.ReplicaId;
import io.tenure.raft.election.RestartGate.Standing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * An operator's way out for one of {@link TwoVoters} whose partner is gone for good.
 *
 * <p>The survivor holds every committed entry, but it may not go on alone, because a write needs
 * disks in two regions. At the operator's word it stands for election among three voters instead of
 * two, as soon as one of the others is there to vote. If it wins, its first entry names those
 * three. The partner cannot compete, since every quorum that it knows of needs the survivor. If the
 * third has a higher log, it stands instead: see {@link TwoVoters#threeBesideSurvivor}.
 *
 * <p>It does no I/O and reads no clock.
 */
public final class LoneSurvivor {
  /** Five seconds or more, so that a word meant for another group does not catch an election. */
  static final int PATIENCE_PROBES = 25;

  private final ReplicaId self;
  private final Set<String> nodesGivenUp = new TreeSet<>();
  private Optional<ReplicaId> partner = Optional.empty();
  private List<ReplicaId> three = List.of();
  private int unansweredProbes;

  public LoneSurvivor(ReplicaId self) {
    this.self = self;
  }

  /** Whom to probe now. Ask at a steady pace while the replica has no leader. */
  public List<ReplicaId> nextProbes(Standing own, List<ReplicaId> wanted) {
    List<ReplicaId> pair = TwoVoters.pairIn(own);
    if (!pair.contains(self)) {
      reset();
      return List.of();
    }
    partner = pair.stream().filter(voter -> !voter.equals(self)).findFirst();
    three = TwoVoters.threeFor(own, wanted);
    unansweredProbes++;
    return isAlone() && isPartnerGivenUp()
        ? three.stream().filter(voter -> !voter.equals(self)).toList()
        : List.of(partner.orElseThrow());
  }

  /** The partner is there after all, or there is a leader. An operator's word lapses. */
  public void reset() {
    unansweredProbes = 0;
    nodesGivenUp.clear();
  }

  /** Notes an answer to a probe. Returns the voters among which to stand, if it is time to. */
  public Optional<List<ReplicaId>> heard(ReplicaId peer, boolean isAdmitted) {
    if (partner.equals(Optional.of(peer))) {
      reset();
    }
    boolean isDue =
        isPartnerGivenUp() && isAlone() && isAdmitted && three.containsAll(List.of(self, peer));
    return isDue ? Optional.of(three) : Optional.empty();
  }

  /** The partner's node, if an operator's word would now give it up. */
  public Optional<String> nodeAtStake() {
    return partner.filter(_ -> isAlone() && !isPartnerGivenUp()).map(ReplicaId::node);
  }

  /**
   * Takes an operator's word that these nodes are gone. Returns whether the replica needed that.
   *
   * @param wasHeldBack whether the same word has just been given to the replica's gate
   */
  public boolean vouch(boolean wasHeldBack, Set<String> givenUp) {
    if (wasHeldBack || isAlone()) {
      nodesGivenUp.addAll(givenUp);
    }
    return isAlone() && isPartnerGivenUp();
  }

  /** The partner, for as long as an operator's word to go on without it holds. */
  public Optional<ReplicaId> givenUp() {
    return partner.filter(_ -> isAlone() && isPartnerGivenUp());
  }

  private boolean isPartnerGivenUp() {
    return partner.map(ReplicaId::node).filter(nodesGivenUp::contains).isPresent();
  }

  public Optional<String> waitingFor() {
    return partner.filter(_ -> isAlone()).map(ReplicaId::node).map(this::describe);
  }

  private String describe(String silent) {
    return isPartnerGivenUp()
        ? "Going on without %s, as soon as a replica in another region votes for this one."
            .formatted(silent)
        : "The only other voter, %s, is silent. Bring it back. If it is gone for good and this disk"
                .formatted(silent)
            + " is current, run ./tenure vouch.";
  }

  private boolean isAlone() {
    return unansweredProbes > PATIENCE_PROBES;
  }
}
