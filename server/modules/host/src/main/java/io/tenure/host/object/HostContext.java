package io.tenure.host.object;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.flow.OverloadDetector;
import io.tenure.host.alarms.AlarmTimers;
import io.tenure.host.lease.ClaimPolicy;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.lease.LateTurns;
import io.tenure.host.lease.TurnDelays;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.state.HostBudgets;
import io.tenure.host.state.Memory;
import io.tenure.host.state.MemoryBudget;
import io.tenure.host.turn.Messaging;
import io.tenure.host.usage.CostlyObjects;
import io.tenure.runtime.Turns;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * What all of a host's tenancies and activations use.
 *
 * @param loopShares the shares whose calls come to this loop of the process
 * @param namesOnTrial the unwritten names that this loop is reading, or waits to read
 */
public record HostContext(
    Context context,
    Turns turns,
    IdleRelease idleRelease,
    GroupClient asker,
    Subscriptions subscriptions,
    Memory memory,
    HostBudgets buffers,
    OutputSizes outputSizes,
    OverloadDetector overload,
    Messaging messaging,
    AlarmTimers alarmTimers,
    DeploymentFence fence,
    HostedType.Index types,
    ClaimPolicy claimPolicy,
    TurnDelays turnDelays,
    LateTurns lateTurns,
    CostlyObjects costlyObjects,
    BitSet loopShares,
    Set<String> namesOnTrial,
    Counter strikes,
    Counter claims,
    Counter inherited,
    Counter sharesContested,
    Counter commits,
    Counter loads,
    Counter hibernations,
    Counter keyLookups,
    Counter handovers,
    Counter tenanciesLost) {

  /** The longest that a call should wait in the loop's mailbox. */
  public static final Duration MAILBOX_TARGET = Duration.ofMillis(50);

  public HostContext(
      Context context,
      Turns turns,
      IdleRelease idleRelease,
      MemoryBudget budget,
      GroupClient asker,
      Messaging messaging,
      DeploymentFence fence) {
    this(
        context,
        turns,
        idleRelease,
        asker,
        new Subscriptions(context, budget.buffers().subscriptions()),
        new Memory(context, budget),
        budget.buffers(),
        new OutputSizes(),
        new OverloadDetector(MAILBOX_TARGET, 0, context.nanoTime()),
        messaging,
        new AlarmTimers(context),
        fence,
        new HostedType.Index(),
        new ClaimPolicy(),
        new TurnDelays(context.nanoTime()),
        new LateTurns(context.nanoTime()),
        new CostlyObjects(context.nanoTime()),
        Shares.all(),
        new HashSet<>(),
        context.meters().counter("tenure.host.strikes"),
        context.meters().counter("tenure.host.claims"),
        context.meters().counter("tenure.host.claims.inherited"),
        context.meters().counter("tenure.host.shares.contested"),
        context.meters().counter("tenure.host.commits"),
        context.meters().counter("tenure.host.loads"),
        context.meters().counter("tenure.host.hibernations"),
        context.meters().counter("tenure.host.key.lookups"),
        context.meters().counter("tenure.host.handovers"),
        context.meters().counter("tenure.host.tenancies.lost"));
  }

  /**
   * Whether the map is still the one that this node saved as an edge. No turn may run meanwhile,
   * since its retry on another host would draw other random ids.
   */
  public boolean lacksIdSecret() {
    return context.layout().map().getHidesIdSecret();
  }

  /** Whether the cluster is a restored copy whose messages must wait. */
  public boolean holdsSavedMessages() {
    return holdsSavedWork() && !context.layout().map().getRestore().getLetsMessagesPass();
  }

  /** Whether the cluster is a restored copy whose alarms and effects must wait. */
  public boolean holdsSavedWork() {
    return context.layout().map().getRestore().getHoldsWork();
  }

  /** It cannot keep up with the objects that it has. */
  public boolean isBehind() {
    return isFull() || lateTurns.areMany(context.nanoTime());
  }

  /** Whether others may hand it further objects. */
  public boolean wantsObjects() {
    return !isFull()
        && !turnDelays.areLong(context.nanoTime())
        && !claimPolicy.isCold()
        && !claimPolicy.declines();
  }

  /** It is so far behind with its calls that more objects would be worse off here. */
  public boolean isFull() {
    return overload.isStanding() || overload.isOverloaded();
  }
}
