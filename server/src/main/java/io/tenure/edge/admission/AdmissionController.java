package io.tenure.edge.admission;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.edge.Client;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.edge.routing.Hint;
import io.tenure.flow.ConcurrencyLimit;
import io.tenure.flow.Lag;
import io.tenure.flow.OverloadDetector;
import io.tenure.wire.Priority;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides which calls a lane takes on. A call passes three queues: this lane, a host's loop and its
 * object. For each of those that is overloaded there is a {@link ConcurrencyLimit}, and a call
 * needs room in all that apply to it. While nothing is overloaded there are none.
 */
public final class AdmissionController {
  private static final Duration LANE_TARGET = Duration.ofMillis(100);

  /** Calls that bring an object back are limited only if the lane is this many times as late. */
  private static final int RECOVERY_TOLERANCE = 5;

  /** If a lane is late with so few calls open, then it is the refusals that keep it busy. */
  private static final int LEAST_FOR_LANE = 1000;

  private static final int LEAST_FOR_HOST = 16;
  private static final int LEAST_FOR_OBJECT = 1;

  /** A host may have several loops, each with tenancies and a pressure of its own. */
  private record HostLoop(String host, long tenancy) {}

  public final Lag lag;

  private final Context context;
  private final Function<String, Hint> owners;
  private final RetryPacer retryPacer;
  private final Counter refusals;
  private final OverloadDetector lane;

  /** By an object's name, by {@link HostLoop}, or for the lane itself by {@link Priority}. */
  private final Map<Object, ConcurrencyLimit> limits = new HashMap<>();

  private long nextTickNanos;
  private long lagNanos;

  /** {@code owners} gives an object's hint, or null unless that names an owner that seems alive. */
  public AdmissionController(Context context, Function<String, Hint> owners) {
    this.context = context;
    this.owners = owners;
    this.refusals = context.meters().counter(Lane.SHED_METER);
    this.nextTickNanos = context.nanoTime();
    this.retryPacer = new RetryPacer(context.random(), context.nanoTime());
    this.lag = new Lag(context);
    this.lane = new OverloadDetector(LANE_TARGET, 0, context.nanoTime());
  }

  /** How late the lane is, as a percentage of its target, whether or not it is overloaded. */
  public int lateness() {
    long percent =
        delayNanos(context.nanoTime()) * OverloadDetector.ON_TARGET / LANE_TARGET.toNanos();
    return Math.clamp(percent, 0, Integer.MAX_VALUE);
  }

  /** The tick that would measure a delay may itself be stuck in it. */
  private long delayNanos(long nowNanos) {
    return Math.max(lagNanos, nowNanos - nextTickNanos);
  }

  /**
   * Returns what is to be given the call's result in place of {@code then}, or null to refuse it.
   */
  public Consumer<Result> admit(
      Client client, String object, int callsOpen, Consumer<Result> then) {
    if (callsOpen > OverloadDetector.BURST_CALLS && !lane.isOverloaded()) {
      // One pass over the sockets can take in seconds of work before the next tick.
      observeLane(callsOpen);
    }
    if (limits.isEmpty()) {
      return then;
    }
    long nowNanos = context.nanoTime();
    List<ConcurrencyLimit> applicable = limitsOn(object);
    for (ConcurrencyLimit limit : applicable) {
      if (!limit.hasRoom(!client.isPushy(nowNanos), nowNanos)) {
        countRefusal();
        client.refused(nowNanos);
        return null;
      }
    }
    applicable.forEach(ConcurrencyLimit::acquire);
    return result -> {
      applicable.forEach(ConcurrencyLimit::release);
      then.accept(result);
    };
  }

  private List<ConcurrencyLimit> limitsOn(String object) {
    Hint owner = owners.apply(object);
    List<ConcurrencyLimit> found = new ArrayList<>(3);
    found.add(limits.get(object));
    found.add(limits.get(owner == null ? Priority.RECOVERY : Priority.NEW_WORK));
    found.add(owner == null ? null : limits.get(new HostLoop(owner.host(), owner.tenancy())));
    found.removeIf(limit -> limit == null);
    return found;
  }

  public void countRefusal() {
    refusals.increment();
  }

  /** How long to hear nothing from a client that has just been refused. */
  public long beginRest(Client client) {
    return retryPacer.begin(client, context.nanoTime());
  }

  /** To be told of every answer that a host gives. */
  public void answered(String object, long startedNanos, String host, Reply reply) {
    lane.served();
    if (limits.isEmpty() && reply.getObjectPressure() == 0 && reply.getHostPressure() == 0) {
      return;
    }
    var loop = new HostLoop(host, reply.getTenancy());
    adjust(object, reply.getObjectPressure(), LEAST_FOR_OBJECT);
    if (reply.getTenancy() != 0) {
      adjust(loop, reply.getHostPressure(), LEAST_FOR_HOST);
    }
    if (reply.getStatus() != Status.OVERLOADED) {
      for (Object queue : List.of(object, loop, Priority.NEW_WORK, Priority.RECOVERY)) {
        ConcurrencyLimit limit = limits.get(queue);
        if (limit != null) {
          limit.served(startedNanos);
        }
      }
    }
  }

  private void adjust(Object queue, int pressure, int leastSize) {
    ConcurrencyLimit limit = limits.get(queue);
    if (limit != null) {
      limit.adjust(pressure, context.nanoTime());
    } else if (pressure > OverloadDetector.ON_TARGET) {
      limits.put(queue, new ConcurrencyLimit(leastSize, context.nanoTime()));
    }
  }

  private void observeLane(int callsOpen) {
    long nowNanos = context.nanoTime();
    lane.observe(callsOpen, delayNanos(nowNanos), nowNanos);
    int pressure = lane.pressure(delayNanos(nowNanos));
    if (pressure > 0 || !limits.isEmpty()) {
      adjust(Priority.NEW_WORK, pressure, LEAST_FOR_LANE);
      adjust(Priority.RECOVERY, pressure / RECOVERY_TOLERANCE, OverloadDetector.BURST_CALLS);
    }
  }

  /** A late tick means that one pass over the sockets takes that long. */
  public void tick(Duration interval, int callsOpen) {
    long nowNanos = context.nanoTime();
    lagNanos = Math.max(nowNanos - nextTickNanos, lag.sampleNanos());
    nextTickNanos = nowNanos + interval.toNanos();
    observeLane(callsOpen);
    limits.values().removeIf(limit -> !limit.isNeeded(nowNanos));
  }
}
