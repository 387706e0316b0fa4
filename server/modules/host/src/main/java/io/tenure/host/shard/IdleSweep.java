package io.tenure.host.shard;

import io.tenure.host.object.Activation;
import io.tenure.host.object.Activations;
import io.tenure.host.object.Tenancy;
import java.util.Arrays;

/**
 * Goes round a tenancy's activations, and gives up those that have been idle. It works in short
 * tasks, so that calls get their turns in between. A look at an object is a wait for memory, so it
 * passes over the parts in which none can be due yet.
 */
final class IdleSweep {
  /** So an object goes up to an eighth later than it is due. */
  private static final int ROUNDS_PER_IDLE_TIME = 8;

  /** Work is counted in looks at an activation. */
  private static final int WORK_PER_TASK = 400;

  private static final int WORK_PER_TICK = 4000;
  private static final int WORK_PER_RELEASE = 7;

  private final Tenancy tenancy;
  private final double nanosPerPart;

  /** For each part, a time before which none of its objects is due. */
  private final long[] soonestDueNanos = new long[Activations.PARTS];

  private long lastTickNanos;
  private double partsDue;
  private int nextPart;
  private int workLeft;
  private boolean isUnderWay;

  IdleSweep(Tenancy tenancy) {
    this.tenancy = tenancy;
    double idleNanos = (double) tenancy.shared.idleRelease().soonest().toNanos();
    this.nanosPerPart = idleNanos / ROUNDS_PER_IDLE_TIME / Activations.PARTS;
    this.lastTickNanos = tenancy.nanoTime();
    Arrays.fill(soonestDueNanos, lastTickNanos);
  }

  void tick() {
    long nowNanos = tenancy.nanoTime();
    double due = partsDue + (nowNanos - lastTickNanos) / nanosPerPart;
    partsDue = Math.min(due, Activations.PARTS);
    lastTickNanos = nowNanos;
    workLeft = WORK_PER_TICK;
    if (!isUnderWay) {
      carryOn();
    }
  }

  private void carryOn() {
    int work = 0;
    long nowNanos = tenancy.nanoTime();
    boolean isValid = tenancy.isValid();
    for (; isValid && partsDue >= 1 && work < WORK_PER_TASK; partsDue--) {
      if (nowNanos - soonestDueNanos[nextPart] >= 0) {
        work += visitPart(nowNanos);
      }
      nextPart = (nextPart + 1) % Activations.PARTS;
    }
    workLeft -= work;
    isUnderWay = isValid && partsDue >= 1 && workLeft > 0;
    if (isUnderWay) {
      tenancy.shared.context().loop().execute(this::carryOn);
    }
  }

  /** Returns the work. */
  private int visitPart(long nowNanos) {
    int work = 0;
    // An object that comes later has at least this long.
    long leftNanos = tenancy.shared.idleRelease().soonest().toNanos();
    for (Activation activation : tenancy.activations.copyOfPart(nextPart)) {
      leftNanos = Math.min(leftNanos, activation.nanosUntilIdleTooLong(nowNanos));
      work += visit(activation, nowNanos) ? 1 + WORK_PER_RELEASE : 1;
    }
    soonestDueNanos[nextPart] = nowNanos + leftNanos;
    return work;
  }

  /** Returns whether anything was taken from it. */
  private boolean visit(Activation activation, long nowNanos) {
    if (!activation.hasIdledTooLong(nowNanos) || !activation.isGranted()) {
      return false;
    }
    if (!activation.isInUse()) {
      activation.retire();
    } else if (activation.hasRunLately(nowNanos)) {
      return false;
    } else {
      activation.hibernate();
      activation.markUsed();
    }
    return true;
  }
}
