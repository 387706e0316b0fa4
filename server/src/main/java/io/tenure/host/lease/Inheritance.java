package io.tenure.host.lease;

import com.google.protobuf.ByteString;
import io.tenure.host.commit.CommitStream;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Operation;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * A tenancy's side of leases by share. The shard makes it the heir to shares of a lost host's
 * leases, and then answers its claims of those before they are committed. This class decides
 * whether such an early answer may be believed, and when to give the shares up.
 */
final class Inheritance {
  /** A failover is over by then, and a share only delays the host that the objects return to. */
  private static final long UNUSED_NANOS = Duration.ofSeconds(5).toNanos();

  private final CommitStream stream;

  /** The claims then go to other hosts, and a share would make those wait for this one. */
  private final BooleanSupplier declinesClaims;

  /** Shares that another host has claimed from. Taking one again could starve that host. */
  private final BitSet contested = new BitSet();

  private boolean mayBurst;
  private boolean holdsShares;
  private long usedNanos;
  private long giveUpBatch;

  /**
   * A tenancy that follows a lost one inherits from its own host. It gets no burst, since a burst
   * on a slow link may be what ended the last.
   */
  Inheritance(CommitStream stream, boolean followsLostTenancy, BooleanSupplier declinesClaims) {
    this.declinesClaims = declinesClaims;
    this.mayBurst = !followsLostTenancy;
    this.stream = stream;
  }

  boolean wantsShareOf(String object) {
    return !contested.get(Shares.of(object)) && !declinesClaims.getAsBoolean();
  }

  /**
   * The answer may come from a deposed leader. It is as good as any if that leader has applied
   * every batch in which we gave up a share, and every one that we knew to be applied when we sent
   * these claims. Any earlier claim of the same objects is among those. Batches that have been
   * applied since do not matter, which is as well: on a busy host one overtakes most early answers.
   */
  boolean accepts(BatchResult early, long nowNanos) {
    usedNanos = nowNanos;
    OptionalLong appliedBefore = stream.lastAppliedBefore(early.getNumber());
    return appliedBefore.isPresent()
        && early.getLastAppliedBatch() >= Math.max(appliedBefore.getAsLong(), giveUpBatch);
  }

  /** To be called with the result of each batch. */
  void applied(BatchResult result, long nowNanos) {
    if (!holdsShares) {
      usedNanos = nowNanos;
      if (result.getHoldsShares()) {
        beginFailover();
      }
    }
    holdsShares = result.getHoldsShares();
    if (holdsShares && nowNanos - usedNanos > UNUSED_NANOS) {
      usedNanos = nowNanos;
      contested.clear();
      giveUpAll();
    } else if (holdsShares && declinesClaims.getAsBoolean() && result.getNumber() >= giveUpBatch) {
      giveUpAll();
    }
  }

  private void giveUpAll() {
    var all = new BitSet();
    all.set(0, Shares.COUNT);
    giveUp(all);
  }

  private void beginFailover() {
    if (mayBurst) {
      stream.expectBurst();
    }
    mayBurst = true;
  }

  /** Another host is waiting for one of the leases that this name's share covers. */
  void contest(String object) {
    if (!contested.get(Shares.of(object))) {
      var share = new BitSet();
      share.set(Shares.of(object));
      contested.or(share);
      giveUp(share);
    }
  }

  private void giveUp(BitSet shares) {
    ByteString bits = ByteString.copyFrom(shares.toByteArray());
    giveUpBatch = stream.add(Operation.newBuilder().setGiveUpShares(bits).build());
  }
}
