package io.tenure.host.lease;

import io.tenure.wire.Call;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Says whether one loop of a host would serve a further object worse than another host would. It
 * then declines to claim objects, and whoever chose it goes on to the next host.
 *
 * <p>That is only advice. A caller that has no other host left does not allow it, so somebody takes
 * the object even if every host would rather not.
 */
public final class ClaimPolicy {
  /** A loop that is late with fewer calls than this has paused, or is running one slow turn. */
  private static final int LEAST_CALLS_WHEN_FULL = 500;

  /**
   * A shorter queue is usually a backlog, which every survivor of a failover has, and every host
   * after a start. Declining makes that worse: the host loses its shares, and calls to the objects
   * that it does hold go to another region first. See journal/declining-later.md.
   */
  private static final long LAG_WHEN_FULL_NANOS = Duration.ofSeconds(1).toNanos();

  private BooleanSupplier nodeIsCatchingUp = () -> false;
  private BooleanSupplier nodeIsCold = () -> false;
  private boolean isImpaired;

  /** 0 unless the loop is full. */
  private long lagWhileFullNanos;

  private boolean awaitsHomeLeaders;

  /**
   * How a host that declines answers a call for an object that it does not hold. Empty if it has to
   * take the call. An edge that has followed an old hint is made to choose afresh.
   */
  public static Optional<Status> refusalOf(Call call) {
    if (call.getMayDecline()) {
      return Optional.of(Status.DECLINED);
    }
    return call.getChosen() ? Optional.empty() : Optional.of(Status.NOT_HERE);
  }

  public boolean declines() {
    return isImpaired || lagWhileFullNanos > 0 || nodeIsCatchingUp.getAsBoolean();
  }

  /** If all hosts decline, edges go by this. */
  public int lagMillis() {
    return Math.clamp(Duration.ofNanos(lagWhileFullNanos).toMillis(), 0, Integer.MAX_VALUE);
  }

  /** Whether it declines only because of its queue, which it will soon have worked off. */
  public boolean isMerelyFull() {
    return lagWhileFullNanos > 0 && !isImpaired && !nodeIsCatchingUp.getAsBoolean();
  }

  public void watchNode(BooleanSupplier isCatchingUp) {
    nodeIsCatchingUp = isCatchingUp;
  }

  public void watchWarmUp(BooleanSupplier isCold) {
    nodeIsCold = isCold;
  }

  /**
   * Whether objects that run elsewhere are better left there for now. A cold host declines nothing,
   * or after a restart of all nodes the first to be warm would get every region's objects.
   */
  public boolean isCold() {
    return nodeIsCold.getAsBoolean();
  }

  /** See {@link Host#awaitHomeLeaders}. */
  public boolean awaitsHomeLeaders() {
    return awaitsHomeLeaders;
  }

  public void awaitHomeLeaders(boolean awaits) {
    awaitsHomeLeaders = awaits;
  }

  /** Whether it stands aside, as after damage by object code or while it is starved of CPU. */
  public boolean isImpaired() {
    return isImpaired;
  }

  public void setImpaired(boolean isImpaired) {
    this.isImpaired = isImpaired;
  }

  /** Only the loop's own lag counts, since slow commits would be as slow for any other host. */
  public void observeQueue(int calls, long lagNanos) {
    boolean isFull =
        lagWhileFullNanos > 0
            ? lagNanos > LAG_WHEN_FULL_NANOS / 2
            : lagNanos > LAG_WHEN_FULL_NANOS && calls >= LEAST_CALLS_WHEN_FULL;
    lagWhileFullNanos = isFull ? lagNanos : 0;
  }
}
