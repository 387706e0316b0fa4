package io.tenure.host.commit;

import io.tenure.cluster.Context;
import io.tenure.cluster.Leaders;
import io.tenure.flow.ExtraDelay;
import io.tenure.flow.Window;
import io.tenure.loop.Pacer;
import io.tenure.runtime.Limits;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Commit;
import io.tenure.wire.Hashes;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The numbered batches that one tenancy sends to its shard. Many are in flight at once, and each is
 * kept and sent again until the shard has answered it.
 */
public final class CommitStream {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_OPERATIONS = 1000;

  /**
   * Small batches share an array, which has room for several like the last one, up to this. No
   * window counts the room that they have not used.
   */
  private static final int MOST_SHARED_BYTES = 64 << 10;

  private static final int BATCHES_PER_ARRAY = 8;

  public static final int WINDOW_BYTES = 8 << 20;

  /** Enough for the first commits of several thousand objects. */
  private static final int BURST_BYTES = 2 << 20;

  private static final long DOUBT_NANOS = Duration.ofMillis(400).toNanos();
  private static final long IDLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long RESEND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RESEND_SOON_NANOS = Duration.ofMillis(150).toNanos();

  private record Sent(Batch batch, SendTime firstSent) {}

  private final Context context;
  private final Leaders leaders;
  private final int shard;
  private final BooleanSupplier wantsNoMoreObjects;
  private final Pacer pacer;
  private final BatchClock batchClock;
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();

  /**
   * Every batch renews the tenancy, so batches must not wait long behind each other. Commits beyond
   * what the shard takes in that time wait at the host as calls, where they can still be refused.
   */
  private final Window window = new Window(BATCH_BYTES, WINDOW_BYTES);

  /** The commits that were expected to be large have half of the rate, and the others the rest. */
  private final Allowance largeAllowance = new Allowance();

  private final Allowance smallAllowance = new Allowance();

  private final double targetDelayNanos;

  /** Like the tenancy's length, it does not follow later changes of the cluster's setting. */
  private final long renewalNanos;

  private final Batch.Builder open;
  private final Operations.Builder operations = new Operations.Builder(0);
  private ExtraDelay delay = new ExtraDelay();
  private LongSupplier logicalTime = () -> 0;

  private int openClears;
  private int openLargeBytes;
  private boolean openIsAwaited;
  private long lastSealedNanos;
  private long lastAwaitedNanos;
  private long lastProgressNanos;
  private long lastResentNanos;
  private long lastFullNanos;
  private boolean lossSuspected;
  private boolean wasRefused;

  public CommitStream(
      Context context,
      Leaders leaders,
      int shard,
      long tenancy,
      BooleanSupplier wantsNoMoreObjects) {
    this.wantsNoMoreObjects = wantsNoMoreObjects;
    this.context = context;
    this.leaders = leaders;
    this.shard = shard;
    this.targetDelayNanos = context.layout().timeouts().commitNanos();
    this.pacer = new Pacer(context.loop(), Duration.ZERO, this::sealIfAwaited);
    this.batchClock = new BatchClock(context.nanoTime());
    this.open = Batch.newBuilder().setTenancy(tenancy).setNumber(1);
    this.renewalNanos = context.layout().timeouts().renewalNanos();
    this.lastSealedNanos = context.nanoTime() - renewalNanos;
    this.lastAwaitedNanos = context.nanoTime();
    this.lastFullNanos = context.nanoTime() - DOUBT_NANOS;
    this.lastResentNanos = context.nanoTime() - RESEND_NANOS;
  }

  /** Each batch then says what time the host has heard. */
  public void dateBy(LongSupplier heard) {
    logicalTime = heard;
  }

  /** Returns the number of the batch that carries the operation. */
  public long add(Operation operation) {
    operations.add(operation);
    return added();
  }

  /**
   * Starts a commit right in the open batch. Nothing else may be done with this stream until {@link
   * #endCommit}, unless the commit is to be dropped.
   *
   * @param clears how many ranges it will clear
   * @param expectedBytes about how large it will be
   */
  public Commit.Builder beginCommit(String object, int clears, int expectedBytes) {
    if (openClears + clears > Limits.CLEARED_MAPS) {
      seal();
    }
    operations.expect(expectedBytes);
    return operations.beginCommit(object);
  }

  /** The batch that carries a commit, and the commit as it lies in there. */
  public record Added(Commit commit, long batch) {}

  public Added endCommit(Commit.Builder begun) {
    Commit commit = operations.endCommit(begun);
    openClears += commit.rare().getClearsCount();
    return new Added(commit, added());
  }

  private long added() {
    long number = nextBatch();
    if (operations.size() >= BATCH_BYTES || operations.count() >= BATCH_OPERATIONS) {
      seal();
    }
    return number;
  }

  /** The number of a batch that has not been sent yet, and soon will be, even if empty. */
  public long nextBatch() {
    openIsAwaited = true;
    pacer.request();
    return open.getNumber();
  }

  /** The commit that was added last had been expected to be large. */
  public void countAsLarge(int commitBytes) {
    if (operations.count() == 0) {
      smallAllowance.spend(-commitBytes);
      largeAllowance.spend(commitBytes);
    } else {
      openLargeBytes += commitBytes;
    }
  }

  /** Whether the rate that the shard allows has been used up, for large commits or for others. */
  public boolean isOverdrawn(boolean isLarge) {
    return (isLarge ? largeAllowance : smallAllowance).isOverdrawn();
  }

  public boolean hasRoom() {
    if (window.unanswered() < BATCH_BYTES) {
      return true;
    }
    // The window learns only from answers, and a shard that has stalled gives none.
    boolean isSlow =
        !inFlight.isEmpty()
            && context.nanoTime() - inFlight.element().firstSent().nanos() > RESEND_NANOS / 2;
    return !isSlow && window.hasRoom();
  }

  /** Many objects are about to commit at once, and should not wait for the window to open. */
  public void expectBurst() {
    window.openTo(BURST_BYTES);
  }

  public boolean isEmpty() {
    return inFlight.isEmpty() && !openIsAwaited;
  }

  /** Every batch up to this one has been applied. */
  public long lastApplied() {
    return open.getNumber() - inFlight.size() - 1;
  }

  public long unansweredNanos() {
    return inFlight.isEmpty() ? 0 : context.nanoTime() - lastProgressNanos;
  }

  /** The oldest batch in flight has been applied. Returns when it was first sent. */
  public SendTime applied(long leaderNanos) {
    lastFullNanos = hasRoom() ? lastFullNanos : context.nanoTime();
    Sent sent = inFlight.remove();
    assert sent.batch().getNumber() == lastApplied() : "the batches in flight have no gap";
    lastProgressNanos = context.nanoTime();
    long tookNanos = lastProgressNanos - sent.firstSent().nanos();
    window.answered(sent.batch().getSerializedSize(), tookNanos / targetDelayNanos);
    assert inFlight.isEmpty() == (window.unanswered() == 0)
        : "the window counts just the batches in flight";
    delay.add(tookNanos, lastProgressNanos);
    batchClock.answered(tookNanos, leaderNanos, lastProgressNanos);
    return sent.firstSent();
  }

  /**
   * How much longer than usual batches are taking, if answers come and find the window full.
   * Otherwise the delay is an outage or a longer way, and fewer calls would not shorten it.
   */
  public long extraDelayNanos() {
    return context.nanoTime() - lastFullNanos < DOUBT_NANOS ? delay.extraNanos() : 0;
  }

  /** Sends no further batch, since one would renew the tenancy that is being ended. */
  public void close() {
    openIsAwaited = false;
  }

  /** The shard's archive is behind, unless this is 0. */
  public void keepTo(long bytesPerSecond) {
    largeAllowance.set(Math.ceilDiv(bytesPerSecond, 2), context.nanoTime());
    smallAllowance.set(Math.ceilDiv(bytesPerSecond, 2), context.nanoTime());
  }

  public void keepBeat(long periodNanos) {
    batchClock.heardBeat(periodNanos);
  }

  /** A batch or its answer has probably gone missing. */
  public void suspectLoss() {
    lossSuspected = true;
  }

  /** The replica that the batches went to says that it does not lead, or not yet. */
  public void refused() {
    lossSuspected = true;
    wasRefused = true;
  }

  public void tick(boolean renew) {
    long nowNanos = context.nanoTime();
    // Renewals that queue behind an unanswered one would be stale by the time they were applied.
    if (renew && isRenewalDue(nowNanos) && unansweredNanos() < RESEND_NANOS) {
      seal();
    }
    if (inFlight.isEmpty()) {
      lossSuspected = false;
      return;
    }
    if (lossSuspected || unansweredNanos() > DOUBT_NANOS) {
      leaders.doubt(shard);
    }
    long sinceResentNanos = nowNanos - lastResentNanos;
    if (lossSuspected
        ? sinceResentNanos > RESEND_SOON_NANOS
        : Math.min(sinceResentNanos, unansweredNanos()) > RESEND_NANOS) {
      resend();
    }
  }

  /**
   * A tenancy that has been idle for a while renews at fixed moments, so that the renewals of all
   * of a host's loops share a log entry. Hosts have different moments, to spare a shard bursts.
   */
  private boolean isRenewalDue(long nowNanos) {
    long sinceNanos = nowNanos - lastSealedNanos;
    boolean isIdle = nowNanos - lastAwaitedNanos > IDLE_NANOS;
    long phaseNanos = Math.floorMod(nowNanos + Hashes.of(context.self().getId()), renewalNanos);
    return isIdle ? phaseNanos < sinceNanos : sinceNanos >= renewalNanos;
  }

  /** The new leader may be further away, and that is no queue. */
  public void leaderChanged() {
    delay = new ExtraDelay();
    resend();
  }

  /** A new leader drops batches until it serves, and there is no need to wait any longer. */
  public void leaderServes() {
    if (wasRefused) {
      resend();
    }
  }

  private void resend() {
    wasRefused = false;
    lossSuspected = false;
    lastResentNanos = context.nanoTime();
    inFlight.forEach(sent -> send(sent.batch()));
  }

  private void sealIfAwaited() {
    if (openIsAwaited) {
      lastAwaitedNanos = context.nanoTime();
      long restNanos =
          batchClock.sealed(operations.count(), context.loop().cpuLoad(), lastAwaitedNanos);
      pacer.restFor(Duration.ofNanos(restNanos));
      seal();
    }
  }

  private void seal() {
    open.setHostIsFull(wantsNoMoreObjects.getAsBoolean()).setTime(logicalTime.getAsLong());
    Batch batch = open.setOperations(operations.build()).build();
    assert operations.count() <= BATCH_OPERATIONS : "a full batch is sealed at once";
    assert inFlight.isEmpty() || inFlight.getLast().batch().getNumber() == batch.getNumber() - 1
        : "batches leave in the order of their numbers";
    open.clearOperations().setNumber(batch.getNumber() + 1);
    int lastBytes = operations.size();
    // An idle tenancy keeps no array, and a large batch's is not kept for the room at its end.
    boolean isOrdinary = lastBytes > 0 && lastBytes <= MOST_SHARED_BYTES;
    operations.startNext(
        isOrdinary ? lastBytes : Integer.MAX_VALUE,
        Math.min(lastBytes, MOST_SHARED_BYTES / BATCHES_PER_ARRAY) * BATCHES_PER_ARRAY);
    openClears = 0;
    openIsAwaited = false;
    lastSealedNanos = context.nanoTime();
    if (inFlight.isEmpty()) {
      lastProgressNanos = lastSealedNanos;
    }
    var now = new SendTime(lastSealedNanos, context.loop().wallMillis());
    inFlight.add(new Sent(batch, now));
    window.sent(batch.getSerializedSize());
    largeAllowance.spend(openLargeBytes);
    smallAllowance.spend(lastBytes - openLargeBytes);
    openLargeBytes = 0;
    send(batch);
  }

  private void send(Batch batch) {
    leaders
        .guess(shard)
        .ifPresent(leader -> context.outbox().send(Address.replica(leader, shard), batch));
  }
}
