package io.tenure.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import io.tenure.cluster.Lag;
import io.tenure.flow.Deadline;
import io.tenure.flow.Limiter;
import io.tenure.flow.OverloadDetector;
import io.tenure.flow.PauseDetector;
import io.tenure.host.object.HostContext;
import io.tenure.host.object.Request;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.shard.ShardClient;
import io.tenure.host.turn.HeardTime;
import io.tenure.runtime.Turns;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Bounds the calls that a host holds, from their arrival until their reply. Its loop and its shards
 * are queues that all its objects share; when that is overloaded, every reply tells the edge to
 * hold back, as far as the calls that edges limit are the cause.
 */
final class HostAdmission {
  private static final int MAX_CALLS = 200_000;
  private static final int TEXT_OVERHEAD_BYTES = 48;
  private static final int RECENT_CLOCKS = 64;

  /** Commits cross regions, and may be this many times later than usual. */
  private static final int COMMIT_TOLERANCE = 4;

  /** A loop that is late with fewer calls than this is short of a core, and not of a limit. */
  private static final int ASSURED_CALLS_PER_SECOND = 1000;

  /** But if it is this many times as late, then calls queue for it, however few it serves. */
  private static final int SLOW_LOOP_TOLERANCE = 5;

  /** Calls that wait longer for a cold loop would have no time left for their turns. */
  private static final long LONGEST_COLD_DELAY_NANOS = MILLISECONDS.toNanos(7000);

  /** A call that an edge holds back or refuses comes again after about so long. */
  private static final long HELD_BACK_NANOS = MILLISECONDS.toNanos(1000);

  static final String TOO_MANY_CALLS = "the object's host has too many calls waiting";

  private record ClockId(String node, int id) {}

  final Lag lag;
  IntSupplier mailboxLength = () -> 0;

  private final Context context;
  private final Subscriptions subscriptions;
  private final Turns turns;
  private final HeardTime time;
  private final OverloadDetector overload;
  private final Map<ClockId, Deadline.SenderClock> edgeClocks = new HashMap<>();
  private final Counter refusals;
  private final Counter expiries;
  private final Limiter limiter;
  private final PauseDetector pauses;
  private final LoadShares shares;
  private final FairIntake intake;

  private final Consumer<Request> starter;

  /** For each shard, how long its commits queue, as it counts against the target. */
  private final Map<Integer, Long> commitDelayNanos = new HashMap<>();

  /** Edges' lanes take turns, so each has a place here. Few share one. */
  private final ClockId[] recentIds = new ClockId[RECENT_CLOCKS];

  private final Deadline.SenderClock[] recentClocks = new Deadline.SenderClock[RECENT_CLOCKS];
  private long mailboxLagNanos;

  /** The wait in the mailbox or the intake: of new work, and of any call. */
  private long newWorkLagNanos;

  private long lagNanos;
  private long worstDelayNanos;
  private boolean isStopping;

  HostAdmission(HostContext shared, Consumer<Request> starter) {

    this.subscriptions = shared.subscriptions();
    this.context = shared.context();
    this.turns = shared.turns();
    this.time = shared.messaging().time;
    this.overload = shared.overload();
    this.limiter = shared.buffers().calls().newLoopLimiter(MAX_CALLS);
    this.pauses = new PauseDetector(context.nanoTime());
    this.starter = starter;
    this.intake = new FairIntake(context.loop(), overload, this::start);
    this.shares = new LoadShares(context.nanoTime());
    this.lag = new Lag(context);
    this.refusals = context.meters().counter("tenure.host.refusals");
    this.expiries = context.meters().counter("tenure.host.calls.expired");
    Gauge.builder("tenure.host.calls.held", limiter::calls).register(context.meters());
    Gauge.builder("tenure.host.pressure", () -> overload.pressure(worstDelayNanos))
        .register(context.meters());
  }

  void tick(Map<Integer, ShardClient> shards) {
    long nowNanos = context.nanoTime();
    pauses.observe(nowNanos);
    shares.age(nowNanos);
    mailboxLagNanos = lag.sampleNanos();
    newWorkLagNanos = Math.max(mailboxLagNanos, intake.delayNanos(/* ofLimited= */ true));
    lagNanos = Math.max(newWorkLagNanos, intake.delayNanos(/* ofLimited= */ false));
    commitDelayNanos.clear();
    shards.forEach((id, it) -> commitDelayNanos.put(id, it.commitDelayNanos() / COMMIT_TOLERANCE));
    worstDelayNanos = commitDelayNanos.values().stream().reduce(lagNanos, Math::max);
    // Refusing would leave it to luck which calls are served, and some would have none.
    boolean willSpeedUp = turns.isCold() && worstDelayNanos < LONGEST_COLD_DELAY_NANOS;
    int calls = mailboxLength.getAsInt() + limiter.calls();
    overload.observe(calls, worstDelayNanos, willSpeedUp, nowNanos);
  }

  /** How long a call waits to be taken. The queue of an overloaded loop stands at the edges. */
  long waitNanos() {
    boolean isHeldBack = overload.isOverloaded() && lagNanos == worstDelayNanos;
    return Math.max(lagNanos, isHeldBack ? HELD_BACK_NANOS : 0);
  }

  private int pressureOn(Call call) {
    if (!overload.isOverloaded()) {
      return 0;
    }
    long commitNanos = commitDelayNanos.getOrDefault(call.getShard(), 0L);
    long queuedNanos = Math.max(commitNanos, newWorkLagNanos / SLOW_LOOP_TOLERANCE);
    return Math.max(
        Math.min(overload.pressure(newWorkLagNanos), shares.mostPressure(ASSURED_CALLS_PER_SECOND)),
        Math.min(overload.pressure(queuedNanos), shares.mostPressure(1)));
  }

  Deadline deadlineOf(Address edge, Call call, long nowNanos, long wallMillis) {
    Deadline deadline =
        clockOf(edge.node(), call.getClockId())
            .deadlineOf(call, nowNanos, pauses.observe(nowNanos));
    return deadline.notAfter(MILLISECONDS.toNanos(millisUntilGivenUp(call, wallMillis)), nowNanos);
  }

  private Deadline.SenderClock clockOf(String node, int id) {
    int place = (node.hashCode() * 7 + id) & (RECENT_CLOCKS - 1);
    ClockId known = recentIds[place];
    if (known == null || known.id() != id || !known.node().equals(node)) {
      recentIds[place] = new ClockId(node, id);
      recentClocks[place] =
          edgeClocks.computeIfAbsent(recentIds[place], _ -> new Deadline.SenderClock());
    }
    return recentClocks[place];
  }

  /** By the wall clocks, which may be wrong. A call that names no time is never given up. */
  private static long millisUntilGivenUp(Call call, long wallMillis) {
    return call.getGivenUpWallMillis() == 0
        ? Long.MAX_VALUE
        : call.getGivenUpWallMillis() - wallMillis;
  }

  void linkLost(String node) {
    Arrays.fill(recentIds, null);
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
    return limiter.tryAcquire(bytesOf(call));
  }

  /** Starts an admitted call, at once unless the loop is late. A socket's has to keep its order. */
  void schedule(Request request) {
    boolean isLate = mailboxLagNanos > HostContext.MAILBOX_TARGET.toNanos() || !intake.isEmpty();
    if (isLate && !request.call.hasOrder()) {
      intake.add(request);
    } else {
      start(request);
    }
  }

  private void start(Request request) {
    shares.served(request);
    starter.accept(request);
  }

  /** An honest call is little more than its arguments, but a forged one may be large anywhere. */
  private static long bytesOf(Call call) {
    if (call.isPlain()) {
      return call.recordBytes();
    }
    int texts = call.getOrigin().getWaitingCount() + call.getOrigin().getReleasedAnswersCount();
    return call.recordBytes() + (long) texts * TEXT_OVERHEAD_BYTES;
  }

  void finish(Address edge, Call call, Reply.Builder reply) {
    limiter.release(bytesOf(call));
    overload.served();
    send(edge, call, reply);
  }

  /** For a call that was never admitted. */
  void send(Address edge, Call call, Reply.Builder reply) {
    Status status = reply.getStatus();
    boolean isDropped = status == Status.OVERLOADED || status == Status.EXPIRED;
    if (isDropped && millisUntilGivenUp(call, context.loop().wallMillis()) <= 0) {
      // If the edge still waits, a clock is wrong. It corrects its estimate, and may send again.
      reply.setWallMillis(context.loop().wallMillis());
      if (status == Status.EXPIRED) {
        reply.setStatus(Status.NOT_HERE).clearValue();
      }
    }
    if (time.latest() != 0 && call.hasOrigin()) {
      reply.setTime(time.latest());
    }
    reply.setId(call.getId()).setHostPressure(pressureOn(call)).setHostIsStopping(isStopping);
    context.outbox().send(edge, reply.build());
    if (isDropped) {
      (status == Status.EXPIRED ? expiries : refusals).increment();
      if (call.hasOrder()) {
        // If this refusal were lost and later calls ran, the resent call would apply after them.
        // The edge is told so too, for it ignores the refusal of a call that it has given up on.
        subscriptions.end(new Subscriptions.Id(edge, call.getOrder().getSubscription()));
      }
    } else if (status == Status.INTERRUPTED && call.hasOrder()) {
      subscriptions.refuseFurtherCalls(edge, call.getOrder());
    }
  }
}
