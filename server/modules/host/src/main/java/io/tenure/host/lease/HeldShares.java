package io.tenure.host.lease;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.Crew;
import io.tenure.host.commit.CommitStream;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Operation;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * The shares to which one tenancy is the heir: which it has, which it asks for, and when it gives
 * them up.
 *
 * <p>An heir may start any free object in its shares without waiting for the log, and nobody else
 * may start one at all. So a tenancy wants the shares whose calls come to it: those that the {@link
 * Crew} gives it, and those in which it has lately stood in for another host. It gives a share up
 * as soon as somebody else needs a lease in it, and keeps the objects that it already runs there.
 *
 * <p>Only {@link #holds} matters for safety. The rest decides how soon a call is answered.
 */
public final class HeldShares {
  /** A use or a contest of a share is remembered for between one and two such periods. */
  private static final long PERIOD_NANOS = Duration.ofSeconds(4).toNanos();

  private record GivenUp(long batch, BitSet shares) {}

  /** The shares that were noted in this period or the last. */
  private static final class Recent {
    final BitSet all = new BitSet();
    private final BitSet inThisPeriod = new BitSet();

    void note(int share) {
      all.set(share);
      inThisPeriod.set(share);
    }

    void endPeriod() {
      all.and(inThisPeriod);
      inThisPeriod.clear();
    }
  }

  private final Context context;
  private final BitSet loopShares;
  private final int shard;
  private final boolean followsLostTenancy;
  private final CommitStream stream;
  private final Consumer<BitSet> onGivenUp;
  private final ArrayDeque<GivenUp> beingGivenUp = new ArrayDeque<>(0);
  private final Recent used = new Recent();
  private final Recent contested = new Recent();

  // These two follow from the crew.
  private final BitSet own = new BitSet();
  private final BitSet nextInLine = new BitSet();

  private Crew crew;
  private BitSet held = new BitSet();
  private BitSet listedAsNext = new BitSet();

  /** Until the shard has said otherwise, any share may be vacant. */
  private BatchResult lastResult =
      BatchResult.newBuilder().setVacantShares(Shares.encode(Shares.all())).build();

  private long heardIndex;
  private long lastTakeBatch;
  private long periodStartedNanos;

  /**
   * A tenancy that follows a lost one gets no burst for its first shares, since a burst on a slow
   * link may be what ended the last.
   */
  public HeldShares(
      Context context,
      BitSet loopShares,
      int shard,
      CommitStream stream,
      boolean followsLostTenancy,
      Consumer<BitSet> onGivenUp) {
    this.followsLostTenancy = followsLostTenancy;
    this.onGivenUp = onGivenUp;
    this.context = context;
    this.loopShares = loopShares;
    this.shard = shard;
    this.stream = stream;
    this.periodStartedNanos = context.nanoTime();
  }

  /** Whether the tenancy is the heir in the log, and stays so through all that it has sent. */
  public boolean holds(int share) {
    return held.get(share);
  }

  /** An object in this share is being started here. */
  public void noteUse(int share) {
    used.note(share);
  }

  /** Another host, a move or a trial needs a free lease in this share. */
  public void makeWay(int share) {
    contested.note(share);
    if (isInUse() && beingGivenUp.stream().noneMatch(it -> it.shares().get(share))) {
      // The share may have passed to this tenancy since the last result, so it is given up unseen.
      var one = new BitSet();
      one.set(share);
      giveUp(one);
    }
  }

  private boolean isInUse() {
    return crew != null;
  }

  /** The shares that a standby asks for as it opens a tenancy. */
  public static BitSet firstOfStandby(Crew crew, String self, BitSet loopShares) {
    var first = new BitSet();
    loopShares.stream().filter(share -> crew.isNextInLine(self, share)).forEach(first::set);
    return first;
  }

  /** The opening has put the tenancy next in line for these. */
  public void openedWith(BitSet firstShares) {
    listedAsNext = firstShares;
  }

  /**
   * To be called with the result of each batch, in order, and with those that come unasked.
   *
   * <p>A share that is being given up does not count until the batch that does so has its result. A
   * result from before that may come later still, and is known by its index.
   */
  public void heard(BatchResult result) {
    if (result.getNumber() == 0 && result.getIndex() < heardIndex) {
      return;
    }
    heardIndex = Math.max(heardIndex, result.getIndex());
    ByteString before = lastResult.getShares();
    lastResult = result;
    boolean hasGivenUp = beingGivenUp.removeIf(it -> it.batch() <= result.getNumber());
    if (!hasGivenUp && before.equals(result.getShares())) {
      return;
    }
    BitSet gained = Shares.decode(result.getShares());
    beingGivenUp.forEach(it -> gained.andNot(it.shares()));
    BitSet earlier = held;
    held = (BitSet) gained.clone();
    gained.andNot(earlier);
    gained.andNot(own);
    if (!gained.isEmpty()) {
      // Another host's calls are about to come here, all at once.
      gained.stream().forEach(used::note);
      if (!followsLostTenancy || stream.lastApplied() > 1) {
        stream.expectBurst();
      }
    }
  }

  /**
   * Asks for the shares that the tenancy should have, and gives up the others.
   *
   * @param isWilling whether it may have any. If not, their calls should go elsewhere
   */
  public void adjust(boolean isWilling) {
    follow(context.layout().crew(shard));
    forgetOldPeriod();
    aimFor(isWilling ? wanted() : new BitSet());
    listAsNext(isWilling ? nextInLine : new BitSet());
  }

  private void follow(Crew latest) {
    boolean isFirst = crew == null;
    boolean hasChanged = isFirst || !(latest.equals(crew) || latest.choosesLike(crew));
    crew = latest;
    if (!hasChanged) {
      return;
    }
    String self = context.self().getId();
    for (int share : loopShares.stream().toArray()) {
      own.set(share, crew.chooseForShare(share, _ -> true).filter(self::equals).isPresent());
      // An earlier tenancy of this host may still have its own shares.
      nextInLine.set(share, own.get(share) || crew.isNextInLine(self, share));
    }
    if (isFirst && crew.isStandby(self)) {
      // A standby opens a tenancy only when it is called on, and that is mostly because home is
      // lost.
      nextInLine.stream().forEach(used::note);
    }
  }

  private void forgetOldPeriod() {
    if (context.nanoTime() - periodStartedNanos >= PERIOD_NANOS) {
      periodStartedNanos = context.nanoTime();
      used.endPeriod();
      contested.endPeriod();
    }
  }

  private BitSet wanted() {
    var wanted = (BitSet) own.clone();
    wanted.or(used.all);
    wanted.andNot(contested.all);
    wanted.andNot(Shares.decode(lastResult.getClosedShares()));
    return wanted;
  }

  private void aimFor(BitSet wanted) {
    var unwanted = (BitSet) held.clone();
    unwanted.andNot(wanted);
    if (!unwanted.isEmpty()) {
      giveUp(unwanted);
    }
    wanted.and(Shares.decode(lastResult.getVacantShares()));
    if (!wanted.isEmpty() && lastTakeBatch <= stream.lastApplied()) {
      lastTakeBatch =
          stream.add(Operation.newBuilder().setTakeShares(Shares.encode(wanted)).build());
    }
  }

  private void listAsNext(BitSet shares) {
    if (!shares.equals(listedAsNext)) {
      listedAsNext = (BitSet) shares.clone();
      stream.add(Operation.newBuilder().setSucceedToShares(Shares.encode(shares)).build());
    }
  }

  private void giveUp(BitSet shares) {
    held.andNot(shares);
    long batch = stream.add(Operation.newBuilder().setGiveUpShares(Shares.encode(shares)).build());
    beingGivenUp.add(new GivenUp(batch, shares));
    onGivenUp.accept(shares);
  }
}
