package io.tenure.net;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicLong;

/** What a node's links carry, and how many there are. */
public final class Tally {
  final AtomicLong connections = new AtomicLong();
  final AtomicLong frames = new AtomicLong();

  /** Each is one packet, unless it is larger than the network's. */
  final AtomicLong writes = new AtomicLong();

  final AtomicLong bytes = new AtomicLong();

  final AtomicLong refusedConnections = new AtomicLong();
  final AtomicLong refusedMessages = new AtomicLong();

  /** Those that end at this node. Any at all mean that the network has a cut. */
  final AtomicLong tunnels = new AtomicLong();

  final AtomicLong routeProbes = new AtomicLong();

  /** What this node has passed on for others. */
  final AtomicLong relayedBytes = new AtomicLong();

  public void bindTo(MeterRegistry meters) {
    Gauge.builder("tenure.net.detours", tunnels::get).register(meters);
    FunctionCounter.builder("tenure.net.route.probes", routeProbes, AtomicLong::get)
        .register(meters);
    FunctionCounter.builder("tenure.net.relayed.bytes", relayedBytes, AtomicLong::get)
        .register(meters);
    FunctionCounter.builder("tenure.net.refused.connections", refusedConnections, AtomicLong::get)
        .register(meters);
    FunctionCounter.builder("tenure.net.refused.messages", refusedMessages, AtomicLong::get)
        .register(meters);
    Gauge.builder("tenure.net.connections", connections::get).register(meters);
    FunctionCounter.builder("tenure.net.sent.frames", frames, AtomicLong::get).register(meters);
    FunctionCounter.builder("tenure.net.sent.writes", writes, AtomicLong::get).register(meters);
    FunctionCounter.builder("tenure.net.sent.bytes", bytes, AtomicLong::get).register(meters);
  }

  void wrote(int frameCount, int byteCount) {
    frames.addAndGet(frameCount);
    writes.incrementAndGet();
    bytes.addAndGet(byteCount);
  }
}
