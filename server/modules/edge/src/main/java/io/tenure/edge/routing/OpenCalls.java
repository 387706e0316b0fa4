package io.tenure.edge.routing;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.cluster.Context;
import io.tenure.cluster.Leaders;
import io.tenure.edge.Answerable;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.admission.AdmissionController;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.admission.ReadDelayLimit;
import io.tenure.flow.Limiter;
import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** All of a lane's unanswered calls. It bounds how many there are, and how long each may take. */
public final class OpenCalls {
  /** As long as a failover may take, so that a client usually waits one out instead of failing. */
  public static final long DEADLINE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A turn must start this much sooner, so that its commit and its reply can still be in time. */
  static final int REPLY_MILLIS = 500;

  private static final int MAX_CALLS = 100_000;

  final KeyMaker keys;
  final Leaders leaders;
  public final AdmissionController admission;
  public final ReadDelayLimit patience = new ReadDelayLimit();

  private final Loop loop;
  private final String self;
  private final OpenTable<PendingCall> open = new OpenTable<>(1);
  private final CallMeters meters;
  private final Limiter limiter;
  private boolean hasGivenUp;
  private long taken;

  public OpenCalls(
      Context context, Function<String, Hint> owners, Leaders leaders, Budgets budgets) {
    this.leaders = leaders;
    this.limiter = budgets.calls().newLoopLimiter(MAX_CALLS);
    this.admission =
        new AdmissionController(context, owners, budgets.queued().newLoopLimiter(MAX_CALLS));
    this.loop = context.loop();
    this.self = context.self().getId();
    this.keys = new KeyMaker(context);
    this.meters = new CallMeters(context);
  }

  public boolean isEmpty() {
    return open.size() == 0;
  }

  public long taken() {
    return taken;
  }

  /** See {@link AdmissionController#admit}. */
  public Answerable letIn(Client client, Invocation invocation, Answerable to) {
    return admission.admit(client, invocation.body(), open.size(), to);
  }

  /** If there is no room, the call has been answered when this returns false. */
  public boolean admit(PendingCall call) {
    taken++;
    meters.taken();
    call.startedNanos = loop.passNanos();
    if (hasGivenUp) {
      call.fail(Code.UNAVAILABLE, "this edge is stopping");
      return false;
    }
    if (!limiter.tryAcquire(call.heldBytes)) {
      call.fail(Code.OVERLOADED, "this edge has too many calls waiting");
      return false;
    }
    call.openId = open.add(call, call.startedNanos);
    return true;
  }

  void finished(PendingCall call, Result result) {
    if (call.openId != 0) {
      open.remove(call.openId);
      call.openId = 0;
      limiter.release(call.heldBytes);
    }
    long waitNanos = loop.passNanos() - call.startedNanos;
    meters.answered(result.code(), waitNanos);
    patience.answered(waitNanos, result.owner().equals(self));
  }

  /** How long a host may still keep the call waiting. At least 1, since 0 means for ever. */
  static int timeLeftMillis(PendingCall call, long nowNanos) {
    long leftMillis = NANOSECONDS.toMillis(call.startedNanos + DEADLINE_NANOS - nowNanos);
    return (int) Math.max(1, leftMillis - REPLY_MILLIS);
  }

  /** The next tick ends every open call, and no further one is taken. */
  public void giveUp() {
    hasGivenUp = true;
  }

  public void tick(Duration interval) {
    admission.tick(interval, open.size());
    long nowNanos = loop.nanoTime();
    List<PendingCall> late = open.begunBy(hasGivenUp ? nowNanos : nowNanos - DEADLINE_NANOS - 1);
    late.sort(comparingLong(call -> call.openId));
    for (PendingCall call : late) {
      if (!call.isFinished()) {
        call.timeOut();
      }
    }
    open.trim();
    meters.flushWaits();
  }
}
