package io.tenure.edge;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.load.Lag;
import io.tenure.load.Pressure;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Decides which calls a lane takes on. There is a {@link Throttle} for each object and each host
 * that reports pressure, and one for the lane itself; while nothing is crowded there are none.
 */
final class Door {
  private static final double LAG_AIM_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * Up to here only an object may refuse calls. A node that has just started is slow for a while
   * with any load, and its clients would rather wait that out.
   */
  private static final int ALWAYS_ADMITTED = 2500;

  /**
   * A refusal is cheap but not free, and a client that retries at once could spend the whole edge
   * on them. So such a client waits for each: for a random time, or all that were refused together
   * would come back together for ever, and hold up the lane each time.
   */
  private static final long LEAST_WAIT_NANOS = Duration.ofMillis(300).toNanos();

  private static final long MOST_WAIT_NANOS = Duration.ofMillis(600).toNanos();

  /**
   * A flood can begin with one pass over the sockets that takes in seconds of work, before any tick
   * has had the chance to see pressure.
   */
  private static final long LONGEST_PASS_NANOS = Duration.ofMillis(300).toNanos();

  private static final int MANY_CALLS = 10_000;
  private static final int MAX_DELAYED = 500_000;
  private static final String LANE = "";

  final Lag lag;

  private final Context context;
  private final Hints hints;
  private final Counter refusals;
  private final Pressure pressure = new Pressure(Duration.ofMillis(400));

  /** By object, by host or for the lane. Only an object's name has a slash. */
  private final Map<String, Throttle> throttles = new HashMap<>();

  private int delayed;
  private long tickedNanos;

  Door(Context context, Hints hints) {
    this.context = context;
    this.hints = hints;
    this.refusals = context.meters().counter("tenure.edge.shed");
    this.tickedNanos = context.nanoTime();
    this.lag = new Lag(context);
  }

  /** The pressure on the lane itself. */
  int pressure() {
    return pressure.percent();
  }

  /** If not, the call is refused, now or shortly. */
  boolean admits(Client client, String object, int callsOpen, Consumer<Result> then) {
    if (throttles.isEmpty() && callsOpen < MANY_CALLS) {
      return true;
    }
    long nowNanos = context.nanoTime();
    if (callsOpen >= MANY_CALLS && nowNanos - tickedNanos > LONGEST_PASS_NANOS) {
      refuse(client, then, nowNanos);
      return false;
    }
    Throttle[] passed = throttlesFor(object, callsOpen > ALWAYS_ADMITTED);
    for (Throttle throttle : passed) {
      if (throttle != null && !throttle.hasRoomFor(client, nowNanos)) {
        refuse(client, then, nowNanos);
        return false;
      }
    }
    for (Throttle throttle : passed) {
      if (throttle != null) {
        throttle.admitted();
      }
    }
    return true;
  }

  private void refuse(Client client, Consumer<Result> then, long nowNanos) {
    refusals.increment();
    client.refused(nowNanos);
    if (client.isPushy(nowNanos) && delayed < MAX_DELAYED) {
      delayed++;
      context
          .loop()
          .after(
              context.random().nextLong(LEAST_WAIT_NANOS, MOST_WAIT_NANOS),
              () -> {
                delayed--;
                then.accept(Result.SHED);
              });
    } else {
      then.accept(Result.SHED);
    }
  }

  /** So many calls were let in but cost nothing, since another's answer served for them. */
  void refund(String object, int calls) {
    for (Throttle throttle : throttles.isEmpty() ? new Throttle[0] : throttlesFor(object, true)) {
      if (throttle != null) {
        throttle.refund(calls);
      }
    }
  }

  private Throttle[] throttlesFor(String object, boolean isBusy) {
    Hint hint = isBusy ? hints.of(object) : null;
    return new Throttle[] {
      throttles.get(object),
      hint != null && hint.namesHost() ? throttles.get(hint.host()) : null,
      isBusy ? throttles.get(LANE) : null
    };
  }

  /** To be told of every answer that a host gives. */
  void answered(String object, String host, Reply reply) {
    if (throttles.isEmpty() && reply.getObjectPressure() == 0 && reply.getHostPressure() == 0) {
      return;
    }
    boolean wasServed = reply.getStatus() != Status.OVERLOADED;
    note(object, reply.getObjectPressure(), wasServed);
    if (!host.isEmpty()) {
      note(host, reply.getHostPressure(), wasServed);
    }
    note(LANE, pressure.percent(), wasServed);
  }

  private void note(String what, int percent, boolean wasServed) {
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
  void tick(Duration interval) {
    long nowNanos = context.nanoTime();
    long lateNanos = nowNanos - tickedNanos - interval.toNanos();
    tickedNanos = nowNanos;
    pressure.observe(Math.max(lateNanos, lag.sampleNanos()) / LAG_AIM_NANOS, nowNanos);
    note(LANE, pressure.percent(), false);
    throttles.values().removeIf(throttle -> !throttle.tick(nowNanos));
  }
}
