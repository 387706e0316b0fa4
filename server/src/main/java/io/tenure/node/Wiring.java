package io.tenure.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Standbys;
import io.tenure.flow.ByteBudget;
import io.tenure.flow.NodeBudget;
import io.tenure.loop.Loop;
import io.tenure.net.Mailbox;
import io.tenure.net.Transport;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Address;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** What a node's roles share, and how their logic is joined to it. Any thread may use it. */
final class Wiring {
  final NodeInfo self;
  final Transport transport;
  final MeterRegistry meters;
  final NodeBudget memory = new NodeBudget(Runtime.getRuntime().maxMemory());
  private final Tracing tracing;

  private final ByteBudget mailboxes = Mailbox.newBudget();
  private volatile Layout layout = Layout.NONE;
  private volatile Layout servedLayout = Layout.NONE;

  Wiring(NodeInfo self, Transport transport, MeterRegistry meters, Tracing tracing) {
    this.tracing = tracing;
    this.self = self;
    this.transport = transport;
    this.meters = meters;
    memory.count(transport::queuedBytes);
    memory.count(mailboxes::heldBytes);
  }

  Layout layout() {
    return layout;
  }

  void publish(Layout newest) {
    transport.warrants.follow(newest.map());
    layout = newest;
    servedLayout = Formats.isServed(newest.map()) ? newest : Layout.NONE;
  }

  /** Only the links' thread may call this. */
  void warmStandbyLinks() {
    transport.keepWarm(Standbys.of(self, layout, transport::isHostInUse));
  }

  Mailbox newMailbox(Loop loop, Receiver receiver) {
    return new Mailbox(loop, receiver, mailboxes);
  }

  /**
   * Builds logic on its loop, and has it receive all that is sent to the address. It sees no map
   * until the cluster has a format that this build serves, and so routes and runs nothing.
   */
  <R extends Receiver> R start(Address address, Loop loop, Function<Context, R> logic) {
    R receiver = build(address, loop, meters, logic);
    transport.register(address, newMailbox(loop, receiver));
    return receiver;
  }

  /** The same, for logic that brings the upgrade about or tells of it, and so sees every map. */
  <R extends Receiver> R startWithAnyMap(Address address, Loop loop, Function<Context, R> logic) {
    return start(address, loop, context -> logic.apply(context.seeing(this::layout)));
  }

  /** Builds logic on its loop, the only thread that may touch it. It can send, but not receive. */
  <R> R build(Address address, Loop loop, MeterRegistry ownMeters, Function<Context, R> logic) {
    return build(address, loop, ownMeters, UnaryOperator.identity(), logic);
  }

  /** The same, for logic whose messages pass through something else on their way out. */
  <R> R build(
      Address address,
      Loop loop,
      MeterRegistry ownMeters,
      UnaryOperator<Outbox> wrapper,
      Function<Context, R> logic) {
    var random = new SplittableRandom(new SecureRandom().nextLong());
    Outbox outbox = wrapper.apply(transport.outboxOfLoop(address, loop));
    var context =
        new Context(self, address, loop, outbox, random, () -> servedLayout, ownMeters, tracing);
    return CompletableFuture.supplyAsync(() -> logic.apply(context), loop).join();
  }
}
