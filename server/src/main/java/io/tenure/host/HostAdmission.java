package io.tenure.host;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import io.tenure.flow.Deadline;
import io.tenure.flow.Lag;
import io.tenure.flow.Limiter;
import io.tenure.flow.OverloadDetector;
import io.tenure.flow.PauseDetector;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Bounds the calls that a host holds, from their arrival until their reply. Its loop and its shards
 * are queues that all its objects share; when that is overloaded, every reply tells the edge to
 * hold back.
 */
final class HostAdmission {
  private static final int MAX_CALLS = 200_000;
  private static final int TEXT_OVERHEAD_BYTES = 48;

  /** For the wait in the loop's mailbox. */
  static final Duration TARGET = Duration.ofMillis(50);

  /** Commits cross regions, and may be this many times later than usual. */
  private static final int COMMIT_TOLERANCE = 4;

  private record ClockId(String node, int id) {}

  final Lag lag;
  IntSupplier mailboxLength = () -> 0;

  private final Context context;
  private final Subscriptions subscriptions;
  private final OverloadDetector overload;
  private final Map<ClockId, Deadline.SenderClock> edgeClocks = new HashMap<>();
  private final Counter refusals;
  private final Counter expiries;
  private final Limiter limiter;
  private final PauseDetector pauses;

  private long lagNanos;
  private long delayNanos;
  private boolean isStopping;

  HostAdmission(HostContext shared) {
    this.subscriptions = shared.subscriptions();
    this.context = shared.context();
    this.overload = shared.overload();
    this.limiter = shared.buffers().calls().newLimiter(MAX_CALLS);
    this.pauses = new PauseDetector(context.nanoTime());
    this.lag = new Lag(context);
    this.refusals = context.meters().counter("tenure.host.refusals");
    this.expiries = context.meters().counter("tenure.host.calls.expired");
    Gauge.builder("tenure.host.calls.held", limiter::calls).register(context.meters());
    Gauge.builder("tenure.host.pressure", this::pressure).register(context.meters());
  }

  /** The delay is how much longer than usual the slowest shard takes to commit. */
  void tick(long commitDelayNanos) {
    pauses.observe(context.nanoTime());
    lagNanos = lag.sampleNanos();
    delayNanos = Math.max(lagNanos, commitDelayNanos / COMMIT_TOLERANCE);
    overload.observe(mailboxLength.getAsInt() + limiter.calls(), delayNanos, context.nanoTime());
  }

  void describeQueueTo(ClaimPolicy policy, boolean isStanding) {
    policy.observeQueue(isStanding, mailboxLength.getAsInt() + limiter.calls(), lagNanos);
  }

  private int pressure() {
    return overload.pressure(delayNanos);
  }

  Deadline deadlineOf(Address edge, Call call) {
    long nowNanos = context.nanoTime();
    return edgeClocks
        .computeIfAbsent(
            new ClockId(edge.node(), call.getClockId()), _ -> new Deadline.SenderClock())
        .deadlineOf(call, nowNanos, pauses.observe(nowNanos));
  }

  void linkLost(String node) {
    edgeClocks.keySet().removeIf(clock -> clock.node().equals(node));
  }

  /** Every reply from now on says so. */
  void announceStop() {
    isStopping = true;
  }

  boolean isStopping() {
    return isStopping;
  }

  boolean admit(Call call) {
    // Refusing a socket's call ends its room's subscription, which costs more than serving it.
    boolean isRefused = !call.hasOrder() && overload.refuses(call.getPriority(), delayNanos);
    return !isRefused && limiter.tryAcquire(bytesOf(call));
  }

  /** An honest call is little more than its arguments, but a forged one may be large anywhere. */
  private static long bytesOf(Call call) {
    int texts = call.getOrigin().getWaitingCount() + call.getOrigin().getReleasedAnswersCount();
    return call.getSerializedSize() + (long) texts * TEXT_OVERHEAD_BYTES;
  }

  void finish(Address edge, Call call, Reply.Builder reply) {
    limiter.release(bytesOf(call));
    overload.served();
    send(edge, call, reply);
  }

  /** For a call that was never admitted. */
  void send(Address edge, Call call, Reply.Builder reply) {
    reply.setId(call.getId()).setHostPressure(pressure()).setHostIsStopping(isStopping);
    context.outbox().send(edge, reply.build());
    if (reply.getStatus() == Status.OVERLOADED || reply.getStatus() == Status.EXPIRED) {
      (reply.getStatus() == Status.EXPIRED ? expiries : refusals).increment();
      if (call.hasOrder()) {
        // If this refusal were lost and later calls ran, the resent call would apply after them.
        // The edge is told so too, for it ignores the refusal of a call that it has given up on.
        subscriptions.end(new Subscriptions.Id(edge, call.getOrder().getSubscription()));
      }
    }
  }
}
