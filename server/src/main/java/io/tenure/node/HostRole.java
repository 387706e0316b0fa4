package io.tenure.node;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.tenure.code.CodeFollower;
import io.tenure.code.DeployTrust;
import io.tenure.code.local.LoadedCode;
import io.tenure.edge.HostLane;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.routing.Hints;
import io.tenure.gateway.Courier;
import io.tenure.gateway.GatewayIntake;
import io.tenure.host.Host;
import io.tenure.host.HostDispatcher;
import io.tenure.host.ResultRouter;
import io.tenure.host.lease.Lateness;
import io.tenure.host.lease.Respite;
import io.tenure.host.lease.ReturningLoad;
import io.tenure.host.state.HostBudgets;
import io.tenure.host.state.MemoryBudget;
import io.tenure.loop.Loop;
import io.tenure.loop.LoopPool;
import io.tenure.net.Mailbox;
import io.tenure.runtime.Application;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.sandbox.HeapMonitor;
import io.tenure.runtime.scheduling.EffectCarriers;
import io.tenure.runtime.scheduling.HostLoop;
import io.tenure.runtime.scheduling.HostLoops;
import io.tenure.telemetry.MetricCatalog;
import io.tenure.wire.Address;
import io.tenure.wire.CallRate;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.Role;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The host role: one {@link Host} on each of its loops. */
final class HostRole {
  private static final Logger log = LoggerFactory.getLogger(HostRole.class);

  /** About a fiftieth of the heap, once objects have called so many others. */
  private static final long HINTS = Math.min(1_200_000, Runtime.getRuntime().maxMemory() / 3300);

  private static final String TOO_LATE =
      "this host cannot keep up, so it leaves its objects to other hosts";

  private record Running(Host host, HostLoop loop, Mailbox mailbox) {}

  private final LoadedCode code;
  private final HostLoops loops;
  private final CodeRepair repair;
  private final List<Running> running = new ArrayList<>();

  /** It runs on the first loop, and serves all of them. */
  private CodeFollower follower;

  private volatile Optional<ReturningLoad> returningLoad = Optional.empty();
  private volatile boolean standsAside;

  HostRole(
      NodeOptions options,
      Wiring wiring,
      LoopPool pool,
      LoadedCode code,
      DeployTrust trust,
      HeapMonitor heap,
      CodeGate gate,
      BooleanSupplier isCatchingUp) {
    this.code = code;
    HostOptions own = options.host;
    int threads = options.hostThreads();
    long loopBytes = own.objectBytes(options.roles.size() == 1) / threads;
    Address address = Address.host(options.id);
    var buffers = HostBudgets.of(Runtime.getRuntime().maxMemory(), wiring.memory);
    var hints = new Hints(HINTS, new SecureRandom().nextLong());
    var laneBudgets = Budgets.ofHeap();
    var results = new ResultRouter(threads);
    var rollCall = new RollCall(threads);
    loops = new HostLoops(pool, "host", threads);
    for (int i = 0; i < threads; i++) {
      int number = i;
      HostLoop loop = loops.get(number);
      var memory = new MemoryBudget(() -> loopBytes, heap.crowding(), heap::turnsMustWait, buffers);
      Address laneAddress = Address.hostLane(options.id, number);
      // Its figures would pass for those of clients' calls, so they are kept nowhere.
      HostLane lane =
          wiring.build(
              laneAddress,
              loop,
              new CompositeMeterRegistry(),
              context -> new HostLane(context, hints, laneBudgets));
      wiring.transport.register(laneAddress, wiring.newMailbox(loop, lane));
      if (follower == null) {
        follower =
            wiring.start(
                Address.code(options.id),
                loop,
                context -> new CodeFollower(context, lane, trust, code));
      }
      Host host =
          wiring.build(
              address,
              loop,
              tagged(wiring.meters, number),
              outbox -> Courier.ofHost(loop, results.watch(number, outbox)),
              context ->
                  new Host(
                      context,
                      follower,
                      loop,
                      own.idleRelease,
                      memory,
                      lane,
                      EffectCarriers.OF_THIS_PROCESS));
      Mailbox mailbox = wiring.newMailbox(loop, host);
      loop.execute(() -> host.runCodeThrough(gate));
      loop.execute(() -> host.serveLoop(number, threads));
      loop.execute(() -> host.watchMailbox(mailbox::length));
      if (options.has(Role.STORE)) {
        loop.execute(() -> host.watchNode(isCatchingUp));
      } else {
        loop.execute(host::awaitHomeLeaders);
      }
      running.add(new Running(host, loop, mailbox));
      loop.every(Duration.ofSeconds(1), () -> rollCall.answer(number));
    }
    if (own.app.acceptsDeploys()) {
      // A standby would otherwise fetch the code only when it is needed.
      follower.catchUp(() -> {});
    }
    heap.asLastResort(this::reloadCode);
    repair =
        new CodeRepair(
            code::running,
            this::dropOldInstances,
            () -> running.stream().anyMatch(it -> it.loop().isExhausted()),
            System.nanoTime());
    repair.start();
    for (Running it : running) {
      it.loop()
          .every(
              Duration.ofMillis(250),
              () -> it.host().standAside(repair.impairment().isPresent() || it.host().lacksCode()));
    }
    var dispatcher = new HostDispatcher(running.stream().map(Running::mailbox).toList(), results);
    wiring.transport.register(address, dispatcher);
    wiring.transport.register(
        Address.gatewayIntake(options.id),
        new GatewayIntake(wiring::layout, dispatcher, wiring.transport.outbox(address)));
  }

  Optional<String> obstacle() {
    return follower
        .trouble()
        .or(() -> running.stream().flatMap(it -> it.host().obstacle().stream()).findFirst());
  }

  List<HostLoop> loops() {
    return running.stream().map(Running::loop).toList();
  }

  void watchReturningLoad(Wiring wiring, Loop loop, BooleanSupplier isCatchingUp) {
    BooleanSupplier wantsObjects = () -> running.stream().allMatch(it -> it.host().wantsObjects());
    BooleanSupplier keepsUp = () -> running.stream().allMatch(it -> it.host().keepsUp());
    returningLoad =
        Optional.of(
            wiring.start(
                Address.returningLoad(wiring.self.getId()),
                loop,
                context -> new ReturningLoad(context, isCatchingUp, wantsObjects, keepsUp)));
    onEachLoop(host -> host.watchReturningLoad(this::isLoadReturning));
  }

  void watchWarmUp(BooleanSupplier isCold) {
    onEachLoop(host -> host.watchWarmUp(isCold));
  }

  /** This is no obstacle: the node goes on serving, and all nodes may be impaired at once. */
  Optional<String> impairment() {
    return repair.impairment().or(() -> standsAside ? Optional.of(TOO_LATE) : Optional.empty());
  }

  /** Why other hosts carry this one's load, and so must not be stopped, if they do. */
  Optional<String> reliance() {
    if (standsAside) {
      return Optional.of(TOO_LATE);
    }
    return isLoadReturning()
        ? Optional.of("other hosts are still handing this node's objects back")
        : Optional.empty();
  }

  boolean mayLoadBeReturning() {
    return returningLoad.filter(ReturningLoad::mayBeUnderWay).isPresent();
  }

  private boolean isLoadReturning() {
    return returningLoad.filter(ReturningLoad::isUnderWay).isPresent();
  }

  /**
   * The loop must run no object code, whose slowness says nothing about the machine. It may share a
   * thread with such code, since slow code soon leaves that thread, and a probe has the last word.
   */
  void watchLateness(Wiring wiring, Loop loop, IntSupplier roomPercent) {
    wiring.start(
        Address.respite(wiring.self.getId()),
        loop,
        context -> {
          var lateness = new Lateness(context, this::longestWaitNanos);
          onEachLoop(host -> host.watchProcess(lateness::worstNanos, roomPercent));
          return new Respite(context, lateness, new CoreProbe(loop), this::setRespite);
        });
  }

  private long longestWaitNanos() {
    return running.stream().mapToLong(it -> it.host().waitNanos()).max().orElse(0);
  }

  private void setRespite(boolean standsAside) {
    this.standsAside = standsAside;
    // A late loop may have seconds of calls waiting, all of which this sends elsewhere.
    running.forEach(it -> it.loop().executeFirst(() -> it.host().setRespite(standsAside)));
  }

  private void onEachLoop(Consumer<Host> action) {
    running.forEach(it -> it.loop().execute(() -> action.accept(it.host())));
  }

  /** Begins to give up every object. The result says whether that is done. */
  BooleanSupplier leave() {
    running.forEach(it -> it.loop().execute(it.host()::leave));
    return () -> running.stream().allMatch(it -> it.host().hasLeft());
  }

  List<CallRate> hottestObjects() {
    return running.stream().flatMap(it -> it.host().hottestObjects().stream()).toList();
  }

  Stream<ObjectUse> costliestObjects() {
    return running.stream().flatMap(it -> it.host().costliestObjects().stream());
  }

  Map<Integer, Integer> traffic() {
    Map<Integer, Integer> total = new TreeMap<>();
    for (Running it : running) {
      it.host().traffic().forEach((shard, calls) -> total.merge(shard, calls, Integer::sum));
    }
    return total;
  }

  private void reloadCode() {
    log.error("The heap stays nearly full. Reloading the object code, in case it leaks");
    code.running().forEach(Application::reload);
    dropOldInstances();
  }

  private void dropOldInstances() {
    running.forEach(it -> CompletableFuture.runAsync(it.host()::dropInstances, it.loop()).join());
    Application.forgetOldClasses();
  }

  /** The loops share the metrics by method, of which there would otherwise be too many. */
  static MeterRegistry tagged(MeterRegistry meters, int number) {
    var tagged = new CompositeMeterRegistry().add(meters);
    tagged
        .config()
        .meterFilter(
            new MeterFilter() {
              @Override
              public Meter.Id map(Meter.Id id) {
                return id.getName().startsWith(MetricCatalog.BY_METHOD)
                    ? id
                    : id.withTag(Tag.of("loop", Integer.toString(number)));
              }
            });
    return tagged;
  }

  Optional<String> codeSignedFor() {
    return follower.signedFor();
  }
}
