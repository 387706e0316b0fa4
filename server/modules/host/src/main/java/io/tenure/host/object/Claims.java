package io.tenure.host.object;

import static java.util.stream.Collectors.partitioningBy;

import io.tenure.cluster.Context;
import io.tenure.host.idempotency.WaitingKeys;
import io.tenure.host.lease.ClaimQueue;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Keys;
import io.tenure.wire.Look;
import io.tenure.wire.Operation;
import io.tenure.wire.Question;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gets a tenancy the leases of the objects that it is to start.
 *
 * <p>In a share that it {@linkplain HeldShares holds}, it first <em>looks</em>: it asks the shard
 * for the lease without a log entry. If the lease is free, nobody else can take it, so the object
 * starts at once, and its claim travels with its first commit. Any other object starts only once
 * its claim has won in the log, which takes one more round trip between regions.
 *
 * <p>A look may be answered by a deposed leader, and late. Two rules make that safe. The replica
 * must have applied all that this tenancy knew to be applied when it asked, so it shows an object
 * that ran here as held until it has all of its commits. And the answer is void in any share that
 * was given up after the asking.
 */
public final class Claims {
  /** A first claim may be put off for its name's proof, and a second for an heir. */
  private static final int PROMPT_REPEATS = 2;

  private static final int OBJECTS_PER_LOOK = 128;

  /** An eighth of the messages that a busy loop takes from its mailbox between two such tasks. */
  private static final int STARTS_PER_TASK = 32;

  record Wanted(
      Activation activation,
      Claim.Builder claim,
      WaitingKeys keys,
      ClaimQueue.Rank rank,
      int repeats) {
    int share() {
      return Shares.of(activation.object);
    }
  }

  private record Sent(Wanted wanted, long nanos) {}

  private record Inherited(Activation activation, long batch) {}

  /** One question whose answer has not been worked through yet. */
  private static final class OpenLook {
    final List<Wanted> objects = new ArrayList<>();
    final BitSet voidShares = new BitSet(0);
    int names;

    /** It lists the inherited leases and the forwards, in the order of the question. */
    BatchResult answer;

    int nextObject;
    int nextListed;
  }

  private final Tenancy tenancy;
  private final ArrayDeque<OpenLook> answers = new ArrayDeque<>(0);
  private final Set<OpenLook> openLooks = new LinkedHashSet<>();

  private final Map<String, WaitingKeys> keysOfClaims = new HashMap<>();

  /** The objects that run although their claims are not applied yet, oldest first. */
  private final ArrayDeque<Inherited> uncommitted = new ArrayDeque<>();

  /** The first claims that are still in the queue, by object. */
  private final Map<String, Wanted> gathered = new HashMap<>();

  /** The claims that are in a look or a batch, by object. */
  private final Map<String, Sent> underWay = new HashMap<>();

  private final ClaimQueue<Wanted> queue;
  private int startedInTask;

  Claims(Tenancy tenancy) {
    this.tenancy = tenancy;
    Context context = tenancy.shared.context();
    Duration targetDelay = Duration.ofNanos(context.layout().timeouts().commitNanos());
    this.queue = new ClaimQueue<>(context.loop(), targetDelay, this::askFor, this::keepIfInUse);
  }

  /** Whether there is room for a further claim. */
  public boolean admits(ClaimQueue.Rank rank) {
    return queue.admits(rank);
  }

  void begin(Activation activation, Claim.Builder claim, ClaimQueue.Rank rank) {
    tenancy.shared.claims().increment();
    tenancy.shares.noteUse(Shares.of(activation.object));
    var wanted = new Wanted(activation, claim, new WaitingKeys(), rank, 0);
    gathered.put(activation.object, wanted);
    queue.add(wanted, rank);
  }

  /** Makes a claim again that the shard has put off. */
  void repeat(Wanted last) {
    tenancy.shared.claims().increment();
    var next =
        new Wanted(
            last.activation(),
            Claim.newBuilder(),
            new WaitingKeys(),
            last.rank(),
            last.repeats() + 1);
    if (next.repeats() <= PROMPT_REPEATS) {
      queue.repeat(next, next.rank());
    } else {
      queue.repeatLater(next, next.rank());
    }
  }

  private boolean keepIfInUse(Wanted overdue) {
    if (overdue.activation().isInUse()) {
      return true;
    }
    gathered.remove(overdue.activation().object);
    tenancy.dropUnclaimed(overdue.activation());
    return false;
  }

  /** If the call's object has yet to be asked for, the call's key is looked up with it. */
  public void addKeyOf(Request request) {
    Wanted wanted = gathered.get(request.call.getObject());
    if (wanted != null) {
      wanted.keys().add(request);
    }
  }

  /** Logs a claim, and returns the number of its batch. */
  private long send(String object, Claim.Builder claim) {

    return tenancy.stream.add(Operation.newBuilder().setObject(object).setClaim(claim).build());
  }

  /** The objects with the most calls waiting go first. */
  private void askFor(List<Wanted> all) {
    all.sort(Comparator.comparingInt(it -> -it.keys().all().size()));
    Map<Boolean, List<Wanted>> kinds = all.stream().collect(partitioningBy(this::needsProof));
    askFor(kinds.get(false), /* areNew= */ false);
    askFor(kinds.get(true), /* areNew= */ true);
  }

  /**
   * A look at such a name waits until the shard has heard from the directory, where a claim would
   * be put off for a whole commit. So it is made in any share, and apart from other names.
   */
  private boolean needsProof(Wanted wanted) {
    return wanted.rank() == ClaimQueue.Rank.NEW_NAME
        && tenancy.context().layout().generatedHome(wanted.activation().object) == 0;
  }

  private void askFor(List<Wanted> all, boolean areNew) {
    var look = new OpenLook();
    for (Wanted wanted : all) {
      gathered.remove(wanted.activation().object);
      underWay.put(wanted.activation().object, new Sent(wanted, tenancy.nanoTime()));
      if (wanted.repeats() > 0
          || (!areNew && !tenancy.shares.holds(wanted.share()) && !mayHaveLeft(wanted.share()))) {
        claimInLog(wanted);
        continue;
      }
      int names = 1 + wanted.keys().all().size();
      if (look.names + names > Shares.MOST_NAMES_PER_LOOK
          || look.objects.size() == OBJECTS_PER_LOOK) {
        ask(look, areNew);
        look = new OpenLook();
      }
      look.names += names;
      look.objects.add(wanted);
      if (!tenancy.shares.holds(wanted.share())) {
        look.voidShares.set(wanted.share());
      }
    }
    if (!look.objects.isEmpty()) {
      ask(look, areNew);
    }
  }

  /** A look then brings the forward, which a claim would take a log entry to learn. */
  private boolean mayHaveLeft(int share) {
    return tenancy.shared.context().layout().isLeavingOrGone(tenancy.shard(), share);
  }

  /**
   * The shard looks a claim's keys up on its loop, and an opaque key might have to come from disk.
   */
  private void claimInLog(Wanted wanted) {
    List<String> keys = wanted.keys().all();
    if (!keys.isEmpty() && keys.stream().allMatch(key -> Keys.timeOf(key) != Keys.NO_TIME)) {
      wanted.claim().addAllKeys(keys);
      keysOfClaims.put(wanted.activation().object, wanted.keys());
    }
    send(wanted.activation().object, wanted.claim());
  }

  /** To be called with the outcome of each claim, before its object starts. */
  Wanted decided(ClaimResult outcome) {
    WaitingKeys keys = keysOfClaims.remove(outcome.getObject());
    if (keys != null) {
      keys.found(outcome.getKeysList(), tenancy.lastAppliedBatch());
    }
    return makeRoomAfter(outcome.getObject());
  }

  private Wanted makeRoomAfter(String object) {
    Sent sent = underWay.remove(object);
    queue.answered(sent.wanted().rank(), sent.nanos());
    return sent.wanted();
  }

  private void ask(OpenLook look, boolean areNew) {
    Look.Builder question = Look.newBuilder().setTenancy(tenancy.id()).setIsForNewNames(areNew);
    for (Wanted wanted : look.objects) {
      question.addObjects(
          Look.Wanted.newBuilder()
              .setObject(wanted.activation().object)
              .addAllKeys(wanted.keys().all()));
    }
    openLooks.add(look);
    tenancy.ask(
        Question.newBuilder().setLook(question),
        () -> openLooks.contains(look),
        answer -> inTurn(look, answer.getLook()));
  }

  /**
   * A failover brings many answers at once. A few objects start, and the next few only after all
   * that the loop had to do by then. So they get all the time that running objects leave, and no
   * call of those waits behind them. That is as safe as an answer that comes late.
   */
  private void inTurn(OpenLook look, BatchResult answer) {
    look.answer = answer;
    answers.add(look);
    startSome();
  }

  private void startSome() {
    while (!answers.isEmpty() && startedInTask < STARTS_PER_TASK) {
      if (startedInTask++ == 0) {
        tenancy.context().loop().execute(this::startFurther);
      }
      OpenLook look = answers.element();
      takeNextOf(look);
      if (look.nextObject == look.objects.size()) {
        answers.remove(look);
        openLooks.remove(look);
      }
    }
  }

  private void startFurther() {
    startedInTask = 0;
    startSome();
  }

  private void takeNextOf(OpenLook look) {
    BatchResult answer = look.answer;
    tenancy.reach(answer.getIndex());
    Wanted wanted = look.objects.get(look.nextObject++);
    Activation activation = wanted.activation();
    boolean isListed =
        look.nextListed < answer.getClaimsCount()
            && answer.getClaims(look.nextListed).getObject().equals(activation.object);
    ClaimResult grant = isListed ? answer.getClaims(look.nextListed++) : null;
    if (isListed && grant.getLease().getMovedTo() != 0) {
      tenancy.decided(grant);
    } else if (isListed && !look.voidShares.get(wanted.share()) && mayStartAtOnce(activation)) {
      start(wanted, grant);
    } else {
      claimInLog(wanted);
    }
  }

  /**
   * The shard puts an ordinary claim off while the name is on trial. An object whose jar has been
   * replaced is to be released as soon as it is claimed, without running.
   */
  private boolean mayStartAtOnce(Activation activation) {
    return !tenancy.shared.namesOnTrial().contains(activation.object) && !activation.isRetiring();
  }

  private void start(Wanted wanted, ClaimResult grant) {
    Activation activation = wanted.activation();
    tenancy.shared.inherited().increment();
    long batch =
        send(activation.object, Claim.newBuilder().setInheritedEpoch(grant.getLease().getEpoch()));
    uncommitted.add(new Inherited(activation, batch));
    wanted.keys().found(grant.getKeysList(), tenancy.lastAppliedBatch());
    activation.granted(grant, batch);
  }

  void sharesGivenUp(BitSet shares) {
    openLooks.forEach(look -> look.voidShares.or(shares));
  }

  /** To be called with the number of each batch that has been applied. */
  void applied(long batch) {
    while (!uncommitted.isEmpty() && uncommitted.element().batch() <= batch) {
      Activation activation = uncommitted.remove().activation();
      makeRoomAfter(activation.object);
      activation.claimWon(ClaimResult.getDefaultInstance());
    }
  }

  void end() {
    queue.close();
    gathered.clear();
    underWay.clear();
    openLooks.clear();
    answers.clear();
    uncommitted.clear();
  }
}
