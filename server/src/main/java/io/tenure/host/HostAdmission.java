package io.tenure.host;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import io.tenure.flow.Lag;
import io.tenure.flow.Limiter;
import io.tenure.flow.Pressure;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;

/**
 * Bounds the calls that a host holds, from their arrival until their reply. Its loop and its shards
 * are queues that all its objects share; when one stands, every reply tells the edge to hold back.
 */
final class HostAdmission {
  private static final int MAX_CALLS = 200_000;

  private static final double LAG_AIM_NANOS = Duration.ofMillis(50).toNanos();
  private static final double COMMIT_DELAY_AIM_NANOS = Duration.ofMillis(200).toNanos();

  /** Edges hold back well before this, so it is for calls that were already on their way. */
  private static final int REFUSE_AT = 5 * Pressure.FULL;

  /** So few calls are not the cause of any delay, and refusing them would be no cure. */
  private static final int ALWAYS_ADMITTED = 10_000;

  final Lag lag;

  private final Context context;
  private final Subscriptions subscriptions;
  private final Pressure pressure;
  private final Counter refusals;
  private final Limiter limiter;
  private boolean isStopping;

  HostAdmission(HostContext shared) {
    this.subscriptions = shared.subscriptions();
    this.context = shared.context();
    this.pressure = shared.pressure();
    this.limiter = shared.buffers().calls().newLimiter(MAX_CALLS);
    this.lag = new Lag(context);
    this.refusals = context.meters().counter("tenure.host.refusals");
    Gauge.builder("tenure.host.calls.held", limiter::calls).register(context.meters());
    Gauge.builder("tenure.host.pressure", pressure::percent).register(context.meters());
  }

  /** The delay is how much longer than usual the slowest shard takes to commit. */
  void tick(long commitDelayNanos) {
    double level =
        Math.max(lag.sampleNanos() / LAG_AIM_NANOS, commitDelayNanos / COMMIT_DELAY_AIM_NANOS);
    pressure.observe(level, context.nanoTime());
  }

  /** Every reply from now on says so. */
  void announceStop() {
    isStopping = true;
  }

  boolean isStopping() {
    return isStopping;
  }

  boolean admit(Call call) {
    boolean isSwamped = pressure.percent() > REFUSE_AT && limiter.calls() > ALWAYS_ADMITTED;
    boolean isSpared = call.hasOrder() || call.getCatchingUp();
    return (!isSwamped || isSpared) && limiter.tryAcquire(call.getArguments().size());
  }

  void finish(Address edge, Call call, Reply.Builder reply) {
    limiter.release(call.getArguments().size());
    send(edge, call, reply);
  }

  /** For a call that was never admitted. */
  void send(Address edge, Call call, Reply.Builder reply) {
    reply.setId(call.getId()).setHostPressure(pressure.percent()).setHostIsStopping(isStopping);
    context.outbox().send(edge, reply.build());
    if (reply.getStatus() == Status.OVERLOADED) {
      refusals.increment();
      if (call.hasOrder()) {
        // If this refusal were lost and later calls ran, the resent call would apply after them.
        // The edge is told so too, for it ignores the refusal of a call that it has given up on.
        subscriptions.end(new Subscriptions.Id(edge, call.getOrder().getSubscription()));
      }
    }
  }
}
