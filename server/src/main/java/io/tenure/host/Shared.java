package io.tenure.host;

import io.micrometer.core.instrument.Counter;
import io.tenure.app.Turns;
import io.tenure.cluster.Asker;
import io.tenure.cluster.Context;

/** What all of a host's tenancies and activations use. */
record Shared(
    Context context,
    Turns turns,
    IdleRelease idleRelease,
    Asker asker,
    Subscriptions subscriptions,
    Memory memory,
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
        context.meters().counter("tenure.host.strikes"),
        context.meters().counter("tenure.host.claims"),
        context.meters().counter("tenure.host.commits"),
        context.meters().counter("tenure.host.loads"),
        context.meters().counter("tenure.host.hibernations"),
        context.meters().counter("tenure.host.key.lookups"),
        context.meters().counter("tenure.host.handovers"),
        context.meters().counter("tenure.host.tenancies.lost"));
  }
}
