package io.tenure.edge.admission;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.edge.Client;
import io.tenure.edge.Lane;
import io.tenure.edge.routing.Hint;
import io.tenure.edge.routing.Hints;
import io.tenure.flow.Lag;
import io.tenure.flow.Pressure;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which calls a lane takes on. There is a {@link Throttle} for each object and each host
 * that reports pressure, and a {@link ConcurrencyWindow} while the lane itself is flooded. While
 * nothing is crowded there are none.
 */
public final class AdmissionController {
  private static final double LAG_AIM_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * With no more calls open than this, the lane does not begin to refuse them. A node that has just
   * started is slow for a while with any load, and its clients would rather wait that out.
   */
  private static final int BURST_CALLS = 2500;

  /** With so many, a lag need not stand: one pass over the sockets can take in seconds of work. */
  private static final int SURGE_CALLS = 10_000;

  /**
   * What a failover held up arrives all at once, and looks like a flood. But it ends by itself, and
   * sooner if nothing is refused: whoever is refused comes again, and costs as much again.
   */
  private static final long CATCH_UP_NANOS = Duration.ofSeconds(10).toNanos();

  /** A host may have several loops, each with tenancies and a pressure of its own. */
  private record Holder(String host, long tenancy) {}

  public final Lag lag;
  public final QueueTolerance tolerance;

  private final Context context;
  private final Hints hints;
  private final RetryPacer retryPacer;
  private final Counter refusals;
  private final Pressure pressure = new Pressure(Duration.ofMillis(400));

  /** By an object's name, or by {@link Holder}. */
  private final Map<Object, Throttle> throttles = new HashMap<>();

  /** Null unless the lane is flooded. */
  private ConcurrencyWindow window;

  private long nextTickNanos;
  private long lagNanos;
  private long catchUpEndNanos;
  private boolean isCatchingUp;

  public AdmissionController(Context context, Hints hints) {
    this.context = context;
    this.hints = hints;
    this.refusals = context.meters().counter(Lane.SHED_METER);
    this.nextTickNanos = context.nanoTime();
    this.retryPacer = new RetryPacer(context.random(), context.nanoTime());
    this.lag = new Lag(context);
    this.tolerance = new QueueTolerance(context.nanoTime());
  }

  /** The pressure on the lane itself, even if the tick that would find it is stuck in the queue. */
  public int pressure() {
    long nowNanos = context.nanoTime();
    long lateNanos = nowNanos - nextTickNanos;
    if (lateNanos > LAG_AIM_NANOS && lateNanos > lagNanos) {
      pressure.observe(lateNanos / LAG_AIM_NANOS, nowNanos);
    }
    return pressure.percent();
  }

  /** For a while the lane refuses nothing for its own sake, and hosts have their leeway. */
  public void beginCatchUp() {
    isCatchingUp = true;
    catchUpEndNanos = context.nanoTime() + CATCH_UP_NANOS;
    window = null;
    tolerance.noteFailover(context.nanoTime());
    throttles.keySet().removeIf(Holder.class::isInstance);
  }

  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  public boolean admits(Client client, String object, int callsOpen) {
    boolean isBurst = callsOpen <= (window == null ? BURST_CALLS : ConcurrencyWindow.LEAST_SIZE);
    tolerance.setBurst(isBurst);
    if (window == null && throttles.isEmpty() && isBurst) {
      return true;
    }
    long nowNanos = context.nanoTime();
    if (window == null && !isCatchingUp && isFlooded(callsOpen, nowNanos)) {
      window = new ConcurrencyWindow(Math.max(BURST_CALLS, callsOpen / 2), nowNanos);
    }
    Throttle own = throttles.get(object);
    if (!hasRoom(own, client, nowNanos)
        || (window != null && !window.hasRoomFor(client, callsOpen, nowNanos))) {
      return refuse(client, nowNanos);
    }
    Throttle host = hostThrottleOf(object);
    if (!hasRoom(host, client, nowNanos)) {
      return refuse(client, nowNanos);
    }
    charge(own);
    charge(host);
    return true;
  }

  private boolean isFlooded(int callsOpen, long nowNanos) {
    return callsOpen > SURGE_CALLS
        ? Math.max(lagNanos, nowNanos - nextTickNanos) > LAG_AIM_NANOS
        : callsOpen > BURST_CALLS && pressure.percent() > Pressure.FULL;
  }

  private Throttle hostThrottleOf(String object) {
    Hint hint = throttles.isEmpty() ? null : hints.of(object);
    return hint == null ? null : throttles.get(new Holder(hint.host(), hint.tenancy()));
  }

  private static boolean hasRoom(Throttle throttle, Client client, long nowNanos) {
    return throttle == null || throttle.hasRoomFor(client, nowNanos);
  }

  private static void charge(Throttle throttle) {
    if (throttle != null) {
      throttle.admitted();
    }
  }

  private boolean refuse(Client client, long nowNanos) {
    countRefusal();
    client.refused(nowNanos);
    return false;
  }

  public void countRefusal() {
    refusals.increment();
  }

  /** How long to hear nothing from a client that has just been refused. */
  public long beginRest(Client client) {
    return retryPacer.begin(client, context.nanoTime());
  }

  /** So many calls were let in but cost nothing, since another's answer served for them. */
  public void refund(String object, int calls) {
    for (Throttle throttle : new Throttle[] {throttles.get(object), hostThrottleOf(object)}) {
      if (throttle != null) {
        throttle.refund(calls);
      }
    }
  }

  /** To be told of every answer that a host gives. */
  public void answered(String object, String host, Reply reply) {
    if (window != null) {
      window.served();
    }
    if (throttles.isEmpty() && reply.getObjectPressure() == 0 && reply.getHostPressure() == 0) {
      return;
    }
    boolean wasServed = reply.getStatus() != Status.OVERLOADED;
    note(object, reply.getObjectPressure(), wasServed);
    if (reply.getTenancy() != 0) {
      int percent = tolerance.heeded(reply.getHostPressure(), context.nanoTime());
      note(new Holder(host, reply.getTenancy()), percent, wasServed);
    }
  }

  private void note(Object what, int percent, boolean wasServed) {
    long nowNanos = context.nanoTime();
    Throttle throttle =
        percent > 0
            ? throttles.computeIfAbsent(what, _ -> new Throttle(nowNanos))
            : throttles.get(what);
    if (throttle != null) {
      throttle.answered(percent, wasServed, nowNanos);
    }
  }

  /** A late tick means that one pass over the sockets takes that long. */
  public void tick(Duration interval) {
    long nowNanos = context.nanoTime();
    lagNanos = Math.max(nowNanos - nextTickNanos, lag.sampleNanos());
    nextTickNanos = nowNanos + interval.toNanos();
    isCatchingUp &= nowNanos - catchUpEndNanos < 0;
    pressure.observe(lagNanos / LAG_AIM_NANOS, nowNanos);
    if (window != null && !window.tick(lagNanos / LAG_AIM_NANOS, nowNanos)) {
      window = null;
    }
    throttles.values().removeIf(throttle -> !throttle.tick(nowNanos));
  }
}
