package io.tenure.edge.routing;

import io.tenure.cluster.Layout;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Lengths;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One call's way to its object: by hint, guess or directory, by redirect, and again if need be. */
public abstract class RoutedCall extends PendingCall {
  /** One redirect and one resend are ordinary. After that something is wrong, so back off. */
  private static final int PROMPT_RETRIES = 2;

  private static final int MAX_RETRIES = 40;
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(20).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(400).toNanos();

  /** That of its object's name among the {@link Hints}. */
  private final long hintKey;

  /** The hint that the latest attempt went around, because its host is lost. Or else null. */
  private Hint bypassed;

  /** The shard that the latest attempt was forwarded to, or 0. It is newer than the map's word. */
  private int forwardedTo;

  private int shard;
  private int retries;

  /** Those of the retries that followed the loss of a link or a host, and so say nothing else. */
  private int lostOnTheWay;

  private boolean contests;
  private boolean hasAskedDirectory;

  /** It has a place among the {@link NewNames}. */
  private boolean isNewName;

  /** The shard under which it has a place among the lane's {@link Takeovers}, or 0. */
  private int takeoverShard;

  /** An attempt got no answer from a living host. It may still be in its object's queue. */
  private boolean hasOverdueAttempt;

  /** The shard among whose hosts the latest attempt's was chosen. */
  private int crewShard;

  private List<String> decliners = List.of();

  protected RoutedCall(Router router, Invocation invocation) {
    super(router, invocation);
    this.hintKey = router.hints.keyOf(invocation.body());
  }

  /** Takes the one and only answer. The reply is null if no host gave one. */
  protected abstract void arrived(Result result, Reply reply);

  /** Sees each attempt before it is sent. It may add to it, or say no and end the call. */
  protected boolean prepare(Call.Builder attempt) {
    return true;
  }

  /** Whether an answer to one attempt answers them all. */
  protected boolean areAttemptsAlike() {
    return true;
  }

  /**
   * Whether the call waits for as long as its host lives. That is for a call whose callee may keep
   * no record of it, so that a copy would start the work again.
   */
  protected boolean waitsForSlowHost() {
    return false;
  }

  /** The subscription whose events the answer must not overtake, or null. */
  protected Subscription companion() {
    return null;
  }

  /** Hears of each redirect to a host that this edge cannot reach. */
  protected void holderIsCutOff(Hint holder) {}

  /** The object's shard, or 0 if it is not known. */
  protected final int shard() {
    return shard;
  }

  /** For a call that has been admitted already. Its owner must end this one with it. */
  public final void startWithinAnotherCall() {
    isWithinAnother = true;
    startedNanos = router.context.loop().passNanos();
    route();
  }

  public final void start() {
    if (!router.calls.admit(this)) {
      return;
    }
    if (!router.context.layout().canServe()) {
      fail(Code.UNAVAILABLE, "the cluster has no shards or no hosts yet");
    } else {
      route();
    }
  }

  final void route() {
    if (isFinished()) {
      return;
    }
    Hint hint = router.hints.of(hintKey);
    Peer owner = hint == null ? null : router.servingOwnerOf(hint);
    if (owner != null) {
      shard = hint.shard();
      forwardedTo = 0;
      contests = false;
      bypassed = null;
      send(owner, hint, /* mayDecline= */ false);
    } else if (hint == null && shard == 0) {
      guessOrAsk();
    } else {
      routeWithoutOwner(hint);
    }
  }

  /** The hint may be null. */
  private void routeWithoutOwner(Hint hint) {
    shard = hint == null ? shard : hint.shard();
    boolean isHeld = hint != null && router.isHeld(hint);
    if (!isHeld) {
      followShare();
    }
    forwardedTo = 0;
    contests = isHeld && router.hosts.isCutOff(hint.host());
    bypassed = isHeld && !contests ? null : hint;
    if (!isHeld || contests) {
      sendToCandidate(shard, shard);
    } else {
      router.park(this, hint);
    }
  }

  /** Skips the shards that have given the object's share away, and that may have retired since. */
  private void followShare() {
    Layout layout = router.context.layout();
    int start = forwardedTo != 0 ? forwardedTo : shard;
    int next = layout.isShard(forwardedTo) ? forwardedTo : layout.shardOf(start, object());
    if (next != shard) {
      router.hints.forward(hintKey, shard, next);
      shard = next;
    }
  }

  private void guessOrAsk() {
    Optional<Hint> guess =
        retries == lostOnTheWay && decliners.isEmpty()
            ? router.guesses.make(invocation, this::wouldWaitForPlace)
            : Optional.empty();
    if (guess.isEmpty()) {
      router.homes.find(object(), () -> !isFinished(), this::found);
    } else if (tryToTakePlace(guess.get().shard())) {
      crewShard = guess.get().shard();
      send(guess.get(), /* mayDecline= */ true);
    }
  }

  private void found(int home) {
    if (home != 0) {
      router.guesses.score(object(), home, /* wasGuessed= */ false);
      settle(home);
    } else if (router.isUnknownRegion(invocation.home())) {
      // The region matters only for a new name, and one replica's miss does not prove it new.
      router.homes.confirm(object(), () -> !isFinished(), this::settleOrRefuseRegion);
    } else {
      // Only a host can tell whether the call is sound, and whether it writes.
      Layout layout = router.context.layout();
      int nearHome = layout.shardForNew(object(), router.context.self().getRegion());
      // That home may have retired, and then has no hosts.
      sendToCandidate(layout.shardOf(nearHome, object()), 0);
    }
  }

  private void settleOrRefuseRegion(int home) {
    if (home != 0) {
      settle(home);
    } else {
      fail(Code.BAD_REQUEST, router.unknownRegionDetail());
    }
  }

  private void settle(int home) {
    shard = home;
    router.hints.learn(hintKey, Hint.homeOnly(home));
    route();
  }

  private void sendToCandidate(int servingShard, int callShard) {
    if (!tryToTakePlace(callShard)) {
      return;
    }
    Optional<Candidates.Candidate> chosen =
        router.candidates.choose(object(), servingShard, decliners);
    if (chosen.isPresent()) {
      crewShard = servingShard;
      send(new Hint(callShard, chosen.get().host(), 0, 0), chosen.get().mayDecline());
    } else {
      retries = Math.max(retries, PROMPT_RETRIES);
      retry();
    }
  }

  /** Returns false if the call is a takeover, and has to wait for its turn among those. */
  private boolean tryToTakePlace(int callShard) {
    if (needsPlace(callShard)) {
      if (!router.takeovers.begin(this, object(), callShard)) {
        return false;
      }
      takeoverShard = callShard;
    }
    return true;
  }

  private boolean wouldWaitForPlace(int callShard) {
    return router.takeovers.wouldHoldBack(object(), callShard) && needsPlace(callShard);
  }

  private boolean needsPlace(int callShard) {
    return takeoverShard == 0 && callShard != 0 && !isNewName && hasLostItsHost(callShard);
  }

  private boolean hasLostItsHost(int servingShard) {
    if (bypassed != null && bypassed.namesHost()) {
      return true;
    }
    Optional<String> ownHost = router.context.layout().crew(servingShard).ownerOf(object());
    return ownHost.filter(router.hosts::isDown).isPresent();
  }

  private void send(Hint chosen, boolean mayDecline) {
    send(router.hosts.peerOf(chosen.host()), chosen, mayDecline);
  }

  private void send(Peer to, Hint chosen, boolean mayDecline) {
    Call.Builder attempt =
        beginAttempt(chosen.shard())
            .setChosen(chosen.tenancy() == 0)
            .setMayDecline(mayDecline)
            .setIsNewName(isNewName)
            .setContests(contests)
            .setGuessed(isGuess(chosen));
    if (!prepare(attempt)) {
      timeOut();
    } else if (!to.way.isDirect() && attempt.body().isForOperators()) {
      router.hosts.send(router.hosts.directPeerOf(to.host), chosen, attempt, this);
    } else {
      Subscription companion = companion();
      boolean goesAlong = companion != null && companion.peer.host.equals(to.host);
      router.hosts.send(goesAlong ? companion.peer : to, chosen, attempt, this);
    }
  }

  private boolean isGuess(Hint route) {
    return shard == 0 && route.shard() != 0;
  }

  @Override
  protected final void replied(String host, Reply reply) {
    Status status = reply.getStatus();
    if (status == Status.INTERRUPTED) {
      startOver(/* blameRoute= */ true);
      return;
    }
    Hint taken = route;
    attemptEnded();
    Code code = Code.of(status);
    if (status == Status.DECLINED) {
      declinedBy(taken, reply);
    } else if (isGuess(taken)) {
      guessAnswered(taken, code, reply);
    } else if (taken.shard() == 0) {
      tried(code, reply);
    } else {
      answeredAtHome(taken, code, reply);
    }
  }

  @Override
  final boolean passedOn(Hint next) {
    if (!isGuess(route) || !router.context.layout().isShard(next.shard())) {
      return false;
    }
    router.guesses.score(object(), next.shard(), /* wasGuessed= */ true);
    router.hints.learn(hintKey, Hint.homeOnly(next.shard()));
    shard = next.shard();
    crewShard = shard;
    route = next;
    return true;
  }

  @Override
  final boolean takesLateReply() {
    return !isFinished() && areAttemptsAlike();
  }

  /** The resend would get this same result, but only after a further commit. */
  @Override
  final void repliedLate(Hint route, Reply reply) {
    if (reply.getStatus() == Status.OK && shard != 0 && route.shard() == shard) {
      giveUpAttempt();
      finish(Code.OK, reply, route.host());
    }
  }

  /** Asking the next host is no retry, and needs no pause. Only a faulty host declines twice. */
  private void declinedBy(Hint route, Reply reply) {
    if (route.tenancy() != 0 || decliners.contains(route.host())) {
      router.hints.evict(hintKey, route);
      retry();
    } else {
      router.candidates.declined(crewShard, route.host(), reply);
      decliners = Stream.concat(decliners.stream(), Stream.of(route.host())).toList();
      route();
    }
  }

  private void guessAnswered(Hint route, Code code, Reply reply) {
    int home = reply.getHome();
    if (home != 0) {
      router.guesses.score(object(), home, /* wasGuessed= */ true);
    }
    if (home == route.shard()) {
      shard = home;
      answeredAtHome(route, code, reply);
    } else if (home == 0 && code == Code.OVERLOADED) {
      // That host's trouble may be nothing to do with this object.
      retry();
    } else {
      tried(code, reply);
    }
  }

  private void answeredAtHome(Hint route, Code code, Reply reply) {
    if (bypassed != null && bypassed.namesHost() && reply.getEpoch() != 0) {
      // Its epoch is only a host's word, and if that was too high, no true hint would replace it.
      router.hints.evict(hintKey, bypassed);
    }
    if (renewKey(reply) || (code == Code.OVERLOADED && hasOverdueAttempt)) {
      retry();
    } else if (code != null) {
      learnOwner(route, reply);
      finish(code, reply, route.host());
    } else {
      turnedAway(route, reply);
    }
  }

  private void learnOwner(Hint route, Reply reply) {
    long epoch = reply.getEpoch();
    if (epoch != 0 && epoch != route.epoch()) {
      router.hints.learn(hintKey, new Hint(shard, route.host(), reply.getTenancy(), epoch));
    }
  }

  /** A host has tried the call on empty state, or has found that the name is in use after all. */
  private void tried(Code code, Reply reply) {
    if (router.context.layout().isOrWasShard(reply.getHome())) {
      settle(reply.getHome());
    } else if (reply.getHome() != 0 || reply.getStatus() == Status.NOT_HERE) {
      retry();
    } else if (code == null && invocation.isReadersJoin() && reply.getHasNoSocketHooks()) {
      router.homes.confirm(object(), () -> !isFinished(), home -> settleIfUsed(home, reply));
    } else if (code == null) {
      create();
    } else {
      finish(code, reply, "");
    }
  }

  /** Otherwise the join succeeds with no owner, which its reply shows by still needing a home. */
  private void settleIfUsed(int home, Reply reply) {
    if (home != 0) {
      settle(home);
    } else {
      finish(Code.OK, reply, "");
    }
  }

  /**
   * The claim goes beside the home record. The call itself has to wait for the directory's word.
   */
  private void create() {
    isNewName = isNewName || router.newNames.tryBegin(object(), invocation.method());
    if (!isNewName) {
      fail(Code.OVERLOADED, "this edge is creating too many objects");
      return;
    }
    String region =
        invocation.home().isEmpty() ? router.context.self().getRegion() : invocation.home();
    int proposed = router.context.layout().homeForNew(object(), region);
    router.homes.create(
        object(), proposed, !invocation.home().isEmpty(), () -> !isFinished(), this::settle);
    int serving = router.context.layout().shardOf(proposed, object());
    ClaimAhead claim =
        ClaimAhead.newBuilder().setShard(serving).setObject(object()).setIsNewName(true).build();
    router
        .candidates
        .choose(object(), serving, decliners)
        .ifPresent(chosen -> router.hosts.peerOf(chosen.host()).send(claim));
  }

  private void turnedAway(Hint route, Reply reply) {
    router.hints.evict(hintKey, route);
    if (reply.getStatus() == Status.REDIRECT && Lengths.fitsNodeId(reply.getHolder())) {
      router.redirects.increment();
      var holder = new Hint(shard, reply.getHolder(), reply.getTenancy(), reply.getEpoch());
      router.hints.learn(hintKey, holder);
      if (holder.host().equals(route.host())) {
        router.rosters.markOrphaned(holder);
      } else if (router.hosts.isCutOff(holder.host())) {
        holderIsCutOff(holder);
      }
    } else if (reply.getStatus() == Status.MOVED
        && router.context.layout().isOrWasShard(reply.getMovedTo())) {
      shard = reply.getMovedTo();
      forwardedTo = shard;
      router.hints.forward(hintKey, route.shard(), shard);
    } else if (reply.getStatus() == Status.NEEDS_HOME) {
      // Whoever named this shard was wrong, so the directory is asked again.
      router.hints.forget(hintKey, shard);
      shard = 0;
    } else if (reply.getStatus() == Status.SHARD_UNREACHABLE) {
      router.candidates.shun(shard, route.host());
      askWhetherItHasMoved(shard);
    }
    retry();
  }

  /**
   * A shard that is down cannot forward to an object that has left it. Any home that the directory
   * names is safe to try, even an older one, because every former home leads to the object.
   */
  private void askWhetherItHasMoved(int unreachable) {
    if (!hasAskedDirectory) {
      hasAskedDirectory = true;
      router.homes.findInDirectory(
          object(),
          () -> !isFinished(),
          home -> {
            if (home != 0 && home != unreachable) {
              router.hints.forward(hintKey, unreachable, home);
            }
          });
    }
  }

  @Override
  final boolean mayBeQueued() {
    return waitsForSlowHost() || router.calls.admission.isOverloaded(object());
  }

  @Override
  protected final void lost(boolean blameRoute) {
    hasOverdueAttempt |= blameRoute;
    lostOnTheWay += blameRoute ? 0 : 1;
    startOver(blameRoute);
  }

  private void startOver(boolean blameRoute) {
    if (blameRoute) {
      router.hints.evict(hintKey, route);
    }
    giveUpAttempt();
    retry();
  }

  private void retry() {
    router.retries.increment();
    retries++;
    if (retries <= PROMPT_RETRIES) {
      route();
    } else if (retries <= MAX_RETRIES) {
      long pauseNanos =
          Math.min(LONGEST_PAUSE_NANOS, FIRST_PAUSE_NANOS << Math.min(retries - PROMPT_RETRIES, 5));
      long jitteredNanos = router.context.random().nextLong(pauseNanos / 2, pauseNanos);
      router.context.loop().after(jitteredNanos, this::route);
    } else {
      timeOut();
    }
  }

  @Override
  protected final void answered(Result result, Reply reply) {
    if (isNewName) {
      isNewName = false;
      router.newNames.end(object());
    }
    if (takeoverShard != 0) {
      router.takeovers.ended(object(), takeoverShard);
      takeoverShard = 0;
    }
    arrived(result, reply);
  }

  private String object() {
    return invocation.object();
  }
}
