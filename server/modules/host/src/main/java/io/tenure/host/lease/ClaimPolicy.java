package io.tenure.host.lease;

import io.tenure.wire.Call;
import io.tenure.wire.Status;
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
  private BooleanSupplier nodeIsCatchingUp = () -> false;
  private BooleanSupplier nodeIsCold = () -> false;
  private BooleanSupplier loadIsReturning = () -> false;
  private boolean isImpaired;
  private boolean hasRespite;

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
    return isImpaired || hasRespite || nodeIsCatchingUp.getAsBoolean();
  }

  /** Whether it is so late that it leaves its objects to others. See {@link Respite}. */
  public boolean hasRespite() {
    return hasRespite;
  }

  public void setRespite(boolean hasRespite) {
    this.hasRespite = hasRespite;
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

  public void watchReturningLoad(BooleanSupplier isUnderWay) {
    loadIsReturning = isUnderWay;
  }

  /** Whether other hosts are still running this one's objects. See {@link ReturningLoad}. */
  public boolean hasStandIns() {
    return loadIsReturning.getAsBoolean();
  }

  /** See {@link Host#awaitHomeLeaders}. */
  public boolean awaitsHomeLeaders() {
    return awaitsHomeLeaders;
  }

  public void awaitHomeLeaders(boolean awaits) {
    awaitsHomeLeaders = awaits;
  }

  /** Whether it stands aside, as after damage by object code. */
  public boolean isImpaired() {
    return isImpaired;
  }

  public void setImpaired(boolean isImpaired) {
    this.isImpaired = isImpaired;
  }
}
