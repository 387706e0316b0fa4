package io.tenure.edge.admission;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.cluster.Lag;
import io.tenure.edge.Answerable;
import io.tenure.edge.Client;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.edge.routing.Hint;
import io.tenure.flow.Limiter;
import io.tenure.flow.OverloadDetector;
import io.tenure.wire.CallBody;
import io.tenure.wire.Keys;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * Decides which calls a lane takes on. A call passes three queues: this lane, a host's loop and its
 * object. For each of those that is overloaded there is a limit, and a call needs room in all that
 * apply to it. While nothing is overloaded there are none.
 *
 * <p>A call that finds no room waits in that limit's {@link AdmissionQueue}, until it gets a place
 * or is overdue. Then it never runs, since its client may have left. It is refused when the {@link
 * RefusalPacer} says so, or sooner if a tick finds places that nobody else wants.
 */
public final class AdmissionController {
  private static final Duration LANE_TARGET = Duration.ofMillis(100);

  /** If a lane is late with so few calls open, then something other than calls keeps it busy. */
  private static final int LEAST_FOR_LANE = 1000;

  private static final int LEAST_FOR_HOST = 16;
  private static final int LEAST_FOR_OBJECT = 1;

  /** Calls that bring an object back are limited only if the lane is this many times as late. */
  private static final int RECOVERY_TOLERANCE = 5;

  private static final int LEAST_FOR_RECOVERY = 5000;

  /** How long a call may wait for a place before it is refused. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(400).toNanos();

  private static final long BACKLOG_PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();

  /** A host may have several loops, each with tenancies and a pressure of its own. */
  private record HostLoop(String host, long tenancy) {}

  /** A call whose owner is unknown may be the one that brings its object back. */
  private enum Owner {
    KNOWN,
    UNKNOWN
  }

  public final Lag lag;

  private final Context context;
  private final Function<String, Hint> owners;

  /** Calls that wait for an object, and those that wait for a host or the lane. */
  private final RefusalPacer objectRefusals;

  private final RefusalPacer sharedRefusals;

  private final Limiter waitingCalls;
  private final Counter refusals;
  private final OverloadDetector lane;

  /** By an object's name, by {@link HostLoop}, or for the lane by {@link Owner}. */
  private final Map<Object, AdmissionQueue> queues = new LinkedHashMap<>();

  /** Those in which a place has become free. They are served after the replies that have come. */
  private final SequencedSet<AdmissionQueue> freed = new LinkedHashSet<>();

  /** The client whose waiting calls are proceeding just now, or null. */
  private WaitingClient inTurn;

  /** The queue that had no room for the latest call. */
  private AdmissionQueue full;

  private long backlogEndsNanos;
  private long nextTickNanos;
  private long lagNanos;

  /** {@code owners} gives an object's hint, or null unless that names an owner that seems alive. */
  public AdmissionController(Context context, Function<String, Hint> owners, Limiter waitingCalls) {
    this.waitingCalls = waitingCalls;
    this.context = context;
    this.owners = owners;
    this.refusals = context.meters().counter(Lane.SHED_METER);
    this.nextTickNanos = context.nanoTime();
    this.backlogEndsNanos = nextTickNanos;
    this.objectRefusals = new RefusalPacer(context.loop(), RefusalPacer.Ration.AMPLE, this::refuse);
    this.sharedRefusals = new RefusalPacer(context.loop(), RefusalPacer.Ration.TIGHT, this::refuse);
    this.lag = new Lag(context);
    this.lane = new OverloadDetector(LANE_TARGET, 0, context.nanoTime());
  }

  /** How late the lane is, as a percentage of its target, whether or not it is overloaded. */
  public int lateness() {
    long percent =
        delayNanos(context.nanoTime()) * OverloadDetector.ON_TARGET / LANE_TARGET.toNanos();
    return Math.clamp(percent, 0, Integer.MAX_VALUE);
  }

  /**
   * A failover has left a backlog. That will pass, and refusing its calls would only add to it, so
   * for the next seconds they may wait longer.
   */
  public void expectBacklog() {
    backlogEndsNanos = context.loop().passNanos() + BACKLOG_PATIENCE_NANOS;
  }

  /** Whether the object's host has lately said that its queue is too long. */
  public boolean isOverloaded(String object) {
    return queues.containsKey(object);
  }

  /** The tick that would measure a delay may itself be stuck in it. */
  private long delayNanos(long nowNanos) {
    return Math.max(lagNanos, nowNanos - nextTickNanos);
  }

  /**
   * Returns what is to be given the call's result in place of {@code to}. If there is no room it
   * returns null, and the caller is to {@link #beginWait wait}.
   */
  public Answerable admit(Client client, CallBody call, int callsOpen, Answerable to) {
    if (callsOpen > OverloadDetector.BURST_CALLS && !lane.isOverloaded()) {
      // One pass over the sockets can take in seconds of work before the next tick.
      observeLane(callsOpen);
    }
    return queues.isEmpty() ? to : admitUnderLimits(client, call.object(), to);
  }

  private Answerable admitUnderLimits(Client client, String object, Answerable to) {
    List<AdmissionQueue> applicable = queuesFor(object);
    AdmissionQueue.Line line = inTurn != null && client.equals(inTurn.client) ? inTurn.line : null;
    full = line != null ? null : firstWithoutRoom(applicable, /* mayOvertake= */ false);
    if (full != null) {
      return null;
    }
    long admittedNanos = context.loop().passNanos();
    applicable.forEach(queue -> queue.countOpen(1));
    countPlaces(line, 1);
    return new Answerable() {
      @Override
      public void answer(long tag, Result result) {
        countPlaces(line, -1);
        applicable.forEach(AdmissionController.this::release);
        client.wasBusySince(admittedNanos, context.loop().passNanos());
        to.answer(tag, result);
      }

      @Override
      public boolean isGone() {
        return to.isGone();
      }
    };
  }

  private static void countPlaces(AdmissionQueue.Line line, int change) {
    if (line != null) {
      line.places += change;
    }
  }

  /**
   * For a call that {@link #admit} has just turned down. {@code whenDone} is run once the last of
   * the client's waiting calls has proceeded or been refused.
   */
  public WaitingClient beginWait(
      Client client, String object, String method, String key, Runnable whenDone) {
    long nowNanos = context.nanoTime();
    boolean isForObject = full.equals(queues.get(object));
    boolean willPass = !isForObject && nowNanos - backlogEndsNanos < 0;
    long patienceNanos = willPass ? BACKLOG_PATIENCE_NANOS : PATIENCE_NANOS;
    client.beginsToWait(nowNanos);
    int badLuck = Math.max(client.refusalsInARow(), ageOf(key));
    var waiting =
        new WaitingClient(client, object, method, badLuck, nowNanos, patienceNanos, whenDone);
    full.add(waiting);
    if (full.hasRoom(nowNanos)) {
      serveSoon(full);
    }
    (isForObject ? objectRefusals : sharedRefusals).add(waiting);
    return waiting;
  }

  /**
   * A write that is sent again may come on any connection, but its key tells how long it has been
   * trying. The class of that age is 0 for a first attempt, and rises to 3 after six seconds.
   */
  private int ageOf(String key) {
    long millis = Keys.timeOf(key);
    long ageMillis = millis == Keys.NO_TIME ? 0 : context.loop().wallMillis() - millis;
    return ageMillis < 1000 ? 0 : ageMillis < 3000 ? 1 : ageMillis < 6000 ? 2 : 3;
  }

  /** The call is refused at once if there is not even room for it to wait. */
  public void addWaiting(WaitingClient waiting, WaitingCall call) {
    if (waitingCalls.tryAcquire(call.bytes())) {
      waiting.calls.add(call);
    } else {
      refusals.increment();
      call.refuse();
    }
  }

  /** The narrowest comes first, so that the calls of a flooded object wait among themselves. */
  private List<AdmissionQueue> queuesFor(String object) {
    Hint owner = owners.apply(object);
    List<AdmissionQueue> found = new ArrayList<>(4);
    found.add(queues.get(object));
    if (owner != null) {
      found.add(queues.get(new HostLoop(owner.host(), owner.tenancy())));
    }
    found.add(queues.get(owner != null ? Owner.KNOWN : Owner.UNKNOWN));
    found.removeIf(queue -> queue == null);
    return found;
  }

  /** A free place belongs to those who wait for it, unless the call has come from among them. */
  private AdmissionQueue firstWithoutRoom(List<AdmissionQueue> applicable, boolean mayOvertake) {
    for (AdmissionQueue queue : applicable) {
      if (!queue.hasRoom(context.nanoTime()) || !(mayOvertake || queue.isEmpty())) {
        return queue;
      }
    }
    return null;
  }

  private void release(AdmissionQueue queue) {
    queue.countOpen(-1);
    serveSoon(queue);
  }

  private void serveSoon(AdmissionQueue queue) {
    if (!queue.isEmpty() && freed.add(queue) && freed.size() == 1) {
      context.loop().execute(this::serveFreed);
    }
  }

  private void serveFreed() {
    while (!freed.isEmpty()) {
      AdmissionQueue queue = freed.removeFirst();
      while (!queue.isEmpty() && queue.hasRoom(context.nanoTime())) {
        long nowNanos = context.nanoTime();
        WaitingClient next = queue.next(nowNanos);
        if (next.isOverdue(nowNanos)) {
          break;
        }
        giveTurn(next, queue);
      }
    }
  }

  /** No more calls are refused for free places than could take those when they come again. */
  private void refuseForFreePlaces(AdmissionQueue queue, long nowNanos) {
    for (double places = queue.room(); places > 0 && queue.isAllOverdue(nowNanos); ) {
      WaitingClient oldest = queue.next(nowNanos);
      places -= Math.max(1, oldest.calls.size());
      refuse(oldest);
    }
  }

  /** Lets the client's first call proceed if there is room. It keeps its place if any stay. */
  private void giveTurn(WaitingClient waiting, AdmissionQueue from) {
    waiting.queue = null;
    AdmissionQueue next = firstWithoutRoom(queuesFor(waiting.object), /* mayOvertake= */ true);
    if (next == null && !waiting.calls.isEmpty()) {
      inTurn = waiting;
      takeFirstCall(waiting).proceed();
      inTurn = null;
    }
    if (waiting.calls.isEmpty()) {
      from.remove(waiting);
      waiting.whenDone.run();
    } else if (next == null || next.equals(from)) {
      waiting.queue = from;
    } else {
      from.remove(waiting);
      next.add(waiting);
    }
  }

  private void refuse(WaitingClient waiting) {
    waiting.queue.remove(waiting);
    waiting.client.wasRefused(context.nanoTime());
    refusals.increment(waiting.calls.size());
    while (!waiting.calls.isEmpty()) {
      takeFirstCall(waiting).refuse();
    }
    waiting.whenDone.run();
  }

  private WaitingCall takeFirstCall(WaitingClient waiting) {
    WaitingCall call = waiting.calls.remove();
    waitingCalls.release(call.bytes());
    return call;
  }

  /** To be told of every answer that a host gives. */
  public void answered(CallBody call, long startedNanos, String host, Reply reply) {
    lane.served();
    if (queues.isEmpty() && reply.getObjectPressure() == 0 && reply.getHostPressure() == 0) {
      return;
    }
    String object = call.object();
    var loop = new HostLoop(host, reply.getTenancy());
    adjust(object, reply.getObjectPressure(), LEAST_FOR_OBJECT);
    if (reply.getTenancy() != 0) {
      adjust(loop, reply.getHostPressure(), LEAST_FOR_HOST);
    }
    if (reply.getStatus() != Status.OVERLOADED) {
      for (Object key : List.of(object, loop, Owner.KNOWN, Owner.UNKNOWN)) {
        AdmissionQueue queue = queues.get(key);
        if (queue != null) {
          queue.served(startedNanos);
        }
      }
    }
  }

  private void adjust(Object key, int pressure, int leastSize) {
    AdmissionQueue queue = queues.get(key);
    if (queue != null) {
      queue.adjust(pressure, context.nanoTime());
    } else if (pressure > OverloadDetector.ON_TARGET) {
      queues.put(key, new AdmissionQueue(leastSize, context.nanoTime()));
    }
  }

  private void observeLane(int callsOpen) {
    long nowNanos = context.nanoTime();
    lane.observe(callsOpen, delayNanos(nowNanos), nowNanos);
    int pressure = lane.pressure(delayNanos(nowNanos));
    adjust(Owner.KNOWN, pressure, LEAST_FOR_LANE);
    adjust(Owner.UNKNOWN, pressure / RECOVERY_TOLERANCE, LEAST_FOR_RECOVERY);
  }

  /** A late tick means that one pass over the sockets takes that long. */
  public void tick(Duration interval, int callsOpen) {
    long nowNanos = context.nanoTime();
    lagNanos = Math.max(nowNanos - nextTickNanos, lag.sampleNanos());
    nextTickNanos = nowNanos + interval.toNanos();
    observeLane(callsOpen);
    queues.values().removeIf(queue -> !queue.isNeeded(nowNanos));
    for (AdmissionQueue queue : List.copyOf(queues.values())) {
      refuseForFreePlaces(queue, nowNanos);
      serveSoon(queue);
    }
  }
}
