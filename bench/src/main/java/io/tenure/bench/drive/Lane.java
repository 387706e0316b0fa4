package io.tenure.bench.drive;

import io.netty.channel.EventLoop;
import io.tenure.bench.check.Answers;
import io.tenure.bench.workload.Request;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import tools.jackson.core.JsonParser;

/** One event loop's calls, each taken to one outcome: answered rightly, or failed. */
final class Lane {
  private static final int FIRST_BACKOFF_MILLIS = 50;
  private static final Duration SOON = Duration.ofMillis(500);
  private static final int EXPIRY_INTERVAL_MILLIS = 50;

  /** The lane {@code index} of {@code count} has every so-manieth seat and HTTP request. */
  record Share(int index, int count) {
    boolean has(long number) {
      return number % count == index;
    }
  }

  private final Plan plan;
  private final Share share;
  private final EventLoop loop;
  private final Progress progress;
  private final RandomGenerator random;
  private final Encoder encoder;
  private final Recorder recorder;
  private final Frames frames;
  private final Draws draws;
  private final Pools pools;
  private final List<Socket> sockets = new ArrayList<>();
  private final ArrayDeque<Call> byDeadline = new ArrayDeque<>();
  private final Scratch scratch = new Scratch();

  Lane(
      Plan plan,
      Share share,
      EventLoop loop,
      Progress progress,
      InstantSource wallClock,
      RandomGenerator random) {
    this.plan = plan;
    this.share = share;
    this.loop = loop;
    this.progress = progress;
    this.random = random;
    encoder = new Encoder(plan, wallClock, random);
    recorder = new Recorder(plan, this::nowNanos);
    frames = new Frames(this);
    draws = new Draws(plan.newSchedule(), share);
    pools = new Pools(this);
    for (int seat = share.index(); seat < plan.seating().seats().size(); seat += share.count()) {
      sockets.add(new Socket(this, plan.seating().seats().get(seat)));
    }
    loop.scheduleWithFixedDelay(this::expire, 0, EXPIRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  Call newCall(Request request, Call.Owner owner, long dueNanos) {
    long timeoutNanos = plan.workload().times().timeout().toNanos();
    return new Call(request, plan.ledgers().of(request.object()), owner, dueNanos, timeoutNanos);
  }

  void submit(Call call) {
    Request request = call.request;
    call.type = plan.population().type(request.object());
    call.knownSeq = call.ledger.highestSeq();
    if (request.write()) {
      call.ordinal = call.ledger.send(call.dueNanos, request.region());
      encoder.drawKey(call);
    }
    byDeadline.add(call);
    progress.sent();
    attempt(call);
  }

  private void attempt(Call call) {
    if (call.done) {
      return;
    }
    if (++call.attempts > 1) {
      recorder.retried(call);
      progress.retried();
    }
    if (call.request.seat() == Request.OVER_HTTP) {
      HttpPool pool = pools.pick(call);
      noteSite(call, pool.edge());
      pool.send(call);
    } else {
      Socket socket = sockets.get(call.request.seat() / share.count());
      noteSite(call, socket.edge());
      socket.send(call);
    }
  }

  private void noteSite(Call call, URI edge) {
    int millis = call.attempts == 1 && edge != null ? plan.geography().siteMillis(edge) : 0;
    if (millis > 0) {
      call.siteMillis = millis;
      if (call.request.write()) {
        call.ledger.sentThroughSite(call.ordinal, millis);
      }
    }
  }

  void retry(Call call, long retryAfterMillis, String setback) {
    call.stage = Call.Stage.PAUSED;
    call.setback = setback;
    int backoffMillis = FIRST_BACKOFF_MILLIS << Math.min(call.attempts - 1, 4);
    long delayMillis = retryAfterMillis + random.nextInt(backoffMillis / 2, backoffMillis);
    loop.schedule(() -> attempt(call), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Checks a result, even one that comes after its call has timed out. */
  void answered(Call call, JsonParser json, long epoch) {
    Answers answers = plan.answers();
    if (call.request.write()) {
      call.seq = answers.checkWrite(json, call.type, call.ledger, call.ordinal, call.knownSeq);
    } else {
      answers.checkRead(json, call.type, call.ledger, call.knownSeq);
    }
    if (!call.done) {
      call.done = true;
      progress.answered(nowNanos() - call.dueNanos);
      call.owner.answered(call, epoch);
    }
  }

  void wrong(Call call, String why) {
    wrong(call.request.object(), call.type.method(call.request.write()) + ": " + why);
    fail(call);
  }

  void wrong(int object, String why) {
    String description = plan.population().path(object) + ": " + why;
    recorder.tally().wrong(description);
    progress.troubled("WRONG " + description);
  }

  /** Something went amiss that a retry may mend. */
  void troubled(String what) {
    progress.troubled(what);
  }

  private void fail(Call call) {
    if (!call.done) {
      call.done = true;
      if (call.stage == Call.Stage.QUEUED) {
        call.leaveQueue(nowNanos());
      }
      progress.failed();
      call.owner.failed(call);
    }
  }

  private void expire() {
    long nowNanos = nowNanos();
    while (!isIdle() && (byDeadline.peek().done || byDeadline.peek().deadlineNanos < nowNanos)) {
      Call call = byDeadline.remove();
      fail(call);
      if (call.connection != null) {
        call.connection.close();
      }
    }
  }

  void leaveEdgesOf(Outage outage) {
    pools.leaveEdgesOf(outage);
    sockets.forEach(socket -> socket.followPool(SOON));
  }

  void returnToEdgesOf(Outage outage) {
    pools.returnToEdgesOf(outage);
    sockets.forEach(socket -> socket.followPool(plan.workload().fault().comeback()));
  }

  /** At some time in the next half second, so that thousands of tasks do not hold up the lane. */
  void runSoon(Runnable task) {
    runWithin(SOON, task);
  }

  void runWithin(Duration time, Runnable task) {
    loop.schedule(task, random.nextLong(time.toMillis() + 1), TimeUnit.MILLISECONDS);
  }

  void runAt(long nanos, Runnable task) {
    loop.schedule(task, nanos - nowNanos(), TimeUnit.NANOSECONDS);
  }

  boolean isIdle() {
    return byDeadline.isEmpty();
  }

  Scratch scratch() {
    return scratch;
  }

  long nowNanos() {
    return loop.ticker().nanoTime();
  }

  Plan plan() {
    return plan;
  }

  Share share() {
    return share;
  }

  EventLoop loop() {
    return loop;
  }

  RandomGenerator random() {
    return random;
  }

  Encoder encoder() {
    return encoder;
  }

  Recorder recorder() {
    return recorder;
  }

  Draws draws() {
    return draws;
  }

  Pools pools() {
    return pools;
  }

  Frames frames() {
    return frames;
  }

  List<Socket> sockets() {
    return sockets;
  }
}
