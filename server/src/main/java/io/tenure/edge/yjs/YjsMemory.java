package io.tenure.edge.yjs;

import io.tenure.edge.metering.Holdings;
import java.util.function.BooleanSupplier;

/** What one direction of a Yjs socket holds on the heap, as a part of the loop's holdings. */
final class YjsMemory implements Holdings.Holder {
  private final Holdings holdings;
  private final BooleanSupplier isOnSchedule;
  private final Runnable onShed;

  YjsMemory(Holdings holdings, BooleanSupplier isOnSchedule, Runnable onShed) {
    this.isOnSchedule = isOnSchedule;
    this.holdings = holdings;
    this.onShed = onShed;
  }

  /** If that is too much, the owner is shed before this returns. */
  void set(long heldBytes) {
    if (heldBytes == 0) {
      holdings.release(this);
    } else {
      holdings.hold(this, heldBytes);
    }
  }

  @Override
  public boolean isOnSchedule() {
    return isOnSchedule.getAsBoolean();
  }

  @Override
  public void shed() {
    onShed.run();
  }
}
