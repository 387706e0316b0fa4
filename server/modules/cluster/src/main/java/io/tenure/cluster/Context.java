package io.tenure.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.loop.Loop;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Address;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** All of the outside world that a role's logic may touch. */
public record Context(
    NodeInfo self,
    Address address,
    Loop loop,
    Outbox outbox,
    RandomGenerator random,
    Supplier<Layout> layouts,
    MeterRegistry meters,
    Tracing tracing) {

  public Context(
      NodeInfo self,
      Address address,
      Loop loop,
      Outbox outbox,
      RandomGenerator random,
      Supplier<Layout> layouts,
      MeterRegistry meters) {
    this(self, address, loop, outbox, random, layouts, meters, Tracing.OFF);
  }

  /** The same context, with another source of the map. */
  public Context seeing(Supplier<Layout> others) {
    return new Context(self, address, loop, outbox, random, others, meters, tracing);
  }

  public Layout layout() {
    return layouts.get();
  }

  public long nanoTime() {
    return loop.nanoTime();
  }

  /** Where to start counting, so that a late answer to an earlier process matches nothing. */
  public long firstId() {
    return random.nextLong(1, 1L << 55);
  }
}
