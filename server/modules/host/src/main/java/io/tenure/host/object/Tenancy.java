package io.tenure.host.object;

import io.tenure.cluster.Context;
import io.tenure.host.commit.CommitStream;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.commit.SendTime;
import io.tenure.host.idempotency.RecentKeys;
import io.tenure.host.lease.ClaimQueue;
import io.tenure.host.lease.HeldShares;
import io.tenure.host.lease.TenancyClock;
import io.tenure.host.state.Loads;
import io.tenure.host.turn.Messaging;
import io.tenure.host.turn.TenancyView;
import io.tenure.loop.Loop;
import io.tenure.wire.Answer;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.KeyClock;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Operation;
import io.tenure.wire.Question;
import io.tenure.wire.Release;
import io.tenure.wire.Reply;
import io.tenure.wire.Shares;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * This host's hold on one shard, and with it on every lease that it has there.
 *
 * <p>When its clock runs out it is suspended: no turn starts and no output leaves. If a later batch
 * is applied, then nobody replaced it, and it carries on with everything still in memory.
 */
public final class Tenancy implements TenancyView {
  public static final Reply NOT_HERE = Reply.newBuilder().setStatus(Status.NOT_HERE).build();

  /** For so long a claim that is put off is repeated, although no call waits for it. */
  private static final long UNAWAITED_CLAIM_NANOS = Duration.ofSeconds(10).toNanos();

  public final HostContext shared;
  public final CommitStream stream;
  public final HeldShares shares;
  public final Claims claims;
  public final Loads loads;
  public final RecentKeys recentKeys;
  public final Activations activations;

  public final Runners runners = new Runners(this);

  final Committer committer = new Committer(this);

  /** That of the leader which opened it, as {@link io.tenure.wire.Terms} rounds it. */
  final long roundedTerm;

  private final int shard;
  private final long id;
  private final TenancyClock clock;
  private final OutputGate gate;
  private final StalledObjects stalled = new StalledObjects();

  /** Those whose next write waits because the shard's archive is behind. */
  private final StalledObjects paced = new StalledObjects();

  private final Loop loop;
  private volatile boolean isWindowFull;
  private volatile boolean areSmallWritesPaced;
  private volatile boolean areLargeWritesPaced;

  /** Whether the clock has been found valid in the pass that began at that time. */
  private boolean wasValid;

  private long validInPassNanos;
  private long gateOpenedNanos;
  private long oldestFreshKeyMillis;

  /** The highest index of the log that any of its activations is based on. */
  private long reachedIndex;

  private BatchResult lastResult = BatchResult.getDefaultInstance();

  public Tenancy(
      HostContext shared,
      int shard,
      long id,
      long roundedTerm,
      OpenTenancy terms,
      boolean followsLostOne,
      BooleanSupplier declinesClaims) {
    this.shared = shared;
    this.loop = shared.context().loop();
    this.shard = shard;
    this.id = id;
    this.roundedTerm = roundedTerm;
    this.claims = new Claims(this);
    long salt = shared.context().random().nextLong();
    this.activations = new Activations(salt);
    this.recentKeys = new RecentKeys(salt);
    this.clock = new TenancyClock(terms.getLengthMillis(), shared.context().loop());
    BooleanSupplier wantsNoMoreObjects =
        () -> !shared.wantsObjects() || declinesClaims.getAsBoolean();
    this.stream =
        new CommitStream(shared.context(), shared.asker().leaders(), shard, id, wantsNoMoreObjects);
    stream.dateBy(shared.messaging().time::latest);
    this.shares =
        new HeldShares(
            shared.context(),
            shared.loopShares(),
            shard,
            stream,
            followsLostOne,
            claims::sharesGivenUp);
    this.gate = new OutputGate(this::mayOpenGate, shared.buffers().output().newLimiter());
    this.loads = new Loads(this::ask, shared.memory(), shared.buffers(), shared.loads());
  }

  public long id() {
    return id;
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public Context context() {
    return shared.context();
  }

  @Override
  public Messaging messaging() {
    return shared.messaging();
  }

  @Override
  public boolean holdsSavedWork() {
    return shared.holdsSavedWork();
  }

  @Override
  public boolean holdsSavedMessages() {
    return shared.holdsSavedMessages();
  }

  public long nanoTime() {
    return loop.nanoTime();
  }

  /** See {@link Loop#passNanos}. */
  long passNanos() {
    return loop.passNanos();
  }

  @Override
  public boolean isValid() {
    return clock.isValid();
  }

  /** How long ago it ceased to be valid. Negative while it is. */
  public long lapsedNanos() {
    return clock.lapsedNanos();
  }

  /** When the batch that renewed it last was first sent. */
  public long renewedNanos() {
    return clock.renewedNanos();
  }

  public boolean isUnused() {
    return activations.size() == 0 && gate.isEmpty();
  }

  /** No key with this time or a later one has expired. */
  long oldestFreshKeyMillis() {
    return oldestFreshKeyMillis;
  }

  public KeyClock keyClock() {
    return lastResult.getKeyClock();
  }

  @Override
  public boolean holdsMessages() {
    return lastResult.getHoldsMessages();
  }

  public long lastAppliedBatch() {
    return stream.lastApplied();
  }

  public long nextBatch() {
    return stream.nextBatch();
  }

  public Activation claim(String object, Claim.Builder claim, ClaimQueue.Rank rank) {
    var activation = new Activation(this, object);
    activations.add(activation);
    claims.begin(activation, claim, rank);
    return activation;
  }

  /** Lets another host claim the object once it is released. */
  public void makeWayFor(String object) {
    if (shares.holds(Shares.of(object))) {
      shares.makeWay(Shares.of(object));
    }
  }

  /**
   * An inherited object stays until its claim is applied, though it starts no further turn. Until
   * then a look shows its lease as free, and would start it again under the same epoch.
   */
  public void release(Activation activation) {
    if (activation.putOffReleaseUntilClaimed()) {
      return;
    }
    activations.remove(activation);
    activation.close(NOT_HERE);
    Release release = Release.newBuilder().setEpoch(activation.epoch()).build();
    stream.add(Operation.newBuilder().setObject(activation.object).setRelease(release).build());
  }

  /** Whether a turn may start now. If not, the activation is advanced when one may. */
  public boolean mayRun(Activation activation, int expectedBytes, boolean mayWrite) {
    if (activation.awaitsRelease()) {
      return false;
    } else if (!mayRun(expectedBytes)) {
      stalled.add(activation, expectedBytes);
      return false;
    } else if (mayWrite && isPaced(expectedBytes)) {
      paced.add(activation, expectedBytes);
      return false;
    }
    return true;
  }

  /** Whether a write has to wait for the shard's archive. Any thread may ask. */
  boolean isPaced(int expectedBytes) {
    return expectedBytes == 0 ? areSmallWritesPaced : areLargeWritesPaced;
  }

  private boolean mayRun(int expectedBytes) {
    checkWindow();
    return wasValidInThisPass()
        && hasRoomFor(expectedBytes)
        && shared.buffers().node().hasRoomFor(expectedBytes)
        && shared.memory().allowsTurns();
  }

  /** This only keeps turns from being scheduled in vain. Code and output have their own checks. */
  private boolean wasValidInThisPass() {
    long passNanos = loop.passNanos();
    if (!wasValid || validInPassNanos != passNanos) {
      wasValid = isValid();
      validInPassNanos = passNanos;
    }
    return wasValid;
  }

  /** A turn has been called off, perhaps because the clock ran out within this pass. */
  void doubtClock() {
    wasValid = false;
  }

  /**
   * The last check before a turn's code runs, on whichever thread, which has just read the clock.
   * Since the turn was scheduled, the process may have been frozen, or a thousand other turns may
   * have taken the room.
   */
  public boolean mayStart(int expectedBytes, long nowNanos) {
    return clock.isValidAt(nowNanos) && hasRoomFor(expectedBytes);
  }

  private boolean hasRoomFor(int expectedBytes) {
    return !isWindowFull && gate.hasRoomFor(expectedBytes);
  }

  private boolean mayOpenGate() {
    gateOpenedNanos = nanoTime();
    return clock.isValidAt(gateOpenedNanos);
  }

  /** The time for an output that is being sent. */
  long gateOpenedNanos() {
    return gateOpenedNanos;
  }

  private void checkWindow() {
    if (isWindowFull == stream.hasRoom()) {
      isWindowFull = !stream.hasRoom();
    }
    if (areSmallWritesPaced != stream.isOverdrawn(/* isLarge= */ false)) {
      areSmallWritesPaced = stream.isOverdrawn(/* isLarge= */ false);
    }
    if (areLargeWritesPaced != stream.isOverdrawn(/* isLarge= */ true)) {
      areLargeWritesPaced = stream.isOverdrawn(/* isLarge= */ true);
    }
  }

  public void hold(long batch, OutputGate.Output output) {
    gate.hold(batch, output);
    checkWindow();
  }

  /** Asks the shard, to be answered only from state that has all that we have seen applied. */
  public void ask(Question.Builder question, BooleanSupplier wanted, Consumer<Answer> then) {
    shared.asker().ask(shard, question.setMinIndex(reachedIndex), wanted, then);
  }

  /** What is read from now on must include this much of the log. */
  void reach(long index) {
    reachedIndex = Math.max(reachedIndex, index);
  }

  /** Whether a leader has put off an inherited claim, so that its object must not be heard. */
  public boolean hasLostInheritedClaim(BatchResult result) {
    return result.getClaimsCount() > 0
        && result.getClaimsList().stream()
            .filter(claim -> claim.getLease().getTenancy() != id)
            .map(claim -> activations.get(claim.getObject()))
            .anyMatch(activation -> activation != null && activation.isGranted());
  }

  /**
   * An opening renews a tenancy as a batch does: replicas count from when they had it, and the host
   * from when it first asked.
   */
  public void opened(BatchResult result, SendTime firstAsked) {
    stream.keepTo(result.getAllowedBytesPerSecond());
    renew(result, firstAsked);
  }

  private void renew(BatchResult result, SendTime firstSent) {
    clock.renewed(firstSent);
    lastResult = result;
    oldestFreshKeyMillis =
        Math.max(keyClock().getHorizonMillis(), keyClock().getStaleBeforeMillis());
    hearOfShares(result);
  }

  /** This much may be taken from a result that answers no batch. */
  public void hearOfShares(BatchResult result) {
    reach(result.getIndex());
    shares.heard(result);
  }

  /** The shard has applied the oldest batch in flight. */
  public void applied(BatchResult result) {
    stream.keepBeat(result.getBeatNanos());
    stream.keepTo(result.getAllowedBytesPerSecond());
    renew(result, stream.applied(result.getLeaderNanos()));
    gate.release(stream.lastApplied());

    recentKeys.forgetOld(stream.lastApplied(), nanoTime());
    claims.applied(result.getNumber());
    result.getClaimsList().forEach(this::decided);
    checkWindow();
    stalled.wake(this::mayRun);
    paced.wake(bytes -> mayRun(bytes) && !isPaced(bytes));
    if (!isValid()) {
      // The answer took too long to be of use, so renew at once.
      stream.nextBatch();
    }
  }

  void decided(ClaimResult claim) {
    Claims.Wanted wanted = claims.decided(claim);
    Activation activation = activations.get(claim.getObject());
    if (claim.getLease().getTenancy() == id) {
      activation.claimWon(claim);
    } else if (claim.getLease().getMovedTo() != 0) {
      activations.remove(activation);
      activation.close(
          Reply.newBuilder()
              .setStatus(Status.MOVED)
              .setMovedTo(claim.getLease().getMovedTo())
              .build());
    } else if (claim.getHasNoHome()) {
      activations.remove(activation);
      activation.close(Reply.newBuilder().setStatus(Status.NEEDS_HOME).build());
    } else if (claim.getHolder().isEmpty() && isAbandoned(activation)) {
      dropUnclaimed(activation);
    } else if (claim.getHolder().isEmpty()) {
      // The claim was put off, an heir has yet to make way, or a move is in its last moments.
      claims.repeat(wanted);
    } else {
      activations.remove(activation);
      activation.close(
          Reply.newBuilder()
              .setStatus(Status.REDIRECT)
              .setHolder(claim.getHolder())
              .setTenancy(claim.getLease().getTenancy())
              .setEpoch(claim.getLease().getEpoch())
              .build());
    }
  }

  void dropUnclaimed(Activation activation) {
    activations.remove(activation);
    activation.close(NOT_HERE);
  }

  private boolean isAbandoned(Activation unclaimed) {
    return !unclaimed.isInUse() && nanoTime() - unclaimed.claimedNanos > UNAWAITED_CLAIM_NANOS;
  }

  /**
   * Ends it before its time. Not even a turn that is queued on another thread starts after this.
   */
  public void giveUp() {
    clock.runDown();
    doubtClock();
    end();
  }

  /** Drops every object. Whatever was not known to be durable is left to the edges to retry. */
  public void end() {

    gate.abandon();
    loads.end();
    claims.end();
    activations.removeAll().forEach(activation -> activation.close(NOT_HERE));
    stream.close();
  }
}
