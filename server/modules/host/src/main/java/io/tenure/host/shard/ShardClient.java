package io.tenure.host.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.cluster.Crew;
import io.tenure.cluster.Layout;
import io.tenure.host.commit.SendTime;
import io.tenure.host.lease.ClaimPolicy;
import io.tenure.host.lease.ClaimQueue;
import io.tenure.host.lease.HeldShares;
import io.tenure.host.object.Activation;
import io.tenure.host.object.Activations;
import io.tenure.host.object.DeploymentFence;
import io.tenure.host.object.HostContext;
import io.tenure.host.object.Request;
import io.tenure.host.object.Tenancy;
import io.tenure.host.reply.Replies;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.Claim;
import io.tenure.wire.Contested;
import io.tenure.wire.Generations;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Shares;
import io.tenure.wire.Status;
import io.tenure.wire.Suspended;
import io.tenure.wire.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This host's dealings with one shard, over one tenancy after another. At the front of the shard's
 * crew it always keeps one. As a standby it takes one only when it is called on.
 */
public final class ShardClient implements DeploymentFence.ShardView {
  private static final Logger log = LoggerFactory.getLogger(ShardClient.class);

  private static final long WARN_NANOS = Duration.ofMillis(500).toNanos();
  private static final long STAY_NANOS = Duration.ofSeconds(5).toNanos();

  /** An object that is in use stays for so long, however another host insists on it. */
  private static final long LEAST_TURN_NANOS = Duration.ofSeconds(3).toNanos();

  private static final Reply UNREACHABLE =
      Reply.newBuilder().setStatus(Status.SHARD_UNREACHABLE).build();

  private final HostContext shared;
  private final int shard;
  private final List<Request> awaitingTenancy = new ArrayList<>();
  private final LateRenewals lateRenewals;
  private final SlowStart slowStart;
  private Tenancy tenancy;
  private TenancyFit fit;
  private IdleSweep sweep;
  private Rebalancer rebalancer;

  /** Null unless the host is stopping. */
  private Departure departure;

  private boolean hasLostTenancy;
  private boolean hasSeenHomeLead;
  private boolean opening;
  private long openingSinceNanos;

  /**
   * It was out of touch for so long that its objects have gone to other hosts. Until it has a
   * tenancy again, edges get there sooner if they are turned away than if they wait for a redirect.
   */
  private boolean isReturning;

  private long lastClaimNanos;
  private long warnedNanos;
  private int callCount;

  /** What the shard's leader last said of its commits. */
  private long commitNanos;

  public ShardClient(HostContext shared, int shard) {
    this.shared = shared;
    this.shard = shard;
    this.warnedNanos = nanoTime();
    this.lateRenewals = new LateRenewals(nanoTime());
    this.slowStart = new SlowStart(shared.turns(), nanoTime());
  }

  @Override
  public boolean isReady() {
    return tenancy != null && tenancy.isValid();
  }

  public boolean isAtFront() {
    return crew().isAtFront(shared.context().self().getId());
  }

  private boolean shouldOwn(String object) {
    return crew().ownerOf(object).orElse("").equals(shared.context().self().getId());
  }

  private Crew crew() {
    return shared.context().layout().crew(shard);
  }

  /** Returns how many calls have come since this was last asked. */
  public int takeCallCount() {
    int count = callCount;
    callCount = 0;
    return count;
  }

  @Override
  public Activations activations() {
    return tenancy == null ? null : tenancy.activations;
  }

  /** Whether it may be running objects that another host should own. */
  public boolean mayHaveStrays() {
    return tenancy != null && rebalancer.mayHaveStrays();
  }

  public int activationCount() {
    return tenancy == null ? 0 : tenancy.activations.size();
  }

  public long recentKeyBytes() {
    return tenancy == null ? 0 : tenancy.recentKeys.bytes();
  }

  public long commitDelayNanos() {
    return tenancy == null ? 0 : tenancy.stream.extraDelayNanos();
  }

  /** 0 while there is no tenancy. */
  public long tenancyId() {
    return tenancy == null ? 0 : tenancy.id();
  }

  /** Whether the object may be running here, even if the shard does not know that yet. */
  public boolean runs(String object) {
    Activation activation = tenancy == null ? null : tenancy.activations.get(object);
    return activation != null && activation.isGranted();
  }

  /** A claim that is still on its way counts too. */
  public boolean holds(String object) {
    return tenancy != null && tenancy.activations.get(object) != null;
  }

  /** Whether another host would serve a further object of this shard better. */
  public boolean declinesClaims() {
    return shared.claimPolicy().declines() || isShardTooFar() || isTooColdForMore();
  }

  /** A new cluster's hosts are all cold, and would only scatter their objects over its regions. */
  private boolean isTooColdForMore() {
    return shared.turns().isCold()
        && tenancy != null
        && (!isAtFront() || shared.claimPolicy().hasStandIns())
        && slowStart.isExceeded(tenancy.runners.count(), nanoTime());
  }

  private boolean isShardTooFar() {
    return lateRenewals.wereRecent(nanoTime())
        || (shared.claimPolicy().awaitsHomeLeaders() && !hasSeenHomeLead && isHomeLedFromAfar());
  }

  /** Any other host would do better, even one that declines too. */
  public boolean isLate() {
    return lateRenewals.arePersistent() || shared.claimPolicy().hasRespite();
  }

  private boolean isHomeLedFromAfar() {
    Layout layout = shared.context().layout();
    String home = layout.group(shard).getHome();
    return home.equals(shared.context().self().getRegion())
        && !home.equals(shared.asker().leaders().guess(shard).map(layout::regionOf).orElse(home));
  }

  /** Empty unless the call would cause a claim that this host declines. */
  public Optional<Status> refusalToClaimFor(Call call) {
    return declinesClaims() && !holds(call.getObject())
        ? ClaimPolicy.refusalOf(call)
        : Optional.empty();
  }

  public void offer(Request request) {
    Activation activation = tenancy == null ? null : request.activationIn(tenancy);
    // The host has asked this already, but the call may have waited for a tenancy or a lookup
    // since.
    Optional<Status> refusal =
        activation == null ? refusalToClaimFor(request.call) : Optional.empty();
    if (refusal.isPresent()) {
      request.reply(refusal.get());
      return;
    }
    callCount++;
    if (activation != null && !activation.hasRoomFor(request)) {
      activation.shed(request);
    } else if (activation != null && activation.isGranted() && !request.call.getChosen()) {
      // An edge that chooses us for an object that we think we hold may know better than we do.
      activation.offer(request);
    } else if (isUnreachable()) {
      request.reply(Status.SHARD_UNREACHABLE);
    } else if (activation != null) {
      activation.offer(request);
      tenancy.claims.addKeyOf(request);
    } else if (departure != null
        || request.call.hasOrder()
        || !(request.call.getChosen() || shouldOwn(request.call.getObject()))) {
      request.reply(Status.NOT_HERE);
    } else if (tenancy == null) {
      awaitingTenancy.add(request);
      open();
    } else if (!shared.memory().admitsClaim()) {
      request.reply(
          ClaimPolicy.refusalOf(request.call)
              .map(Reply.newBuilder()::setStatus)
              .orElseGet(Replies.NO_MEMORY::toBuilder));
    } else if (!tenancy.claims.admits(rankOf(request.call))) {
      request.reply(
          Replies.error(
              Status.OVERLOADED, "the object's shard has too many objects waiting to start"));
    } else {
      claim(request.call.getObject(), claimFor(request.call), rankOf(request.call)).offer(request);
      tenancy.claims.addKeyOf(request);
    }
  }

  private static ClaimQueue.Rank rankOf(Call call) {
    return ClaimQueue.Rank.of(call.getIsNewName());
  }

  /** A claim does not show it: one that was made ahead or for a wake-up may be in a wrong shard. */
  public boolean isKnownHomeOf(String object) {
    Activation activation = tenancy == null ? null : tenancy.activations.get(object);
    return activation != null && activation.isKnownAtHome();
  }

  /** This only saves time, so it is skipped whenever something is amiss. */
  public void claimAhead(String object, boolean isNewName) {
    ClaimQueue.Rank rank = ClaimQueue.Rank.of(isNewName);
    if (isReady()
        && departure == null
        && !holds(object)
        && !declinesClaims()
        && tenancy.claims.admits(rank)
        && shared.memory().makeRoom()) {
      claim(object, Claim.newBuilder(), rank);
    }
  }

  /** A socket that only listens is sent to another edge instead. */
  private static Claim.Builder claimFor(Call call) {
    return Claim.newBuilder()
        .setContests(call.getContests())
        .setInsists(call.getContests() && !call.getMethod().isEmpty());
  }

  private Activation claim(String object, Claim.Builder claim, ClaimQueue.Rank rank) {
    lastClaimNanos = nanoTime();
    if (!shouldOwn(object)) {
      rebalancer.expectStrays();
    }
    return tenancy.claim(object, claim, rank);
  }

  public void dropExpiredCalls() {
    if (tenancy != null) {
      tenancy.runners.activations().forEach(Activation::dropExpired);
    }
  }

  private boolean isUnreachable() {
    if (isReturning || lateRenewals.arePersistent()) {
      return true;
    }
    return tenancy != null
        ? tenancy.stream.unansweredNanos() > stretchedTimeouts().shardUnreachableNanos()
        : opening && nanoTime() - openingSinceNanos > stretchedTimeouts().shardUnreachableNanos();
  }

  private void open() {
    if (opening) {
      return;
    }
    opening = true;
    openingSinceNanos = nanoTime();
    if (!isAtFront()) {
      // A standby is mostly called on because home has gone, and the leader that it knew with it.
      shared.asker().leaders().doubt(shard);
    }
    long lengthMillis = Duration.ofNanos(timeouts().tenancyNanos()).toMillis();
    OpenTenancy terms =
        OpenTenancy.newBuilder()
            .setLengthMillis((int) lengthMillis)
            .setEpochFloor(Generations.epochFloor(shared.context().layout().map().getGeneration()))
            .build();
    BitSet shares = firstShares();
    Question.Builder question =
        Question.newBuilder().setOpenTenancy(terms).setFirstShares(Shares.encode(shares));
    var now = new SendTime(openingSinceNanos, shared.context().loop().wallMillis());
    shared.asker().ask(shard, question, () -> true, answer -> opened(answer, terms, shares, now));
  }

  /** A standby's calls are waiting already, and could not start from a look until it had shares. */
  private BitSet firstShares() {
    String self = shared.context().self().getId();
    return crew().isStandby(self) && !declinesClaims()
        ? HeldShares.firstOfStandby(crew(), self, shared.loopShares())
        : new BitSet();
  }

  private void opened(Answer answer, OpenTenancy asked, BitSet firstShares, SendTime firstAsked) {
    opening = false;
    int lengthMillis = Math.max(asked.getLengthMillis(), answer.getTenancyMillis());
    OpenTenancy terms = asked.toBuilder().setLengthMillis(lengthMillis).build();
    fit =
        new TenancyFit(
            Timeouts.ofMillis(asked.getLengthMillis()),
            Timeouts.ofMillis(lengthMillis),
            nanoTime());
    tenancy =
        new Tenancy(
            shared,
            shard,
            answer.getTenancy(),
            answer.getRoundedTerm(),
            terms,
            hasLostTenancy,
            this::declinesClaims);
    hasLostTenancy = false;
    if (answer.hasOpening()) {
      tenancy.shares.openedWith(firstShares);
      tenancy.opened(answer.getOpening(), firstAsked);
    }

    lateRenewals.tenancyOpened(nanoTime());
    sweep = new IdleSweep(tenancy);
    rebalancer = new Rebalancer(tenancy, crew());
    tenancy.nextBatch();
    adjustShares();
    lastClaimNanos = nanoTime();
    List<Request> requests = List.copyOf(awaitingTenancy);
    awaitingTenancy.clear();
    requests.forEach(this::offer);
  }

  /**
   * A host that needs a lease in another's share waits for a further commit. So a host has no
   * shares whose objects it turns away, and no host has any while commits are slow.
   */
  private void adjustShares() {
    tenancy.shares.adjust(departure == null && !fit.areCommitsSlow() && !declinesClaims());
  }

  public void receive(BatchResult result) {
    if (tenancy == null
        || result.getTenancy() != tenancy.id()
        || result.getVerdict() == BatchResult.Verdict.INHERITED) {
      return;
    }
    long next = tenancy.lastAppliedBatch() + 1;
    commitNanos = Duration.ofMillis(result.getCommitMillis()).toNanos();
    fit.heard(commitNanos, nanoTime());
    switch (result.getVerdict()) {
      case TENANCY_ENDED, FENCED -> lose(result.getVerdict());

      case APPLIED -> {
        if (result.getNumber() == next && tenancy.hasLostInheritedClaim(result)) {
          giveUp("has put off an inherited claim");
        } else if (result.getNumber() == next) {
          isReturning = false;
          hasSeenHomeLead = hasSeenHomeLead || !isHomeLedFromAfar();
          tenancy.applied(result);
          lateRenewals.answered(
              tenancy.renewedNanos(), -tenancy.lapsedNanos(), nanoTime(), fit.granted());
          if (fit.isUsedUpAtLeader(MILLISECONDS.toNanos(result.getQueuedMillis()))) {
            lateRenewals.excuse(nanoTime());
          }
        } else if (result.getNumber() > next) {
          // The answers in between carried the outcomes of claims.
          suspectLoss();
        } else if (result.getNumber() == 0) {
          tenancy.hearOfShares(result);
        }
      }
      default -> suspectLoss();
    }
  }

  private void lose(BatchResult.Verdict why) {
    log.warn("Shard {} says {}: dropping {} objects", shard, why, activationCount());
    shared.tenanciesLost().increment();
    Tenancy ended = tenancy;
    tenancy = null;
    sweep = null;
    rebalancer = null;
    if (why == BatchResult.Verdict.TENANCY_ENDED
        && ended.lastAppliedBatch() == 0
        && !fit.isTooShort(true)) {
      lateRenewals.firstBatchCameTooLate(nanoTime());
    }
    ended.end();
    hasLostTenancy = true;

    boolean reopens = isAtFront() && departure == null;
    isReturning = reopens && ended.lapsedNanos() > stretchedTimeouts().shardUnreachableNanos();
    if (reopens) {
      open();
    }
  }

  /**
   * If no edge has called the object lately, then perhaps none can, and another host should. If one
   * edge's calls cannot get here, the next host may be within reach of all. Otherwise the object
   * goes to and fro, and serves each side in turn.
   */
  public void contested(Contested contested) {
    if (tenancy == null) {
      return;
    }
    Activation activation = tenancy.activations.get(contested.getObject());
    if (contested.getIsShare()) {
      shared.sharesContested().increment();
      tenancy.shares.makeWay(Shares.of(contested.getObject()));
    } else if (activation != null
        && activation.isGranted()
        && (contested.getIsMoving()
            || (contested.getInsists() && activation.hasServedFor(LEAST_TURN_NANOS))
            || isUncalled(activation))) {
      if (!contested.getIsMoving()) {
        tenancy.makeWayFor(activation.object);
      }
      activation.retire();
    }
  }

  private boolean isUncalled(Activation activation) {
    return !activation.isWarmingUp()
        && nanoTime() - activation.lastCalledNanos() > timeouts().shardUnreachableNanos();
  }

  public void forEachActivation(Consumer<Activation> action) {
    for (int part = 0; tenancy != null && part < Activations.PARTS; part++) {
      tenancy.activations.copyOfPart(part).forEach(action);
    }
  }

  public void suspectLoss() {
    if (tenancy != null) {
      tenancy.stream.suspectLoss();
    }
  }

  public void leaderChanged() {
    if (tenancy != null) {
      tenancy.stream.leaderChanged();
    }
  }

  public void refused() {
    if (tenancy != null) {
      tenancy.stream.refused();
    }
  }

  public void leaderServes() {
    if (tenancy != null) {
      tenancy.stream.leaderServes();
    }
  }

  /** Frees all its leases with one log entry, where releasing each would take a slow host long. */
  public void abandonObjects() {
    if (tenancy != null && !tenancy.isUnused() && departure == null) {
      giveUp("is better served by another host");
    }
  }

  /** From now on it claims nothing, and gives up what it has. */
  public void leave() {
    departure = departure != null ? departure : new Departure(shared, shard);
  }

  /** The shard has given all its shares away, and will never answer again. */
  public void shardRetired() {
    turnAwayClaimants();
    if (tenancy != null) {
      Tenancy ended = tenancy;
      tenancy = null;
      ended.giveUp();
    }
  }

  public boolean hasLeft() {
    return tenancy == null && !opening && !departure.awaitsShard();
  }

  public void tick() {
    if (isUnreachable()) {
      turnAwayClaimants();
    }
    if (tenancy != null && departure == null) {
      giveUpIfUnfit();
    }
    if (tenancy != null) {
      adjustShares();
    }
    if (departure != null) {
      if (tenancy != null && departure.windDown(tenancy)) {
        Tenancy ended = tenancy;
        tenancy = null;
        departure.end(ended);
      }
      return;
    }
    // An empty tenancy is how a late host finds out that its answers are timely again.
    boolean keepsOne = isAtFront() || lateRenewals.arePersistent();
    if (tenancy == null) {
      if (keepsOne) {
        open();
      }
      return;
    }
    boolean isNeeded = keepsOne || !tenancy.isUnused() || nanoTime() - lastClaimNanos < STAY_NANOS;
    tenancy.stream.tick(isNeeded);
    if (!isNeeded && tenancy.stream.isEmpty()) {
      // If it were left to run out, shares could pass to it that nobody would serve.
      end();
    } else if (tenancy.isValid()) {
      sweep.tick();
      rebalancer.tick(crew());
    } else {
      warnSubscribers();
    }
  }

  private void giveUpIfUnfit() {
    if (fit.isTooShort(lateRenewals.arePersistent())) {
      lateRenewals.excuse(nanoTime());
      giveUp("commits too slowly for a tenancy of this length");
      open();
    } else if (fit.isTooLong()) {
      giveUp("no longer needs so long a tenancy");
    } else if (lateRenewals.arePersistent() && !tenancy.isUnused()) {
      giveUp("keeps answering too late");
    }
  }

  private void giveUp(String why) {
    log.warn("Shard {} {}: giving up {} objects", shard, why, activationCount());
    shared.tenanciesLost().increment();
    hasLostTenancy = true;
    end();
  }

  /** It is dead here before the shard is told, since the shard will then wait for no clock. */
  private void end() {
    Tenancy ended = tenancy;
    tenancy = null;
    ended.giveUp();
    shared.asker().ask(shard, Question.newBuilder().setEndTenancy(ended.id()), () -> true, _ -> {});
  }

  private void turnAwayClaimants() {
    awaitingTenancy.forEach(request -> request.reply(Status.SHARD_UNREACHABLE));
    awaitingTenancy.clear();
    if (tenancy != null) {
      tenancy.runners.activations().forEach(activation -> activation.turnAway(UNREACHABLE));
    }
  }

  private void warnSubscribers() {
    if (nanoTime() - warnedNanos >= WARN_NANOS) {
      warnedNanos = nanoTime();
      Suspended warning = Suspended.newBuilder().setShard(shard).build();
      for (Address edge : shared.subscriptions().edgesOf(tenancy)) {
        shared.context().outbox().send(edge, warning);
      }
    }
  }

  private Timeouts stretchedTimeouts() {
    return timeouts().stretchedFor(commitNanos);
  }

  private Timeouts timeouts() {
    return shared.context().layout().timeouts();
  }

  private long nanoTime() {
    return shared.context().nanoTime();
  }
}
