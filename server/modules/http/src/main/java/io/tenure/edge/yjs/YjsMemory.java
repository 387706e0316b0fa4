package io.tenure.edge.yjs;

import io.tenure.edge.metering.Holdings;

/** What one direction of a Yjs socket holds on the heap, as a part of the loop's holdings. */
final class YjsMemory implements Holdings.Holder {
  private final Holdings holdings;
  private final Holdings.Job job;
  private final Runnable onShed;

  YjsMemory(Holdings holdings, Holdings.Job job, Runnable onShed) {
    this.job = job;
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
  public Holdings.Job job() {
    return job;
  }

  @Override
  public void shed() {
    onShed.run();
  }
}
