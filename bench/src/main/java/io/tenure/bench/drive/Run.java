package io.tenure.bench.drive;

import io.tenure.bench.report.Count;
import io.tenure.bench.report.Tally;
import io.tenure.bench.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One generator's run. Its phases go in the order in which they stand here, the last two again for
 * each further rate.
 */
public final class Run implements AutoCloseable {
  private static final String SELF = "generator";
  private static final Duration SOCKET_PATIENCE = Duration.ofMinutes(1);

  /** {@code serverCores} is by node, and empty if the servers could not be watched. */
  public record Outcome(Tally tally, double generatorCores, Map<String, Double> serverCores) {}

  private final Plan plan;
  private final Workload.Census census;
  private final Workload.Times times;
  private final InstantSource wallClock;
  private final Consumer<String> log;
  private final Lanes lanes;

  public Run(Plan plan, int threads, InstantSource wallClock, Consumer<String> log) {
    this.plan = plan;
    this.census = plan.workload().census();
    this.times = plan.workload().times();
    this.wallClock = wallClock;
    this.log = log;
    this.lanes = new Lanes(plan, threads, wallClock, log);
  }

  /** Creates the objects, the dormant ones first so that they fall idle meanwhile. */
  public void setUp() throws InterruptedException {
    sweep("creating dormant objects", true, census.active(), census.named());
    long giveUpNanos = lanes.nowNanos() + times.dormancyWait().toNanos();
    sweep("creating active objects", true, 0, census.active());
    openSockets();
    if (plan.workload().shares().dormant() > 0) {
      awaitDormancy(giveUpNanos);
    }
  }

  /** Only creates the objects, for later runs to take over. */
  public void store() throws InterruptedException {
    sweep("creating dormant objects", true, census.active(), census.named());
    sweep("creating active objects", true, 0, census.active());
    finished("storing");
  }

  /** In place of set-up: learns where earlier runs left the active objects. */
  public void takeOver() throws InterruptedException {
    wake();
    openSockets();
    finished("warm-up");
  }

  /** Reads every active object, so that all are live however long set-up has taken. */
  public void wake() throws InterruptedException {
    // However few they are, there must be reads enough to open every connection.
    int reads = Math.max(census.active(), plan.callsToOpenAllConnections());
    sweep("waking active objects", false, 0, reads);
    // Moves the sockets and ledgers to the old generation now, rather than while being measured.
    System.gc();
  }

  /** Warms up from {@code start}, measures, and waits for what is still on its way. */
  public Outcome measure(Instant start, double rate, Map<String, Long> serverPids)
      throws InterruptedException {
    long startNanos = lanes.nowNanos() + Duration.between(wallClock.instant(), start).toNanos();
    if (startNanos < lanes.nowNanos()) {
      log.accept("late by %d ms".formatted((lanes.nowNanos() - startNanos) / 1_000_000));
    }
    plan.outages()
        .forEach(each -> new Response(lanes, plan.workload(), each, startNanos).schedule());
    List<CompletableFuture<Void>> sending = lanes.ask(lane -> begin(lane, startNanos, rate));
    lanes.awaitTime(() -> "waiting to start", startNanos);
    long measuredFromNanos = startNanos + times.warmUp().toNanos();
    lanes.awaitTime(phase("warming up", startNanos, times.warmUp()), measuredFromNanos);

    CpuMeter servers = new CpuMeter(serverPids, lanes::nowNanos);
    CpuMeter self = new CpuMeter(Map.of(SELF, ProcessHandle.current().pid()), lanes::nowNanos);
    lanes.awaitTime(
        phase("measuring", measuredFromNanos, times.measured()),
        startNanos + times.total().toNanos());
    Map<String, Double> serverCores = servers.cores();
    double generatorCores = self.cores().getOrDefault(SELF, 0.0);

    lanes.await(() -> "catching up", sending);
    return new Outcome(drain(), generatorCores, serverCores);
  }

  private CompletableFuture<Void> begin(Lane lane, long startNanos, double rate) {
    lane.recorder().startAt(startNanos);
    new CrowdVisits(lane, startNanos).schedule();
    return plan.workload().clients() > 0
        ? ClosedLoop.start(lane, startNanos)
        : Pacer.start(lane, startNanos, rate);
  }

  private void sweep(String what, boolean creating, int start, int end)
      throws InterruptedException {
    AtomicInteger cursor = new AtomicInteger(start);
    lanes.await(
        () -> "%s, %d of %d".formatted(what, cursor.get() - start, end - start),
        lanes.ask(lane -> Sweep.start(lane, creating, cursor, end)));
  }

  private void awaitDormancy(long giveUpNanos) throws InterruptedException {
    try (Dormancy dormancy = new Dormancy(plan)) {
      while (!dormancy.isReached()) {
        if (lanes.nowNanos() > giveUpNanos) {
          log.accept("the dormant objects are still live; going on without waiting longer");
          return;
        }
        lanes.awaitTime(
            () -> "waiting for the dormant objects' release",
            lanes.nowNanos() + TimeUnit.SECONDS.toNanos(1));
      }
    }
  }

  private void openSockets() throws InterruptedException {
    AtomicInteger unopened = new AtomicInteger(plan.seating().seats().size());
    lanes.tell(lane -> new SocketOpener(lane.sockets().iterator(), unopened).start());
    if (!lanes.awaitNone("sockets to open", unopened::get, SOCKET_PATIENCE)) {
      throw new IllegalStateException(unopened + " sockets could not be opened");
    }
  }

  private Tally drain() throws InterruptedException {
    // Every call ends by its own deadline.
    lanes.awaitNone(
        "lanes waiting for answers",
        () -> lanes.sum(lane -> lane.isIdle() ? 0 : 1),
        Duration.ofDays(1));
    boolean haveAllCome =
        lanes.awaitNone("events to arrive", () -> lanes.sum(Run::owedEvents), times.timeout());
    finished("load");
    if (!haveAllCome) {
      // Otherwise an event that is owed by now is that of a write which timed out, and applied
      // late.
      lanes.tell(Run::reportOwedEvents);
    }
    Tally total = new Tally();
    lanes.ask(Run::closeBooks).forEach(total::add);
    return total;
  }

  /** {@code bench/fleet} reads these lines, to compare the machines. */
  private void finished(String phase) {
    log.accept(
        "finished %s at %d, after %d answers"
            .formatted(phase, wallClock.millis(), lanes.answersSoFar()));
  }

  private static long owedEvents(Lane lane) {
    return lane.sockets().stream().mapToLong(socket -> socket.subscription.owed()).sum();
  }

  private static void reportOwedEvents(Lane lane) {
    for (Socket socket : lane.sockets()) {
      int lastSeq = socket.subscription.lastSeq();
      int owed = socket.subscription.owed();
      if (owed > 0) {
        lane.wrong(socket.seat.object(), "%d events after %d never came".formatted(owed, lastSeq));
        lane.recorder().undelivered(socket, lastSeq, lastSeq + owed);
      }
    }
  }

  private static Tally closeBooks(Lane lane) {
    lane.recorder().tally().add(Count.SOCKETS, lane.sockets().size());
    return lane.recorder().takeTally();
  }

  private Supplier<String> phase(String name, long fromNanos, Duration length) {
    return () ->
        "%s, %d of %d s"
            .formatted(name, (lanes.nowNanos() - fromNanos) / 1_000_000_000, length.toSeconds());
  }

  @Override
  public void close() {
    lanes.close();
  }
}
