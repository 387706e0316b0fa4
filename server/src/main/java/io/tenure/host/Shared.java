package io.tenure.host;

import io.micrometer.core.instrument.Counter;
import io.tenure.app.Turns;
import io.tenure.cluster.Asker;
import io.tenure.cluster.Context;
import io.tenure.load.Pressure;
import java.time.Duration;

/** What all of a host's tenancies and activations use. */
record Shared(
    Context context,
    Turns turns,
    IdleRelease idleRelease,
    Asker asker,
    Subscriptions subscriptions,
    Memory memory,
    Pressure pressure,
    Counter strikes,
    Counter claims,
    Counter commits,
    Counter loads,
    Counter hibernations,
    Counter keyLookups,
    Counter handovers,
    Counter tenanciesLost) {

  Shared(Context context, Turns turns, IdleRelease idleRelease, MemoryBudget budget) {
    this(
        context,
        turns,
        idleRelease,
        new Asker(context),
        new Subscriptions(context),
        new Memory(context, budget),
        new Pressure(Duration.ofMillis(400)),
        context.meters().counter("tenure.host.strikes"),
        context.meters().counter("tenure.host.claims"),
        context.meters().counter("tenure.host.commits"),
        context.meters().counter("tenure.host.loads"),
        context.meters().counter("tenure.host.hibernations"),
        context.meters().counter("tenure.host.key.lookups"),
        context.meters().counter("tenure.host.handovers"),
        context.meters().counter("tenure.host.tenancies.lost"));
  }

  /** It is so far behind with its calls that more objects would be worse off here. */
  boolean isFull() {
    return pressure.percent() > 2 * Pressure.FULL;
  }
}
