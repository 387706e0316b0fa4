package io.tenure.store.shard.moves;

import io.tenure.group.Machine;
import io.tenure.legacy.OldDamage;
import io.tenure.loop.Loop;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.store.shard.leading.PeerClient;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.ledger.MoveRules;
import io.tenure.wire.Answer;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Lease;
import io.tenure.wire.Question;
import io.tenure.wire.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Keeps a shard's leader from granting a lease on a name that lives in another shard. An edge or a
 * host may name any shard, by mistake or because it has been broken into, and an instance there
 * would be a second copy.
 *
 * <p>A commit under a lease proves that the name belongs here. Until there is one, a claim is put
 * off while the directory is asked. Any replica's answer will do: a shard that was ever the home
 * either still is, or has a forwarding record, on which no lease is granted.
 *
 * <p>So a proof holds for good, and an heir may start a proved name as it would a generated one. A
 * new leader lacks the proof, and {@linkplain HeldBatches asks again}. {@code
 * testing/models/proofs.pml} checks this.
 */
public final class HomeProofs {
  /**
   * For each partition, so that one which is down holds up only its own names. Further claims are
   * put off without a question, until some have been answered.
   */
  private static final int MOST_ASKED = 1024;

  /** An answer is kept until its host claims again. One that is dropped is asked for afresh. */
  private static final int MOST_ANSWERS = 16 * MOST_ASKED;

  private static final int MOST_AWAITED = 4 * MOST_ASKED;

  /** Something that waits for answers. */
  private static final class Wait {
    /** Null once it has run. */
    Runnable then;

    long sinceNanos;
    int names;
    int unanswered;
  }

  private final int shard;
  private final Loop loop;
  private final Ledger ledger;
  private final GroupLocator groups;
  private final PeerClient peers;
  private final Map<Integer, Map<String, List<Wait>>> askedByPartition = new HashMap<>();

  /** Oldest first. */
  private final SequencedSet<Wait> waits = new LinkedHashSet<>();

  private int awaitedNames;

  /** Each name's shard, or 0 if it has none. The oldest answer is first. */
  private final SequencedMap<String, Integer> answers = new LinkedHashMap<>();

  public HomeProofs(Machine.Parts parts, Ledger ledger, GroupLocator groups, PeerClient peers) {
    this.shard = parts.group();
    this.loop = parts.loop();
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

  /** Whether the name belongs here, even if it has never been written. */
  public boolean isProved(String object) {
    Integer home = answers.get(object);
    return needsNoProof(object) || (home != null && leadsHere(home, object));
  }

  /** Whether a claim of this name can be neither admitted nor refused as yet. */
  boolean lacksAnswer(String object) {
    return !needsNoProof(object)
        && !answers.containsKey(object)
        && ledger.leases.keepStanding(object).getSequence() == 0;
  }

  /**
   * Asks about those of these names that are not proved. The task runs once all have been answered,
   * or after a short time, unless the term ends first.
   *
   * @return false if there is nothing to wait for, or too much waits. The task then never runs
   */
  public boolean tryToAwait(List<String> objects, Runnable then) {
    if (awaitedNames >= MOST_AWAITED) {
      return false;
    }
    var wait = new Wait();
    wait.then = then;
    for (String object : objects) {
      List<Wait> others = isProved(object) ? null : ask(object);
      if (others != null) {
        others.removeIf(it -> it.then == null);
        others.add(wait);
        wait.unanswered++;
      }
    }
    if (wait.unanswered > 0) {
      wait.sinceNanos = loop.nanoTime();
      wait.names = objects.size();
      awaitedNames += wait.names;
      waits.add(wait);
    }
    return wait.unanswered > 0;
  }

  public void tick() {
    while (!waits.isEmpty() && loop.nanoTime() - waits.getFirst().sinceNanos > patienceNanos()) {
      end(waits.getFirst());
    }
  }

  /**
   * A proof takes two round trips, to the directory's leader and for its commit, and this allows
   * three of the longest. A look that gives up too soon costs its names one or two commits more.
   */
  private long patienceNanos() {
    return Timeouts.of(groups.map()).commitNanos() * 3 / 2;
  }

  private void end(Wait wait) {
    Runnable then = wait.then;
    if (waits.remove(wait)) {
      wait.then = null;
      awaitedNames -= wait.names;
      then.run();
    }
  }

  /** Whether a claim of this name may be logged. If not, this sets about finding out. */
  public boolean admitsClaim(String object) {
    if (groups.hasNoOtherGroups()) {
      return true;
    }
    Lease lease = ledger.transfers.shown(ledger.leases.keepStanding(object));
    if (ledger.shares.isGone(object)) {
      // The share may be back before the claim is applied, and nothing has proved the name.
      return false;
    } else if (lease.getMovedTo() != 0) {
      return true;
    } else if (lease.getIncomingPieces() > 0) {
      // The move may be aborted before the claim is applied, which would leave an empty lease.
      // A committed transfer cannot be, so its claims follow its verdict into the log at once,
      // unless what it brings has to be audited first.
      return ledger.transfers.isAboutToOpen(lease) && groups.oldDamage() != OldDamage.SECOND_COPIES;
    } else if (lease.getSequence() > 0 || leadsHere(groups.generatedHome(object), object)) {
      return true;
    }
    Integer home = answers.get(object);
    if (home == null) {
      var _ = ask(object);
    }
    return home != null && leadsHere(home, object);
  }

  private boolean leadsHere(int home, String object) {
    return home == shard || ledger.shares.hasTaken(home, object);
  }

  /** Adds to a claim's outcome where the name lives instead, if that is why it was put off. */
  public void explain(ClaimResult.Builder outcome, boolean hasWon) {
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
  public void leaderChanged() {
    askedByPartition.clear();
    answers.clear();
    waits.clear();
    awaitedNames = 0;
  }

  /**
   * How a shard asks a partition for a name's home. A store's certificate does not allow {@code
   * confirm_home}, and a partition gives {@code confirm_map} the same answer.
   */
  public static Question.Builder questionAbout(String object) {
    return Question.newBuilder()
        .setObject(object)
        .setConfirmMap(Question.Plain.getDefaultInstance());
  }

  /** The directory has a generated name only once it has been moved. */
  public static int homeIn(Answer answer, String object, GroupLocator groups) {
    return answer.getHome() != 0 ? answer.getHome() : groups.generatedHome(object);
  }

  /** Returns what waits for the answer, or null if the partition has too many open questions. */
  private List<Wait> ask(String object) {
    int partition = groups.partitionOf(object);
    Map<String, List<Wait>> asked =
        askedByPartition.computeIfAbsent(partition, _ -> new HashMap<>());
    if (asked.size() < MOST_ASKED && asked.putIfAbsent(object, new ArrayList<>(1)) == null) {
      peers.ask(
          partition,
          questionAbout(object),
          answer -> {
            answered(object, homeIn(answer, object, groups), asked.remove(object));
            return true;
          });
    }
    return asked.get(object);
  }

  private void answered(String object, int home, List<Wait> waiting) {
    answers.putLast(object, home);
    if (answers.size() > MOST_ANSWERS) {
      answers.pollFirstEntry();
    }
    for (Wait wait : waiting) {
      if (--wait.unanswered == 0) {
        end(wait);
      }
    }
  }
}
