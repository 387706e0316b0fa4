package io.tenure.host.state;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Keeps what a host's activations hold within its budget, at the cost of those that were called
 * long ago. State goes before leases: it comes back from the shard's leader nearby, while a lease
 * takes a round trip to another region.
 */
public final class Memory {
  private static final long WARM_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int SAMPLE = 8;
  private static final double MOST_FOR_LEASES = 0.75;

  /** Does what {@link #makeRoom} does. */
  public final BooleanSupplier roomMaker = this::makeRoom;

  private final Context context;
  private final MemoryBudget budget;
  private final Counter evictions;
  private final Counter refusals;

  /** Those that may have state to give. One that is found with calls waiting leaves meanwhile. */
  private final IntrusiveList<Resident> awake = new IntrusiveList<>();

  /** Those that have nothing left to give but their lease, and no sockets to keep it for. */
  private final IntrusiveList<Resident> asleep = new IntrusiveList<>();

  private long bytes;
  private long recentKeyBytes;

  public Memory(Context context, MemoryBudget budget) {
    this.context = context;
    this.budget = budget;
    this.evictions = context.meters().counter("tenure.host.evictions");
    this.refusals = context.meters().counter("tenure.host.memory.refusals");
    Gauge.builder("tenure.host.memory.bytes", () -> bytes).register(context.meters());
    Gauge.builder("tenure.host.memory.budget.bytes", budget::bytes).register(context.meters());
  }

  public boolean allowsTurns() {
    return !budget.turnsMustWait().getAsBoolean();
  }

  public void charge(long changeBytes) {
    bytes += changeBytes;
  }

  public void idle(Resident resident) {
    awake.take(resident);
  }

  public void woken(Resident resident) {
    asleep.remove(resident);
  }

  public boolean admitsClaim() {
    return admitsLoad();
  }

  /** As a last resort this takes even warm leases, if that would be enough. */
  boolean admitsLoad() {
    while (!makeRoom() && excessBytes() <= (long) asleep.size() * Resident.OVERHEAD_BYTES) {
      release(asleep.removeFirst());
    }
    boolean hasRoom = makeRoom();
    if (!hasRoom) {
      refusals.increment();
    }
    return hasRoom;
  }

  /** Returns false if that was not possible, because all that is left is in use. */
  public boolean makeRoom() {
    while (excessBytes() > 0) {
      if (!asleep.isEmpty() && !isWarm(asleep.first()) && (leasesCrowd() || awake.isEmpty())) {
        release(asleep.removeFirst());
      } else if (!awake.isEmpty()) {
        shrink(takeWasteful());
      } else {
        return false;
      }
    }
    return true;
  }

  public void tick(long recentKeyBytesNow) {
    charge(recentKeyBytesNow - recentKeyBytes);
    recentKeyBytes = recentKeyBytesNow;
    makeRoom();
    makeWayForBuffers();
    if (budget.heapWasCrowded().getAsBoolean()) {
      // What objects keep in plain fields is in no account, but goes with their instances.
      for (int left = Math.ceilDiv(awake.size(), 2); left > 0; left--) {
        shrink(takeWasteful());
      }
    }
  }

  /** Idle state can be loaded again, so it gives way once the node's buffers are half full. */
  private void makeWayForBuffers() {
    if (bytes > budget.bytes() / 4 && budget.buffers().node().isHalfFullWith(0)) {
      while (bytes > budget.bytes() / 4 && !awake.isEmpty()) {
        shrink(takeWasteful());
      }
    }
  }

  private long excessBytes() {
    return bytes - budget.bytes();
  }

  private boolean leasesCrowd() {
    long leases = (long) asleep.size() + awake.size();
    return leases * Resident.OVERHEAD_BYTES > budget.bytes() * MOST_FOR_LEASES;
  }

  /** The worst of a few. Keeping them all in order would cost every call two waits for memory. */
  private Resident takeWasteful() {
    long nowNanos = context.nanoTime();
    Resident worst = awake.removeFirst();
    for (int left = Math.min(SAMPLE - 1, awake.size()); left > 0; left--) {
      Resident next = awake.removeFirst();
      boolean isWorse = waste(next, nowNanos) > waste(worst, nowNanos);
      awake.take(isWorse ? worst : next);
      worst = isWorse ? next : worst;
    }
    return worst;
  }

  /** A load costs much the same for any size, so one board makes room for thirty counters. */
  private static double waste(Resident resident, long nowNanos) {
    return (nowNanos - resident.lastUsedNanos() + 1.0) * (resident.stateBytes() + 1);
  }

  private void shrink(Resident resident) {
    resident.hibernate();
    if (resident.canSpareLease()) {
      asleep.take(resident);
    }
  }

  private void release(Resident resident) {
    evictions.increment();
    resident.retire();
  }

  private boolean isWarm(Resident resident) {
    return context.nanoTime() - resident.lastUsedNanos() < WARM_NANOS;
  }
}
