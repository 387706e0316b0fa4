package io.tenure.edge.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.tenure.cluster.Context;
import io.tenure.cluster.Leaders;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.edge.admission.AdmissionController;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.admission.ReadDelayLimit;
import io.tenure.flow.Limiter;
import io.tenure.telemetry.MetricCatalog;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** All of a lane's unanswered calls. It bounds how many there are, and how long each may take. */
public final class OpenCalls {
  /** As long as a failover may take, so that a client usually waits one out instead of failing. */
  private static final long DEADLINE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A turn must start this much sooner, so that its commit and its reply can still be in time. */
  static final Duration REPLY_TIME = Duration.ofMillis(500);

  private static final int MAX_CALLS = 100_000;

  final KeyMaker keys;
  final int clockId;
  final Leaders leaders;
  public final AdmissionController admission;
  public final ReadDelayLimit patience = new ReadDelayLimit();

  private final Context context;
  private final Chain<PendingCall> open = new Chain<>();
  private final Map<Code, Counter> answers = new EnumMap<>(Code.class);
  private final Counter taken;
  private final Timer waits;
  private final Limiter limiter;
  private boolean hasGivenUp;

  public OpenCalls(
      Context context, Function<String, Hint> owners, Leaders leaders, Budgets budgets) {
    this.leaders = leaders;
    this.limiter = budgets.calls().newLimiter(MAX_CALLS);
    this.admission =
        new AdmissionController(context, owners, budgets.queued().newLimiter(MAX_CALLS));
    this.context = context;
    this.clockId = Long.hashCode(context.nanoTime());
    this.keys = new KeyMaker(context);
    this.taken = context.meters().counter("tenure.edge.calls");
    this.waits =
        Timer.builder("tenure.edge.wait")
            .serviceLevelObjectives(MetricCatalog.WAIT_BUCKETS.toArray(Duration[]::new))
            .register(context.meters());
    for (Code code : Code.values()) {
      answers.put(code, context.meters().counter("tenure.edge.answers", "code", code.word));
    }
  }

  public boolean isEmpty() {
    return open.isEmpty();
  }

  long nanoTime() {
    return context.nanoTime();
  }

  /** See {@link AdmissionController#admit}. */
  public Consumer<Result> letIn(Client client, String object, Consumer<Result> then) {
    return admission.admit(client, object, open.size(), then);
  }

  /** If there is no room, the call has been answered when this returns false. */
  public boolean admit(PendingCall call) {
    taken.increment();
    if (hasGivenUp) {
      call.fail(Code.UNAVAILABLE, "this edge is stopping");
      return false;
    }
    if (!limiter.tryAcquire(call.heldBytes)) {
      call.fail(Code.OVERLOADED, "this edge has too many calls waiting");
      return false;
    }
    call.amongOpen = open.add(call);
    return true;
  }

  void finished(PendingCall call, Result result) {
    if (open.remove(call.amongOpen)) {
      limiter.release(call.heldBytes);
    }
    answers.get(result.code()).increment();
    long waitNanos = nanoTime() - call.startedNanos;
    waits.record(waitNanos, NANOSECONDS);
    patience.answered(waitNanos, result.owner().equals(context.self().getId()));
  }

  /** How long a host may still keep the call waiting. At least 1, since 0 means for ever. */
  int timeLeftMillis(PendingCall call, long nowNanos) {
    long leftNanos = call.startedNanos + DEADLINE_NANOS - REPLY_TIME.toNanos() - nowNanos;
    return (int) Math.max(1, NANOSECONDS.toMillis(leftNanos));
  }

  /** The next tick ends every open call, and no further one is taken. */
  public void giveUp() {
    hasGivenUp = true;
  }

  public void tick(Duration interval) {
    admission.tick(interval, open.size());
    long nowNanos = nanoTime();
    while (!open.isEmpty()
        && (hasGivenUp || nowNanos - open.getFirst().startedNanos > DEADLINE_NANOS)) {
      open.getFirst().timeOut();
    }
  }
}
