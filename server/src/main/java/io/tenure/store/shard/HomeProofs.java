package io.tenure.store.shard;

import io.tenure.wire.Answer;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Lease;
import io.tenure.wire.Question;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Keeps a shard's leader from granting a lease on a name that lives in another shard. An edge or a
 * host may name any shard, by mistake or because it has been broken into, and an instance there
 * would be a second copy.
 *
 * <p>A commit under a lease proves that the name belongs here. Until there is one, a claim is put
 * off while the directory is asked. Any replica's answer will do: a shard that was ever the home
 * either still is, or has a forwarding record, on which no lease is granted.
 */
final class HomeProofs {
  /**
   * For each partition, so that one which is down holds up only its own names. Further claims are
   * put off without a question, until some have been answered.
   */
  private static final int MOST_ASKED = 1024;

  /** An answer is kept until its host claims again. One that is dropped is asked for afresh. */
  private static final int MOST_ANSWERS = 16 * MOST_ASKED;

  private final int shard;
  private final Ledger ledger;
  private final GroupLocator groups;
  private final PeerClient peers;
  private final Map<Integer, Set<String>> askedByPartition = new HashMap<>();

  /** Each name's shard, or 0 if it has none. The oldest answer is first. */
  private final SequencedMap<String, Integer> answers = new LinkedHashMap<>();

  HomeProofs(int shard, Ledger ledger, GroupLocator groups, PeerClient peers) {
    this.shard = shard;
    this.ledger = ledger;
    this.groups = groups;
    this.peers = peers;
  }

  /**
   * Whether every leader admits a claim of this name, even if it has never been written. That holds
   * only while its share has an heir, since no share leaves or arrives until its heir has let go.
   */
  boolean needsNoProof(String object) {
    return groups.hasNoOtherGroups() || leadsHere(groups.generatedHome(object), object);
  }

  /** Whether a claim of this name may be logged. If not, this sets about finding out. */
  boolean admitsClaim(String object) {
    if (groups.hasNoOtherGroups()) {
      return true;
    }
    Lease lease = ledger.lease(object);
    if (ledger.shares.isGone(object)) {
      // The share may be back before the claim is applied, and nothing has proved the name.
      return false;
    } else if (lease.getMovedTo() != 0) {
      return true;
    } else if (lease.getIncomingPieces() > 0) {
      // The move may be aborted before the claim is applied, which would leave an empty lease.
      return false;
    } else if (lease.getSequence() > 0 || leadsHere(groups.generatedHome(object), object)) {
      return true;
    }
    Integer home = answers.get(object);
    if (home == null) {
      ask(object);
    }
    return home != null && leadsHere(home, object);
  }

  private boolean leadsHere(int home, String object) {
    return home == shard || ledger.shares.hasTaken(home, object);
  }

  /** Adds to a claim's outcome where the name lives instead, if that is why it was put off. */
  void explain(ClaimResult.Builder outcome, boolean hasWon) {
    String object = outcome.getObject();
    Integer home = answers.get(object);
    if (home == null || (leadsHere(home, object) && !hasWon)) {
      return;
    }
    answers.remove(object);
    Lease lease = outcome.getLease();
    if (!hasWon && lease.getSequence() == 0 && !MoveRules.isBlocked(lease)) {
      outcome.setHasNoHome(home == 0).getLeaseBuilder().setMovedTo(home);
    }
  }

  /** The questions were cancelled with the term. */
  void leaderChanged() {
    askedByPartition.clear();
    answers.clear();
  }

  /**
   * How a shard asks a partition for a name's home. A store's certificate does not allow {@code
   * confirm_home}, and a partition gives {@code confirm_map} the same answer.
   */
  static Question.Builder questionAbout(String object) {
    return Question.newBuilder()
        .setObject(object)
        .setConfirmMap(Question.Plain.getDefaultInstance());
  }

  /** The directory has a generated name only once it has been moved. */
  static int homeIn(Answer answer, String object, GroupLocator groups) {
    return answer.getHome() != 0 ? answer.getHome() : groups.generatedHome(object);
  }

  private void ask(String object) {
    int partition = groups.partitionOf(object);
    Set<String> asked = askedByPartition.computeIfAbsent(partition, _ -> new HashSet<>());
    if (asked.size() >= MOST_ASKED || !asked.add(object)) {
      return;
    }
    peers.ask(
        partition,
        questionAbout(object),
        answer -> {
          asked.remove(object);
          answers.putLast(object, homeIn(answer, object, groups));
          if (answers.size() > MOST_ANSWERS) {
            answers.pollFirstEntry();
          }
          return true;
        });
  }
}
